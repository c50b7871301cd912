"""A database at its simplest: a full copy of every table for every version, changed by one statement at a time.

Each statement is a class that can spell itself as SQL and do the same to the model. All columns hold integers, and
every table has the column k first.
"""

import contextlib
import copy
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tests.support.clone_rule import CloneRule

identities = itertools.count()
LOADED = "_loaded_version"
FLEETING_S = 2


@dataclass
class Table:
    fleeting: bool  # Its past expires during the run.
    types: dict = field(default_factory=lambda: {"k": "INTEGER"})
    not_null: set = field(default_factory=set)
    rows: list = field(default_factory=list)
    identity: int = field(default_factory=lambda: next(identities))

    def fork(self):
        content = copy.deepcopy((self.types, self.not_null, self.rows))
        return Table(self.fleeting, *content)

    def add(self, version, values):
        assert set(values) <= set(self.types), "a row was committed with a column that the table lacks"
        self.rows.append(dict.fromkeys(self.types) | values | {LOADED: version})

    def check(self):
        assert all(row[column] is not None for row in self.rows for column in self.not_null), "NOT NULL was broken"

    def content(self):
        """What `SELECT *, _loaded_version` gives: the columns with their types, and the rows in no order."""
        columns = [*self.types.items(), (LOADED, "BIGINT")]
        return columns, Counter(tuple(row[name] for name, _ in columns) for row in self.rows)


class Model:
    def __init__(self):
        self.versions = [{}]
        self.dropped = []  # Each a table's names, the version that dropped it, and the table.
        self.ever_dropped = []  # The same, with those that have come back.
        self.times = {}  # Of the versions.
        self.clones = CloneRule(dropped_tables_expire=True)

    @property
    def tables(self):
        return self.versions[-1]

    @property
    def version(self):
        return len(self.versions) - 1

    def commit(self, statements):
        self.apply(statements)
        for table in self.tables.values():
            table.check()
        self.clones.commit(self.version)

    def apply(self, statements):
        self.versions.append(dict(self.tables))
        for statement in statements:
            before = self.tables.get(statement.table)
            if before:
                self.tables[statement.table] = copy.deepcopy(before)
            statement.apply(self)
            if not isinstance(statement, Undrop):
                after = self.tables.get(statement.table)
                has_changed = before and after and before.content() != after.content()
                self.clones.follow(statement.sql(), 1 if has_changed else -1)

    def create(self, name, table):
        assert name not in self.tables, f"{name} was created twice"
        self.tables[name] = table

    def undrop(self, name, entry):
        names, dropped_in, table = entry
        self.create(name, table.fork())
        self.clones.undrop(name, self.clones.versions[dropped_in - 1][1][names[0]])

    def at(self, version):
        """Gives a model on which to try statements at that version."""
        trial = Model()
        trial.versions, trial.times = self.versions[: version + 1], defaultdict(float)
        trial.clones.versions = {at: state for at, state in self.clones.versions.items() if at <= version}
        trial.clones.roll_back()
        return trial

    def may_refuse_clone(self, version, statements):
        """Whether they may put a changed clone in its changed source's place, if they run on that version."""
        trial = self.at(version)
        if isinstance(first := statements[0], Undrop):  # Which table comes back depends on the time.
            for entry in self.ever_dropped:
                if first.table in entry[0] and entry[1] <= version:
                    trial.versions.append({})
                    trial.undrop(first.table, entry)
        else:
            with contextlib.suppress(AssertionError, KeyError, IndexError, StopIteration):
                trial.apply(statements)
        return trial.clones.is_allowed


@dataclass
class Statement:
    table: str

    def apply(self, model):
        self.change(model.tables[self.table], model)


@dataclass
class Create(Statement):
    fleeting: bool

    def sql(self):
        retention = f"{FLEETING_S}s" if self.fleeting else "1d"
        order = "" if self.table == "a" else "period(k, 50), k"
        return f"CREATE TABLE {self.table} (k INTEGER) WITH (retention = '{retention}', cluster_by = '{order}')"

    def apply(self, model):
        model.create(self.table, Table(self.fleeting))


class Drop(Statement):
    def sql(self):
        return f"DROP TABLE {self.table}"

    def apply(self, model):
        table = model.tables.pop(self.table)
        for name, before in model.versions[-2].items():
            if before.identity == table.identity:
                model.dropped.append(((name, self.table), model.version, before))
                model.ever_dropped.append(model.dropped[-1])


