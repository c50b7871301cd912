"""The workload's reads.

A read is recorded with its `views`: for each query, the `tables`, the `version` that the server reported, and
`batches`, which has a row [batch, rows, sum of i, sum of amount] for each batch. A read of the past also names its
`tables`, and `at_version` or `at_time` (in microseconds).
"""

import collections
import itertools
import time

from tests.faults import data
from tests.faults.record import now

SMALL_SOURCES = (["orders"], ["payments"], ["orders", "payments"], ["chain"])
LARGE_SOURCES = (["shards"], ["bulk"])
FETCH_ROWS = 5_000
REMEMBERED_COMMITS = 5_000
RECENT_S = 0.02
FAR_AHEAD = 10**9
# Reuse and derived files keep reads from the table's files, and tables this small are shuffled only by force.
SETTINGS = tuple(
    f"{others}; {derived}"
    for derived in ("RESET derived_files", "SET derived_files = off")
    for others in (
        *["RESET result_reuse; RESET force_exchange"] * 2,
        "SET result_reuse = off; RESET force_exchange",
        "SET result_reuse = off; SET force_exchange = shuffle",
    )
)


class Readers:
    def __init__(self, timing, first_version):
        self._timing = timing
        self._next_version = first_version
        self._commits = collections.deque(maxlen=REMEMBERED_COMMITS)  # (when it was noticed, version, timestamp)
        self._newest_batch = 0
        self._last_look = now()
        self._spare_settings = itertools.cycle(["auto", "auto", "always"])

    def small(self, client):
        tables = client.random.choice(SMALL_SOURCES)
        pruned = tables != ["chain"] and client.random.random() < 0.2
        min_batch = max(0, self._newest_batch - 20) if pruned else 0
        form = "join" if len(tables) > 1 else "query"
        self._read(client, form, lambda entry: self._view(client, entry, tables, min_batch=min_batch))

    def scan(self, client):
        tables = client.random.choice(LARGE_SOURCES)
        self._read(client, "scan", lambda entry: self._view(client, entry, tables, slow=True))

    def derived(self, client):
        table = client.random.choice(["payments", "shards"])

        def body(entry):
            client.execute(f"SET result_reuse = {client.random.choice(['on', 'off'])}")
            client.execute("BEGIN")
            for source in client.random.sample([table, data.in_slices(table)], 2):
                batches = client.execute(data.summary([source]))
                entry["views"].append({"tables": [table], "version": client.version(), "batches": batches})
            client.execute("COMMIT")

        client.run("read", body, form="derived", views=[])

    def joined(self, client):
        table = client.random.choice(["orders", "shards"])

        def body(entry):
            batches = client.execute(data.summary([data.through_joins(table)]))
            entry["views"].append({"tables": [table], "version": client.version(), "batches": batches})

        self._read(client, "key sets", body)

    def visits(self, client):
        """Most are for one shop, which earns the table's order. No summary serves the sum of an item's distinct `i`."""
        [key] = client.random.choices([*data.VISIT_KEYS, None], [4, 3, 3])
        view, query = {"tables": [data.VISITS]}, data.summary([data.VISITS])
        if key:
            view["only"] = key, client.random.randrange(data.VISIT_KEYS[key])
            sums = "count(*), sum(DISTINCT i)::BIGINT"
            query = f"SELECT batch, {sums} FROM {data.VISITS} WHERE {key} = {view['only'][1]} GROUP BY batch"

        def body(entry):
            client.execute("SET result_reuse = off")
            entry["views"].append(view | {"batches": client.execute(query), "version": client.version()})

        client.run("read", body, form="visits", views=[])

    def everything(self, client, coordinator=None, wait_s=0):
        """With a wait, the transaction outlives its version's retention before it reads most of the tables."""

        def body(entry):
            client.execute("BEGIN")
            self._view(client, entry, ["chain"])
            time.sleep(wait_s)
            for table in data.FILE_ROWS:
                self._view(client, entry, [table])
            client.execute("COMMIT")

        return self._read(client, "snapshot" if wait_s else "audit", body, coordinator=coordinator)

    def snapshot(self, client):
        self.everything(client, wait_s=client.random.uniform(0.01, 1.5 * self._timing.expiry))

    def cursor(self, client):
        table = client.random.choice(["orders", "shards"])

        def body(entry):
            client.execute("BEGIN")
            client.execute(f"DECLARE piece CURSOR FOR SELECT batch, i, amount FROM {table}")
            version, first = client.version(), client.execute("FETCH 1 FROM piece")
            time.sleep(client.random.uniform(0, 1.5 * self._timing.expiry))
            rest = iter(lambda: client.execute(f"FETCH {FETCH_ROWS} FROM piece"), [])
            batches = data.sums_of(itertools.chain(first, itertools.chain.from_iterable(rest)))
            entry["views"].append({"tables": [table], "version": version, "batches": batches})
            client.execute("COMMIT")

        self._read(client, "cursor", body)

    def pick_commit(self, client, weights=None):
        """The version and timestamp of one inside retention, at its edge, or outside it. None at the very start."""
        retention, expiry = self._timing.retention, self._timing.expiry
        ages = client.random.choices([(0, retention), (retention, expiry + 1), (expiry + 1, 3 * expiry)], weights)[0]
        before, commits = now() - client.random.uniform(*ages), list(self._commits)
        if len(commits) < 2:
            return None
        return next((commit for commit in commits[:0:-1] if commit[0] <= before), commits[1])[1:]

    def past(self, client):
        """Now and then it aims at the future."""
        if not (commit := self.pick_commit(client)):
            return
        version, stamp = commit
        if client.random.random() < 0.5:
            point = {"at_version": version + client.random.choices([0, FAR_AHEAD], [30, 1])[0]}
            at, setting = f"VERSION => {point['at_version']}", point["at_version"]
        else:
            point = {"at_time": client.random.choice([stamp, stamp - 1, max(stamp, round((now() - RECENT_S) * 1e6))])}
            seconds, micros = divmod(point["at_time"], 10**6)
            setting = time.strftime(f"'%Y-%m-%d %H:%M:%S.{micros:06}+00'", time.gmtime(seconds))
            at = f"TIMESTAMP => TIMESTAMPTZ {setting}"
        tables = client.random.choice(SMALL_SOURCES + LARGE_SOURCES)

        def with_setting(entry):
            client.execute(f"SET as_of = {setting}")
            self._view(client, entry, tables)
            client.execute("RESET as_of")

        if client.random.random() < 0.3:
            self._read(client, "as_of", with_setting, tables=tables, **point)
        else:
            self._read(
                client, "at", lambda entry: self._view(client, entry, tables, f"AT ({at})"), tables=tables, **point
            )

    def history(self, client):
        columns = (
            "version, epoch_us(committed_at), table_name, request_id, rows_added, rows_removed, operation, user_name"
        )

        def body(entry):
            entry["rows"] = client.execute(f"SELECT {columns} FROM sys.history WHERE version >= {self._next_version}")

        entry = client.run("history", body)
        for version, stamp in sorted({(version, stamp) for version, stamp, *_ in entry.get("rows", [])}):
            self._commits.append((now(), version, stamp))
            self._next_version = version + 1
        return entry

    def rescheduling(self, client):
        """Shows that faults did hit running scans and shuffles, and that results were reused."""

        def recent(seconds):
            """On a slow machine the looks are many seconds apart, so each reaches back to before the last."""
            return f"started_at > now() - INTERVAL {seconds + round(now() - self._last_look)} SECOND"

        def finished(columns, condition):
            return client.execute(
                f"SELECT query_id::VARCHAR, {columns}, epoch(started_at) FROM sys.queries "
                f"WHERE state = 'finished' AND {condition}"
            )

        def body(entry):
            entry["rows"] = finished(
                "files_stolen, files_reissued, files_reused, files_counted",
                f"files_stolen + files_reissued + files_reused > 0 AND {recent(10)}",
            )
            entry["masks"] = client.execute("SELECT mask_key FROM sys.files WHERE masked_rows > 0")
            entry["shuffles"] = finished("units_redone", f"shuffled_bytes > 0 AND {recent(10)}")
            # Reads of chosen files are too few to miss any, such as those of a coordinator that was down at a look.
            entry["served"] = finished(
                "split_part(served_by, ':', 1)",
                f"served_by <> '' AND ({recent(10)} OR starts_with(served_by, '{data.VISITS}'))",
            )
            entry["savings"] = finished("savings", f"savings <> '' AND {recent(3)}")
            self._last_look = entry["start"]

        client.run("rescheduling", body)

    def _read(self, client, form, body, **fields):
        def with_settings(entry):
            client.execute(f"{client.random.choice(SETTINGS)}; SET shuffle_spares = {next(self._spare_settings)}")
            body(entry)

        return client.run("read", with_settings, form=form, views=[], **fields)

    def _view(self, client, entry, tables, at="", min_batch=0, slow=False):
        batches = client.execute(data.summary(tables, at, min_batch, slow))
        entry["views"].append(
            {"tables": tables, "version": client.version(), "min_batch": min_batch, "batches": batches}
        )
        self._newest_batch = max([self._newest_batch, *(row[0] for row in batches)])
