"""The clients of `stock` and `trial`, which change rows and columns, restore, clone, drop and undrop.

Their writes are recorded like any other, with their `steps`. One that names a past version has its `tables` and
`at_version`, like a read of the past. A view of these tables has `added` columns and a fingerprint of its `batches`; or
the `changes` of each version after `at_version`, up to `until`.
"""

import collections
import time
import zlib

from tests.faults import data, steps

STOCK, TRIAL = data.REPAIRED
COLUMN_NAMES = ("x", "y")
TYPES = {23: "INTEGER", 20: "BIGINT"}
RECENT_BATCHES = 60
KEPT_VERSIONS = 300
CHANGED_VERSIONS = 40
MOSTLY_RETAINED = (6, 3, 1)


def checksums(results):
    return [zlib.crc32(repr(sorted(rows)).encode()) for rows in results]


class Repairers:
    def __init__(self, writers, readers, timing):
        self._writers, self._readers, self._timing = writers, readers, timing
        self._newest_batch = self._newest_version = 0
        self._added = []
        self._column_changes = collections.Counter()

    def append(self, client):
        """Files this small are soon compacted."""
        self._send(client, "append", lambda batch: [["append", STOCK, batch, client.random.randint(2, 30)]])

    def change_rows(self, client, table=STOCK, transaction_share=0.2):
        """Most transactions on `stock` conflict with other clients."""
        count = 2 if client.random.random() < transaction_share else 1
        changes = [self._row_change(client, table, client.random.randrange(1, 1000)) for _ in range(count)]
        self._send(client, changes[0][0] if count == 1 else "row changes", lambda _: changes)

    def change_columns(self, client):
        """Sends the rarest kind that fits the columns last read. If they have changed since, it is refused."""
        pick, free = client.random.choice, [name for name in COLUMN_NAMES if name not in self._added]
        column, value = pick(self._added or COLUMN_NAMES), client.random.randrange(1000)
        choices = [["add_column", STOCK, name] for name in free]
        if self._added:
            choices += [["drop_column", STOCK, column], ["widen_column", STOCK, column]]
            choices += [["set_column", STOCK, column, value]] + [["rename_column", STOCK, column, n] for n in free]
        step = min(client.random.sample(choices, len(choices)), key=lambda step: self._column_changes[step[0]])
        self._column_changes[step[0]] += "version" in self._send(client, step[0], lambda _: [step])

    def restore(self, client):
        if past := self._readers.pick_commit(client, MOSTLY_RETAINED):
            self._send(client, "restore", lambda _: [["restore", STOCK, past[0]]], tables=[STOCK], at_version=past[0])

    def rehearse(self, client):
        """The clone, and then the dropped table, are often the last to need files that `stock` has rewritten."""
        if not (past := self._readers.pick_commit(client, MOSTLY_RETAINED)):
            return
        source = {"tables": [STOCK], "at_version": past[0]}
        if "version" not in self._send(client, "clone", lambda _: [["clone", TRIAL, past[0]]], named=True, **source):
            return
        time.sleep(client.random.choices([0, self._timing.expiry], [4, 1])[0])
        self.change_rows(client, TRIAL, transaction_share=0.7)
        if drop := self._send(client, "drop", lambda _: [["drop", TRIAL]], named=True).get("version"):
            time.sleep(client.random.choices([0, client.random.uniform(0, self._timing.expiry + 1)], [2, 1])[0])
            self._send(client, "undrop", lambda _: [["undrop", TRIAL]], named=True, tables=[TRIAL], at_version=drop - 1)
            client.run("read", lambda entry: self._view(client, entry, TRIAL), form="repaired", views=[], table=TRIAL)

    def optimize(self, client):
        """Far more often than the background would, so that writes and faults run into it."""
        client.run("optimize", lambda _: client.execute(f"OPTIMIZE {STOCK}"), form="optimize")

    def read(self, client, coordinator=None):
        table = client.random.choices([STOCK, TRIAL], [2, 1])[0] if coordinator is None else STOCK
        fields = {"form": "repaired", "views": [], "table": table}
        return client.run("read", lambda entry: self._view(client, entry, table), coordinator, **fields)

    def read_derived(self, client):
        """The model judges the rows, and the summary and the sorted copy must give the `sums` of those rows."""

        def body(entry):
            client.execute(f"SET result_reuse = {client.random.choice(['on', 'off'])}")
            client.execute("BEGIN")
            sums = [data.sums_of(self._view(client, entry, STOCK))]
            sums += [client.execute(data.summary([source])) for source in (STOCK, data.in_slices(STOCK))]
            entry["sums"] = checksums(sums)
            masks = client.execute(f"SELECT mask_key FROM sys.files WHERE table_name = '{STOCK}' AND masked_rows > 0")
            entry["masked"] = bool(masks)
            client.execute("COMMIT")

        client.run("read", body, form="repaired derived", views=[], table=STOCK)

    def read_as_guest(self, client):
        """The model judges the rows that the policy leaves, and the sorted copy must give their `sums`."""
        table = client.random.choices([STOCK, TRIAL], [2, 1])[0]

        def body(entry):
            client.execute(f"SET result_reuse = {client.random.choice(['on', 'off'])}")
            client.execute("BEGIN")
            shown = [i for (i,) in client.execute(data.SHOWN)]
            sums = data.sums_of(self._view(client, entry, table, shown=shown)), client.execute(data.summary([table]))
            entry["sums"] = checksums(sums)
            client.execute("COMMIT")

        client.run("read", body, form="under a policy", views=[], table=table)

    def read_past(self, client):
        if not (past := self._readers.pick_commit(client)):
            return
        table, version = client.random.choices([STOCK, TRIAL], [2, 1])[0], past[0]
        fields = {"views": [], "table": table, "tables": [table], "at_version": version}
        if table == STOCK and version < self._newest_version and client.random.random() < 0.3:
            until = min(version + CHANGED_VERSIONS, self._newest_version)
            client.run("read", lambda entry: self._changes(client, entry), form="changes", until=until, **fields)
        else:
            at = f"AT (VERSION => {version})"
            client.run("read", lambda entry: self._view(client, entry, table, at), form="repaired past", **fields)

    def _row_change(self, client, table, by):
        """Applying any of them twice, or to the wrong version, shows."""
        number, first = client.random.randrange, max(0, self._newest_batch - client.random.randrange(RECENT_BATCHES))
        return client.random.choice(
            [
                ["update", table, by, client.random.choice([0, first, first]), number(3)],
                ["delete", table, first, number(7)],
                ["unload", table, self._newest_version - KEPT_VERSIONS],
                ["merge", table, by, self._newest_batch, number(2, 40)],
            ]
        )

    def _send(self, client, form, make_steps, named=False, **fields):
        write = self._writers.new(form, named=named or client.random.random() < 0.5) | fields
        write["steps"] = make_steps(write["batch"])
        entry = self._writers.send(client, write, list(map(steps.sql, write["steps"])))
        self._newest_version = max(self._newest_version, entry.get("version", 0))
        if form == "append":
            self._newest_batch = write["batch"]
        return entry

    def _view(self, client, entry, table, at="", **fields):
        rows = client.execute(f"SELECT batch, i, amount, _loaded_version, * FROM {table} {at}")
        skipped = steps.FIXED + 3
        added = [[column.name, TYPES[column.type_code]] for column in client.columns[skipped:]]
        batches = steps.fingerprint(row[: steps.FIXED] + row[skipped:] for row in rows)
        entry["views"].append(
            {"tables": [table], "version": client.version(), "added": added, "batches": batches} | fields
        )
        if table == STOCK and not at:
            self._added = [name for name, _ in added]
        return rows

    def _changes(self, client, entry):
        source = f"table_changes('{STOCK}', {entry['at_version']}, {entry['until']})"
        rows = client.execute(f"SELECT if(_change = 'insert', 1, -1), _version, batch, i, amount FROM {source}")
        entry["views"].append({"tables": [STOCK], "version": client.version(), "changes": steps.net_changes(rows)})