@dataclass
class Undrop(Statement):
    gave_lasting: bool = False  # As seen afterwards: when exactly a fleeting table expires cannot be foretold.

    def sql(self):
        return f"UNDROP TABLE {self.table}"

    def apply(self, model):
        candidates = [entry for entry in model.dropped if self.table in entry[0]]
        # Of two that one transaction dropped, the one that had the name at its drop comes first.
        candidates.sort(key=lambda entry: (entry[1], entry[0][-1] == self.table))
        while self.gave_lasting and candidates[-1][2].fleeting:
            age = model.times[model.version] - model.times[candidates.pop()[1]]
            assert age >= FLEETING_S, "a table in retention was passed over"
        model.dropped.remove(candidates[-1])
        model.undrop(self.table, candidates[-1])


@dataclass
class Clone(Statement):
    source: str
    version: int

    def sql(self):
        return f"CREATE TABLE {self.table} CLONE {self.source} AT (VERSION => {self.version})"

    def apply(self, model):
        model.create(self.table, model.versions[self.version][self.source].fork())


@dataclass
class Restore(Statement):
    version: int

    def sql(self):
        return f"RESTORE TABLE {self.table} TO VERSION {self.version}"

    def change(self, table, model):
        past = model.versions[self.version]
        source = (past.get(self.table) or next(old for old in past.values() if old.identity == table.identity)).fork()
        table.types, table.not_null, table.rows = source.types, source.not_null, source.rows


@dataclass
class Rename(Statement):
    to: str

    def sql(self):
        return f"ALTER TABLE {self.table} RENAME TO {self.to}"

    def apply(self, model):
        model.create(self.to, model.tables.pop(self.table))


@dataclass
class AddColumn(Statement):
    column: str

    def sql(self):
        return f"ALTER TABLE {self.table} ADD {self.column} INTEGER"

    def change(self, table, _):
        assert self.column not in table.types
        table.types[self.column] = "INTEGER"
        for row in table.rows:
            row[self.column] = None


@dataclass
class DropColumn(Statement):
    column: str

    def sql(self):
        return f"ALTER TABLE {self.table} DROP {self.column}"

    def change(self, table, _):
        del table.types[self.column]
        table.not_null.discard(self.column)


@dataclass
class RenameColumn(Statement):
    column: str
    to: str

    def sql(self):
        return f"ALTER TABLE {self.table} RENAME {self.column} TO {self.to}"

    def change(self, table, _):
        names = {name: name for name in table.types} | {self.column: self.to}
        table.types = {names[name]: type for name, type in table.types.items()}
        table.not_null = {names[name] for name in table.not_null}
        for row in table.rows:
            row[self.to] = row.pop(self.column)


@dataclass
class Widen(Statement):
    column: str

    def sql(self):
        return f"ALTER TABLE {self.table} ALTER {self.column} TYPE BIGINT"

    def change(self, table, _):
        assert self.column in table.types
        table.types[self.column] = "BIGINT"


@dataclass
class SetNotNull(Statement):
    column: str

    def sql(self):
        return f"ALTER TABLE {self.table} ALTER {self.column} SET NOT NULL"

    def change(self, table, _):
        table.not_null.add(self.column)


class Truncate(Statement):
    def sql(self):
        return f"TRUNCATE {self.table}"

    def change(self, table, _):
        table.rows = []


@dataclass
class Insert(Statement):
    rows: list

    def sql(self):
        values = ", ".join(f"({', '.join(map(str, row.values()))})" for row in self.rows)
        return f"INSERT INTO {self.table} ({', '.join(self.rows[0])}) VALUES {values}"

    def change(self, table, model):
        for row in self.rows:
            table.add(model.version, row)


@dataclass
class Delete(Statement):
    column: str
    low: int
    high: int

    def sql(self):
        return f"DELETE FROM {self.table} WHERE {self.column} BETWEEN {self.low} AND {self.high}"

    def change(self, table, model):
        def matches(row):
            uncommitted = self.column == LOADED and row[LOADED] == model.version
            return row[self.column] is not None and self.low <= row[self.column] <= self.high and not uncommitted

        table.rows = [row for row in table.rows if not matches(row)]


@dataclass
class Update(Statement):
    column: str
    remainder: int

    def sql(self):
        return f"UPDATE {self.table} SET {self.column} = coalesce({self.column}, 0) + 1 WHERE k % 3 = {self.remainder}"

    def change(self, table, _):
        for row in table.rows:
            if row["k"] % 3 == self.remainder:
                row[self.column] = (row[self.column] or 0) + 1


@dataclass
class Merge(Statement):
    column: str
    keys: list

    def sql(self):
        return (
            f"MERGE INTO {self.table} t USING (SELECT unnest({self.keys}) AS key) s ON t.k = s.key "
            f"WHEN MATCHED THEN UPDATE SET {self.column} = 50 WHEN NOT MATCHED THEN INSERT (k) VALUES (s.key)"
        )

    def change(self, table, model):
        for key in self.keys:
            matches = [row for row in table.rows if row["k"] == key]
            for row in matches:
                row[self.column] = 50
            if not matches:
                table.add(model.version, {"k": key})
