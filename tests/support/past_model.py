"""Random histories of tables and grants, as SQL and as a model of docs/security.md and docs/versions.md.

Every value is written once, so one that a user gets tells where it came from.
"""

import itertools
from collections import Counter
from dataclasses import dataclass, field, replace

from tests.support.name_model import Names

LEVELS = ("READ", "WRITE", "ADMIN")
ADMIN = LEVELS.index("ADMIN")
NEVER = float("inf")
COLUMN_NAMES = "abcde"


@dataclass(eq=False)
class Column:
    default: str | None = None


@dataclass(frozen=True)
class State:
    schema: str
    name: str
    columns: dict  # By name.
    rows: tuple  # Each by Column.
    lineup: object  # Changes with a RESTORE from another table.
    origins: dict  # By Column: what it has in common with the columns that it continues.

    @property
    def path(self):
        return f"{self.schema}.{self.name}"

    def origin(self, name):
        return self.origins[self.columns[name]]

    def continued_in(self, columns):
        """The origins of another table's columns, which take those of their namesakes here."""
        return {column: self.origin(name) if name in self.columns else object() for name, column in columns.items()}

    def values(self, names):
        return Counter(tuple(row[self.columns[name]] for name in names) for row in self.rows)


@dataclass(eq=False)
class Table:
    states: dict = field(default_factory=dict)  # By the version that made them.
    grants: dict = field(default_factory=dict)  # (grantee, Column or None): (level, since)
    dropped: float = NEVER
    heir: "Table | None" = None
    undropped: bool = False
    name_reused: bool = False

    @property
    def state(self):
        return next(reversed(self.states.values()))

    @property
    def last(self):
        return self.heir.last if self.heir else self

    def at(self, version):
        made = [state for since, state in self.states.items() if since <= version < self.dropped]
        return made[-1] if made else None

    def spans(self, first):
        """Each state from that version on, with its last version."""
        ends = [*list(self.states)[1:], self.dropped]
        return [(state, end - 1) for state, end in zip(self.states.values(), ends, strict=True) if end > first]


