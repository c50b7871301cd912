"""Clients that tag, publish and compare versions, read the query history, and aim at groups and at summaries' steps.

Each of their reads has a label of its own as its query_tag, by which the query history must know it.
"""

import contextlib
import re
import time

import pyarrow as pa

from tests.promises import comparisons
from tests.promises.checker import EVERY_TABLE, RETENTION_S
from tests.promises.clients import is_conflict_of_rows, plain_rows
from tests.promises.jobs import (
    DASHBOARDS,
    LAYOUTS,
    LEAST_WORKERS,
    MOST_WORKERS,
    OUTLASTS_RETENTION_S,
    PATHS,
    STEPPED,
    SUMMARISED,
    TILES,
    User,
)
from tests.promises.queries import TABLE_AND_ALIAS
from tests.promises.spoilers import STORE_FAULTS, requests_for, stored_keys
from tools.local_cluster import wait_until

RETENTIONS = {"lines": 20, "fix": 20}  # A busy machine takes longer than the usual retention to mend a clone.
LAYOUT = (
    f"ALTER TABLE lines SET (retention = '{RETENTIONS['lines']}s')",
    "CREATE SUMMARY takings AS SELECT count(*), sum(amount), min(amount), max(amount), distinct_set(cust)"
    " FROM lines JOIN shops USING (store) GROUP BY day, region",
    "CREATE SUMMARY takings_by_day AS SELECT count(*), sum(amount)"
    " FROM lines JOIN shops USING (store) GROUP BY day, region, tag",
)
AUDIT_PATHS = {
    f"cells just after {purpose}": f"starts_with(query_tag, '{purpose}') AND starts_with(served_by, 'takings')"
    for purpose in ("corrections", "moves", "publishing")
} | {
    "tiles of sorted rows": "starts_with(query_tag, 'tile') AND served_by IS NULL AND files_counted > 1"
    f" AND version >= (SELECT min(version) FROM ({LAYOUTS['sorts by periods']}))",
    "tiles of a copy": "starts_with(query_tag, 'tile') AND served_by = 'by_store'",
}
NEEDED = (*AUDIT_PATHS, "published clones", "conflicts of clones", "refused tags", "tags past retention", "erasures")
NEEDED += ("secrets in the store", "own statements", "compared added", "compared removed", "compared net changes")
JOBS = (
    *("tiler", "tiler", "stepper", "clerk", "publisher", "tagger", "comparer", "auditor", "registrar", "eraser"),
    *("writer", "analyst", "eager_resizer", "historian"),
)
SECRET = re.compile(rb"secret-\d+-")
ZSTD_MAGIC = bytes.fromhex("28b52ffd")
RECENT_S = 20


