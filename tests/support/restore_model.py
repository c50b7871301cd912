"""The histories of feed_model.py with many restores, also across tables, and rows that precede their object's record.

It also knows one case in which a load must not be refused: that of what a restore undid and nobody marked, until the
table is written.
"""

from tests.support.feed_model import FeedHistory, RolledBackError, Table
from tests.support.sessions import version


class RestoreHistory(FeedHistory):
    TRANSACTIONAL = (*FeedHistory.TRANSACTIONAL, "undone")

    def __init__(self, cluster, db, seed):
        super().__init__(cluster, db, seed)
        self.versions = {}  # Each name's record, and all objects that had been recorded by then.
        self.marked = set()
        self.undropped = None  # The open transaction has brought this table back.
        self.undone = {}  # Objects, by each table that has not been written since its restore.

    def steps(self):
        more = [self.insert_value, self.put_back, self.backfill, self.stage, self.undrop]
        return super().steps() + [self.restore, self.feed] * 4 + more

    def commit(self):
        undropped, self.undropped = self.undropped, None
        try:
            super().commit()
        except RolledBackError:
            if undropped:  # Its drop was committed, and the model has it still.
                self.run(f"UNDROP TABLE {undropped}")
            raise
        records = {name: table.record for name, table in self.tables.items()}
        self.versions[version(self.db)] = records, frozenset(self.ever_recorded)

    def begin_anew(self):
        self.commit()
        self.run("BEGIN")

    def may_refuse(self, name, new):
        return super().may_refuse(name, new - (self.undone.get(self.tables[name], set()) - self.marked))

    def note_write(self, name):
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
        self.note_write(name)

    def insert(self, name):
        super().insert(name)
        self.note_write(name)

    def insert_value(self, name):
        gone = sorted(self.ever_recorded - self.rows(name).keys())
        self.run(f"INSERT INTO {name} VALUES ({self.random.choice([*gone, 'NULL'])})")
        self.note_write(name)

    def remove(self, name):
        super().remove(name)
        self.note_write(name)

    def mark(self, name):
        before = self.tables[name].record
        super().mark(name)
        self.marked |= self.tables[name].record - before

    def note(self, name, numbers):
        super().note(name, numbers)
        self.note_write(name)

    def rows(self, name):
        return super().rows(f"{name} WHERE n IS NOT NULL")

    def put_back(self, name):
        if at := self.any_version(name):
            self.run(f"INSERT INTO {name} SELECT n FROM {name} AT (VERSION => {at}) EXCEPT SELECT n FROM {name}")
            self.note_write(name)

    def load_export(self, name):
        super().load_export(name)
        self.note_write(name)

    def backfill(self, name):
        if name == "t":
            number = self.deliver()
            self.run(f"INSERT INTO t VALUES ({number})")
            self.marked.add(number)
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
        self.undropped = name