class History:
    """Each change gives its SQL, which must make `version`, or None if it has nothing to work on."""

    def __init__(self, random, prefix, swaps=0):
        self.random, self.swaps, self.names = random, swaps, Names()
        self.schemas = [f"{prefix}_s{n}" for n in range(3)]
        self.users = [f"{prefix}_u{n}" for n in range(2)]
        self.roles = [f"{prefix}_r{n}" for n in range(2)]
        self.paths = [(schema, name) for schema in self.schemas[:2] for name in "tu"]
        self.tables = []
        self.schema_grants = {}  # (grantee, schema): (level, since)
        self.members = {}  # (member, role): since
        self.due_grants = []  # On the columns of a table that has to be committed first.
        self.marks = itertools.count()
        self.version = 0

    def setup(self):
        yield from (f"CREATE SCHEMA {schema}" for schema in self.schemas)
        yield from (f"CREATE USER {user} PASSWORD 'p'" for user in self.users)
        yield from (f"CREATE ROLE {role}" for role in self.roles)

    def step(self, version):
        self.version = version
        if self.due_grants:
            return self.grant_column(*self.due_grants.pop())
        weights = {
            self.create: 4, self.clone: 2, self.drop: 2, self.undrop: 3, self.rename: 3, self.restore: 5,
            self.add_column: 3, self.drop_column: 4, self.rename_column: 2, self.insert: 2, self.update: 2,
            self.delete: 1, self.grant_table: 4, self.grant_column: 2, self.revoke_table: 3,
            self.change_schema_grant: 3, self.change_role: 3, self.swap_in: self.swaps,
        }  # fmt: skip
        while True:
            (change,) = self.random.choices(list(weights), weights.values())
            if statement := change(self.random.choice(self.live)) if self.live else self.create(None):
                origins = {table: {n: table.state.origin(n) for n in table.state.columns} for table in self.live}
                self.names.note(version, {table.state.path: (table, origins[table]) for table in self.live})
                return statement

    @property
    def live(self):
        return [table for table in self.tables if table.dropped == NEVER]

    def find(self, path, version):
        return next((table for table in self.tables if table.at(version) and table.at(version).path == path), None)

    def mark(self):
        return f"m{next(self.marks)}"

    def change(self, table, **changes):
        table.states[self.version] = replace(table.state, **changes)

    def make(self, schema, name, columns, rows, origins=None):
        origins = origins or {column: object() for column in columns.values()}
        table = Table({self.version: State(schema, name, columns, rows, object(), origins)})
        for other in self.tables:
            other.name_reused |= other.dropped != NEVER and other.state.path == table.state.path
        if old := self.find(table.state.path, self.version):
            old.dropped, old.heir = self.version, table
            self.change(table, origins=old.state.continued_in(columns))
            table.grants = {key: grant for key, grant in old.grants.items() if key[1] is None}
        self.tables.append(table)
        return table

    def create(self, _):
        columns = {name: Column() for name in self.random.sample(COLUMN_NAMES, 3)}
        rows = tuple({column: self.mark() for column in columns.values()} for _ in range(2))
        table = self.make(*self.random.choice(self.paths), columns, rows)
        values = ", ".join(str(tuple(row.values())) for row in rows)
        query = f"FROM (VALUES {values}) v({', '.join(columns)})"
        return f"CREATE OR REPLACE TABLE {table.state.path} WITH (auto_compact = false) AS {query}"

    def swap_in(self, table):
        """A rebuild by renames, which gives most of the grants again."""
        old = table.state
        if old.name == "old":
            return None
        statements = [self.drop(spare)] if (spare := self.find(f"{old.schema}.old", self.version)) else []
        statements += [f"CREATE TABLE {old.schema}.new CLONE {old.path}", f"ALTER TABLE {old.path} RENAME TO old"]
        statements += [f"ALTER TABLE {old.schema}.new RENAME TO {old.name}"]
        self.change(table, name="old")
        new = self.make(old.schema, old.name, old.columns, old.rows)
        names = {column: name for name, column in old.columns.items()}
        for grantee, column in (key for key in table.grants if self.random.random() < 0.8):
            if column is None:
                new.grants[grantee, None] = 0, self.version
                statements.append(f"GRANT SELECT ON {old.path} TO {grantee}")
            elif column in names:
                self.due_grants.append((new, grantee, names[column]))
        return "; ".join(statements)

    def clone(self, _):
        source = self.random.choice(self.tables)
        version, state = self.random.choice(list(source.states.items()))
        table = self.make(*self.random.choice(self.paths), state.columns, state.rows)
        return f"CREATE OR REPLACE TABLE {table.state.path} CLONE {state.path} AT (VERSION => {version})"

    def drop(self, table):
        table.dropped = self.version
        return f"DROP TABLE {table.state.path}"

    def undrop(self, _):
        schema, name = self.random.choice(self.paths)
        path = f"{schema}.{name}"
        gone = [t for t in self.tables if t.dropped != NEVER and not t.undropped and t.state.path == path]
        if not gone or self.find(path, self.version):
            return None
        old = max(gone, key=lambda table: table.dropped)
        table = self.make(schema, name, old.state.columns, old.state.rows, old.state.origins)
        table.grants = {key: grant for key, grant in old.last.grants.items() if grant[1] < old.dropped}
        self.change(table, lineup=old.state.lineup)
        old.heir, old.undropped = table, True
        return f"UNDROP TABLE {path}"

    def rename(self, table):
        old = table.state
        moves = self.random.random() < 0.6
        schema, name = (self.random.choice(self.schemas), old.name) if moves else (old.schema, self.random.choice("tu"))
        if self.find(f"{schema}.{name}", self.version):
            return None
        self.change(table, schema=schema, name=name)
        return f"ALTER TABLE {old.path} " + (f"SET SCHEMA {schema}" if moves else f"RENAME TO {name}")

    def restore(self, table):
        version = self.random.randrange(max(1, self.version - 40), self.version)
        source = self.find(table.state.path, version) or table
        if not (state := source.at(version)):
            return None
        shared = set(map(state.origin, state.columns)) & set(map(table.state.origin, table.state.columns))
        was_undropped = shared and state.lineup is table.state.lineup
        lineup = state.lineup if source is table or was_undropped else object()
        if lineup is not table.state.lineup:
            table.grants = {key: grant for key, grant in table.grants.items() if key[1] is None}
        elif source is not table:  # Past an UNDROP, no column comes back with its grants.
            ended = set(state.columns.values()) - set(table.state.columns.values())
            table.grants = {key: grant for key, grant in table.grants.items() if key[1] not in ended}
        origins = state.origins if source is table or shared else table.state.continued_in(state.columns)
        self.change(table, columns=state.columns, rows=state.rows, lineup=lineup, origins=origins)
        return f"RESTORE TABLE {table.state.path} TO VERSION {version}"

    def unused_name(self, table):
        return self.random.choice([name for name in COLUMN_NAMES if name not in table.state.columns] or [None])

    def add_column(self, table):
        if not (name := self.unused_name(table)):
            return None
        column = Column(self.mark())
        rows = tuple(row | {column: column.default} for row in table.state.rows)
        origins = table.state.origins | {column: object()}
        self.change(table, columns=table.state.columns | {name: column}, rows=rows, origins=origins)
        return f"ALTER TABLE {table.state.path} ADD {name} TEXT DEFAULT '{column.default}'"

    def drop_column(self, table):
        if len(table.state.columns) == 1:
            return None
        name = self.random.choice(list(table.state.columns))
        self.change(table, columns={other: column for other, column in table.state.columns.items() if other != name})
        return f"ALTER TABLE {table.state.path} DROP {name}"

    def rename_column(self, table):
        old = self.random.choice(list(table.state.columns))
        if not (new := self.unused_name(table)):
            return None
        self.change(table, columns={new if name == old else name: c for name, c in table.state.columns.items()})
        return f"ALTER TABLE {table.state.path} RENAME {old} TO {new}"

    def insert(self, table):
        row = {column: self.mark() for column in table.state.columns.values()}
        self.change(table, rows=(*table.state.rows, row))
        return f"INSERT INTO {table.state.path} VALUES ({', '.join(map(repr, row.values()))})"

    def some_rows(self, table):
        name, column = self.random.choice(list(table.state.columns.items()))
        value = self.random.choice(table.state.rows)[column]
        return f"{name} = '{value}'", lambda row: row[column] == value

    def update(self, table):
        if not table.state.rows:
            return None
        condition, matches = self.some_rows(table)
        name, column = self.random.choice(list(table.state.columns.items()))
        value = self.mark()
        self.change(table, rows=tuple(row | {column: value} if matches(row) else row for row in table.state.rows))
        return f"UPDATE {table.state.path} SET {name} = '{value}' WHERE {condition}"

    def delete(self, table):
        if not table.state.rows:
            return None
        condition, matches = self.some_rows(table)
        self.change(table, rows=tuple(row for row in table.state.rows if not matches(row)))
        return f"DELETE FROM {table.state.path} WHERE {condition}"

    def grantee(self):
        return self.random.choice(self.users + self.roles)

    def give(self, grants, key):
        (level,) = self.random.choices(range(3), (6, 2, 1))
        held, since = grants.get(key, (0, self.version))
        grants[key] = max(held, level), since
        return LEVELS[level]

    def grant_table(self, table):
        grantee = self.grantee()
        return f"GRANT {self.give(table.grants, (grantee, None))} ON {table.state.path} TO {grantee}"

    def grant_column(self, table, grantee=None, name=None):
        grantee, name = grantee or self.grantee(), name or self.random.choice(list(table.state.columns))
        column = table.state.columns[name]
        table.grants.setdefault((grantee, column), (0, self.version))
        return f"GRANT SELECT ({name}) ON {table.state.path} TO {grantee}"

    def revoke_table(self, _):
        held = [(table, grantee) for table in self.tables if not table.heir for grantee, _ in table.grants]
        if not held:
            return None
        named, grantee = self.random.choice(held)
        for table in self.tables:
            line = [earlier for earlier in self.tables if earlier.last is table]
            had = [state for earlier in line for state in earlier.states.values()]
            states = had if table.dropped != NEVER else [table.state]
            if any(state.path == named.state.path for state in states):
                table.grants = {key: grant for key, grant in table.grants.items() if key[0] != grantee}
        return f"REVOKE ALL ON {named.state.path} FROM {grantee}"

    def change_schema_grant(self, _):
        if self.schema_grants and self.random.random() < 0.45:
            grantee, schema = self.random.choice(list(self.schema_grants))
            del self.schema_grants[grantee, schema]
            return f"REVOKE READ ON SCHEMA {schema} FROM {grantee}"
        grantee, schema = self.grantee(), self.random.choice(self.schemas)
        return f"GRANT {self.give(self.schema_grants, (grantee, schema))} ON SCHEMA {schema} TO {grantee}"

    def change_role(self, _):
        member, role = self.random.choice([*itertools.product(self.users, self.roles), tuple(self.roles)])
        if self.members.pop((member, role), None):
            return f"REVOKE {role} FROM {member}"
        self.members[member, role] = self.version
        return f"GRANT {role} TO {member}"

    def held(self, user, grants, target, since=0):
        """Each way in which the user has a grant on it: its level, and since when."""
        if grant := grants.get((user, target)):
            yield grant[0], max(since, grant[1])
        for (member, role), joined in self.members.items():
            if member == user:
                yield from self.held(role, grants, target, max(since, joined))

    def roles_of(self, user):
        yield user
        for member, role in self.members:
            if member == user:
                yield from self.roles_of(role)

    def unreadable_holders(self, user, table, version, grants, target):
        """The last holders that limit her grants on the target. She may still have grants on their columns."""
        dates = [grants[role, target][1] for role in self.roles_of(user) if (role, target) in grants]
        return [
            other
            for other in self.names.last_holders(table, version, min(dates, default=0))
            if not [*self.held(user, other.grants, None), *self.held(user, self.schema_grants, other.state.schema)]
        ]

    def counting(self, user, table, version, grants, target):
        """As `held`, unless the table's family closes that version to those grants."""
        is_closed = self.unreadable_holders(user, table, version, grants, target)
        return [] if is_closed else list(self.held(user, grants, target))

    def shows_namesake(self, user, other, table, version, name):
        if name not in other.state.columns or self.names.was_renamed(table, name, version):
            return False
        return any(self.held(user, other.grants, other.state.columns[name]))

    def open_columns(self, user, table, version):
        """The names that are open, and those whose values are: table_changes shows a column under its last name."""
        state, last = table.at(version), table.last
        on_table = list(self.held(user, last.grants, None))
        on_schema = list(self.held(user, self.schema_grants, last.state.schema))
        if any(level == ADMIN for level, _ in on_table + on_schema):
            return list(state.columns), list(state.columns)
        by_table = [] if last.name_reused else self.counting(user, table, version, last.grants, None)
        must, may = set(), set()
        for later, end in table.spans(version):
            by_schema = self.counting(user, table, version, self.schema_grants, later.schema) if on_schema else []
            ways = by_table + by_schema
            if any(since <= end for _, since in ways):
                had = set(map(later.origin, later.columns))
                must |= {name for name in state.columns if state.origin(name) in had}
        for name, column in last.state.columns.items():
            origin = last.state.origin(name)
            if not last.name_reused and any(since < table.dropped for _, since in self.held(user, last.grants, column)):
                same = {own for own in state.columns if state.origin(own) is origin}
                for other in self.unreadable_holders(user, table, version, last.grants, column):
                    same = {own for own in same if self.shows_namesake(user, other, table, version, own)}
                must |= same & {name}
                may |= same
        may |= must
        return [name for name in state.columns if name in must], [name for name in state.columns if name in may]

    def open_values(self, user):
        """All that the user may get by any route. table_changes also shows a granted column's earlier names."""
        values = {None}
        for table in self.tables:
            last = table.last
            granted = [c for c in last.state.columns.values() if any(self.held(user, last.grants, c))]
            for state, end in table.spans(0):
                shown = self.open_columns(user, table, min(end, self.version))[1]
                columns = [state.columns[name] for name in shown]
                if not last.name_reused:
                    columns += [column for column in state.columns.values() if column in granted]
                values |= {row[column] for row in state.rows for column in columns}
                values |= {column.default for column in columns}
        return values

    def listed_grants(self):
        """The rows of sys.grants."""
        rows = {(member, "role", role, "member") for member, role in self.members}
        rows |= {(who, "schema", on, LEVELS[level].lower()) for (who, on), (level, _) in self.schema_grants.items()}
        for table in (table for table in self.tables if not table.heir):
            whole, part = ("table", "column") if table in self.live else ("dropped table", "column of dropped table")
            names = {column: f"{table.state.path}.{name}" for name, column in table.state.columns.items()}
            for (grantee, column), (level, _) in table.grants.items():
                if column is None:
                    rows.add((grantee, whole, table.state.path, LEVELS[level].lower()))
                elif column in names:
                    rows.add((grantee, part, names[column], "read"))
        return rows

    def difference(self, path, version):
        """What that version did to the rows under the name, each with how many more of it there are."""
        before, after = ((table := self.find(path, v)) and table.at(v) for v in (version - 1, version))
        if not (shown := after or before):
            return {}
        net = after.values(after.columns) if after else Counter()
        for row in before.rows if before else ():
            if before.lineup is shown.lineup:
                had = before.columns.values()
                net[tuple(row[column] if column in had else column.default for column in shown.columns.values())] -= 1
            else:
                same = {before.origin(name): column for name, column in before.columns.items()}
                kept = [same.get(shown.origin(name)) for name in shown.columns]
                others = {name: column for name, column in before.columns.items() if column not in kept}
                net[tuple(row.get(own or others.get(name)) for own, name in zip(kept, shown.columns, strict=True))] -= 1
        return {row: count for row, count in net.items() if count}