class Auditor(User):
    paths = PATHS | AUDIT_PATHS

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.purpose = "read"
        self.tags = []  # Each has its name, its version and the time of its making.
        self.age_of_tagged_s = RETENTION_S

    def draw_settings(self, plain):
        return super().draw_settings(plain) | {"query_tag": f"{self.purpose}_{next(self.serials)}"}

    def name_past(self, sql, settings, kind, past, tag):
        if (choice := self.random.random()) < 0.3:
            settings["as_of"] = f"'{tag}'" if tag else past
            return sql
        if choice < 0.5:
            return TABLE_AND_ALIAS.sub(rf"\g<0> AT ({f"TAG => '{tag}'" if tag else f'{kind} => {past}'})", sql)
        named = f"'{tag}'" if tag and choice < 0.9 else past
        return TABLE_AND_ALIAS.sub(lambda found: found[0].replace(" ", f" FOR {kind} AS OF {named} AS "), sql)

    def note(self, path):
        self.recorder.add(kind="note", paths={path: [next(self.serials)]})

    def version_before(self, seconds):
        moment = time.time() - seconds
        earlier = (e for e in reversed(self.recorder.events) if e["kind"] == "read" and e["received"] < moment)
        return max(next((e["version"] for e in earlier if "version" in e), 0), self.first_version)

    def tiler(self):
        """A few stores are far busier than the rest, so that their groups get copies and standbys."""
        self.purpose, query = "tile", self.draw_query(TILES)
        self.read(query, plain=self.random.random() < 0.5, **self.draw_past() if self.random.random() < 0.15 else {})

    def eager_resizer(self):
        if self.rest(3):
            self.resize(self.random.randint(LEAST_WORKERS, MOST_WORKERS))

    def read_cells(self, purpose):
        """They cover all days, and so the cells that a change has just replaced."""
        self.purpose = purpose
        for shape in STEPPED:
            self.read([shape, 0, 9999, self.random.randrange(6)], plain=True)
        self.purpose = "read"

    def draw_correction(self, table):
        """One in a few touches more rows than a summary subtracts."""
        draw = self.random
        low, count = draw.randrange(190_000), draw.choice([2, 2, 50, 50, 3000, 3000, 80_000])
        steps = [
            ["update", low, low + count, draw.randrange(99), table],
            ["delete", low, low + min(count, 500), draw.randint(1, 5), table],
            ["add_lines", self.draw_sales(1)[0], draw.randint(1, 300), draw.randrange(25), 1, table],
        ]
        return draw.choice(steps)

    def stepper(self):
        draw, store = self.random, self.random.randrange(12)
        moves = [["move_shop", draw.randrange(220), draw.randrange(6)], ["close_shop", store]]
        moves += [["reopen_shop", store, draw.randrange(7)]]
        for purpose, step in [("corrections", self.draw_correction("lines")), ("moves", draw.choice(moves))]:
            if self.write(step):
                self.read_cells(purpose if step[0] != "add_lines" else "read")
            self.rest(0.5)

    def fork_in_a_transaction(self):
        """The clone names no version, and other commits come between its transaction's version and its own."""
        write, step = next(self.serials), ["fork", 0, False]
        with self.recorded("write", steps=[step], write=write, request_id=f"w{write}", as_of=None, counts=[]) as event:
            self.run(f"SET request_id = 'w{write}'")
            self.run("BEGIN; SELECT count(*) FROM lines")
            step[1] = self.version()
            event["counts"].append(self.send_step(*step))
            self.rest(0.3)
            self.run("COMMIT")
        return "error" not in event and step[1]

    def publisher(self):
        draw, base = self.random, self.version_before(self.random.random())
        if draw.random() < 0.5:
            base = self.fork_in_a_transaction()
        elif not self.write(["fork", base], as_of=base, tables=["lines"]):
            return
        if not base:
            return
        steps = [self.draw_correction("fix") for _ in range(draw.randint(1, 2))]
        if draw.random() < 0.3:
            low = draw.randrange(190_000)
            steps += [["update", low, low + 9, 1, "fix"], ["update", low + 5, low + 20, 2, "lines"]]
        for step in steps:
            self.write(step)
        self.read(["mended", 0, 9999, 0])
        if self.write(["publish"], as_of=base, tables=["lines", "fix"]):
            self.note("published clones")
            self.read_cells("publishing")
        elif any(map(is_conflict_of_rows, self.recorder.events[-1000:])):
            self.note("conflicts of clones")

    def tagger(self):
        """The age of the tagged version rises after a success and falls after a refusal, so it stays near expiry."""
        name, version = f"tag{next(self.serials)}", self.version_before(self.age_of_tagged_s)
        if self.write(["create_tag", name, version], as_of=version, tables=[EVERY_TABLE]):
            self.tags.append((name, version, time.time()))
            self.age_of_tagged_s += 0.3
        else:
            self.note("refused tags")
            self.age_of_tagged_s = max(self.age_of_tagged_s - 0.3, 0)
        for name, version, _ in self.random.sample(self.tags, min(2, len(self.tags))):
            query = self.draw_query([*DASHBOARDS, *SUMMARISED, *STEPPED, *TILES])
            self.read(query, as_of=version, tag=name, is_kept=True)
        while self.tags and time.time() > self.tags[0][2] + OUTLASTS_RETENTION_S:
            self.retire_tag(*self.tags.pop(0)[:2])
        self.rest(0.3)

    def retire_tag(self, name, version):
        """Caches would hide from a query that a file has been collected, so the store is asked too."""
        self.compare(self.random.choice(["added", "removed"]), version, name)
        files = []
        with self.recorded("control", tag=name):
            self.run(f"SET as_of = '{name}'")
            files = plain_rows(
                self.run("SELECT object_key, mask_key FROM sys.files WHERE table_name NOT LIKE 'pg_temp%'")
            )
            self.run("RESET as_of")
        with contextlib.suppress(*STORE_FAULTS):
            if keys := {key for pair in files for key in pair if key}:
                missing = sorted(keys - stored_keys(self.cluster))
                self.recorder.add(kind="tagged files", tag=name, missing=missing, paths={"tags past retention": [name]})
        if self.write(["drop_tag", name]):
            with self.recorded("read", query=["count", 0, 9999, 0], settings={}, user=None, is_dropped=True) as event:
                event["rows"] = plain_rows(self.run(f"SELECT count(*) FROM sales AT (TAG => '{name}')"))

    def compare(self, how, older, tag=None):
        draw = self.random
        table, k = draw.choice(["lines"] if how == "net changes" else ["lines", "sales"]), draw.randrange(5, 90)
        newer = self.recorder.newest if how == "net changes" or (draw.random() < 0.5 and not tag) else None
        sides = [f"{table} FOR VERSION AS OF {end}" if end else table for end in (repr(tag) if tag else older, newer)]
        sql = comparisons.surplus_sql(*sides if how == "removed" else reversed(sides), k)
        sql = comparisons.net_changes_sql(table, older, newer) if how == "net changes" else sql
        context = {"comparison": [how, table, k], "as_of": older, "newer": newer, "tables": [table], "sql": sql}
        with self.recorded("comparison", **context, is_kept=bool(tag)) as event:
            event["rows"] = plain_rows(self.run(sql))
            event["paths"] = {f"compared {how}": [next(self.serials)]}

    def comparer(self):
        self.compare(
            self.random.choice(["added", "removed", "net changes"]), self.version_before(self.random.uniform(0, 6))
        )
        self.rest(0.3)

    def read_statements(self, since):
        """Only the labelled queries count, and not the statements that set and reset their labels."""
        sql = (
            "SELECT query_tag, user_name, state, version FROM sys.query_history"
            f" WHERE started_at > to_timestamp({since})"
            " AND query_tag IS NOT NULL AND NOT regexp_matches(sql, '^ *(RE)?SET')"
        )
        with self.recorded("statements", since=since, user=self.login.get("user")) as event:
            event["rows"] = plain_rows(self.run(sql))
        return event.get("rows")

    def registrar(self):
        if self.rest(5):
            self.read_statements(time.time() - RECENT_S)

    def bound_auditor(self):
        """A row policy binds her, also in the past."""
        for _ in range(30):
            query = self.draw_query([*TILES, *STEPPED, *SUMMARISED])
            self.read(query, **self.draw_past() if self.random.random() < 0.3 else {})
            if not self.rest(0.1):
                return
        if self.read_statements(time.time() - RECENT_S):
            self.note("own statements")

    def eraser(self):
        """Half of the quoted secrets stay, which shows that the search of the store would find the others."""
        for _ in range(2):
            secret = f"secret-{next(self.serials)}-"
            with self.recorded("control", secret=secret) as quoted:
                self.run(f"SELECT '{secret}'")
                self.run("RESET query_tag")  # So the statement before it has surely ended.
        if self.rest(2) and "error" not in quoted:
            with self.recorded("erasure", secret=secret) as event:
                event["count"] = self.run("DELETE FROM sys.query_history WHERE contains(sql, $1)", [secret]).rowcount
                event["paths"] = {"erasures": [secret] * event["count"]}
            self.search_store()

    def search_store(self):
        sent, found = time.time(), set()
        with contextlib.suppress(*STORE_FAULTS):
            for key in stored_keys(self.cluster, "meta/history"):
                if (start := (stored := requests_for(self.cluster, key)("GET")).find(ZSTD_MAGIC)) >= 0:
                    text = pa.CompressedInputStream(pa.BufferReader(stored[start:]), "zstd").read()
                    found |= {secret.decode() for secret in SECRET.findall(text)}
            paths = {"secrets in the store": sorted(found)[:1]}
            self.recorder.add(kind="stored secrets", sent=sent, found=sorted(found), paths=paths)
            return True
        return False

    def wind_up(self):
        """No tag may stay, since the store must come to hold only the live files."""
        for event in list(self.recorder.events):
            match event.get("steps"):
                case [["drop_tag", name]] if "error" not in event:
                    self.tags = [other for other in self.tags if other != name]
                case [["create_tag", name, _]] if event.get("error") != "72000":
                    self.tags.append(name)
        for name in sorted(set(self.tags)):
            self.write(["drop_tag", name])
        self.read_statements(0)
        wait_until(self.search_store, "a search of the store")
