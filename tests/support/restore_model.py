"""The histories of feed_model.py with many restores, also across tables, and rows that precede their object's record.

It also knows one case in which a load must not be refused: that of what a restore undid, until rows are copied in.
"""

from tests.support.feed_model import FeedHistory, Table
from tests.support.sessions import version


class RestoreHistory(FeedHistory):
    def __init__(self, cluster, db, seed):
        super().__init__(cluster, db, seed)
        self.versions = {}  # Each name's record, and all objects that had been recorded by then.
        self.marked_first = set()
        self.undone = {}  # Objects, by each table that has got no copies since its restore.

    def steps(self):
        more = [self.insert_value, self.put_back, self.backfill, self.stage, self.undrop]
        return super().steps() + [self.restore, self.feed] * 4 + more

    def commit(self):
        super().commit()
        records = {name: table.record for name, table in self.tables.items()}
        self.versions[version(self.db)] = records, frozenset(self.ever_recorded)

    def begin_anew(self):
        self.commit()
        self.run("BEGIN")

    def may_refuse(self, name, new):
        return super().may_refuse(name, new - (self.undone.get(self.tables[name], set()) - self.marked_first))

    def note_copies(self, name):
        self.undone.pop(self.tables[name], None)

    def any_version(self, name):
        return self.random.choice([at for at, (records, _) in self.versions.items() if name in records][-8:] or [None])

    def restore(self, name):
        if at := self.any_version(name):
            self.run(f"RESTORE TABLE {name} TO VERSION {at}")
            records, recorded_then = self.versions[at]
            self.undone[self.tables[name]] = self.ever_recorded - recorded_then
            self.tables[name].record = records[name]

    def place(self, name, table):
        super().place(name, table)
        self.note_copies(name)

    def insert(self, name):
        super().insert(name)
        self.note_copies(name)

    def insert_value(self, name):
        self.run(f"INSERT INTO {name} VALUES (NULL)")

    def rows(self, name):
        return super().rows(f"{name} WHERE n IS NOT NULL")

    def put_back(self, name):
        if at := self.any_version(name):
            self.run(f"INSERT INTO {name} SELECT n FROM {name} AT (VERSION => {at}) EXCEPT SELECT n FROM {name}")
            self.note_copies(name)

    def load_export(self, name):
        """Never by ONLY_NEW, which after a restore is the open part of bug 3900."""
        if self.exports:
            self.run(f"COPY {name} FROM '{self.random.choice(self.exports[-2:])[0]}'")
            self.note_copies(name)

    def backfill(self, name):
        if name == "t":
            number = self.deliver()
            self.run(f"INSERT INTO t VALUES ({number})")
            self.marked_first.add(number)
            self.record_later(number, "MARK_LOADED")

    def stage(self, name):
        if name != "t" and "t" in self.tables:
            number = self.deliver()
            self.run(f"CREATE OR REPLACE TABLE stage (n INT); COPY stage FROM 's3://{self.objects[number]}'")
            self.run(f"DROP TABLE {name}; CREATE TABLE {name} AS FROM stage")
            self.place(name, Table())
            self.record_later(number, "ONLY_NEW")

    def record_later(self, number, option):
        self.begin_anew()
        self.run(f"COPY t FROM 's3://{self.objects[number]}' ({option})")
        self.note("t", {number})

    def undrop(self, name):
        self.begin_anew()
        for statement in [f"DROP TABLE {name}", "COMMIT", "BEGIN", f"UNDROP TABLE {name}"]:
            self.run(statement)
