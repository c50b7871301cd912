"""Random histories of protected tables and of the table that their policies read, as SQL and as a model of
docs/security.md that follows each column by its identity.

Each column opens another row, so the rows that a user gets tell which column a policy has tested.
"""

import copy
import itertools
from dataclasses import dataclass, field

from tests.support.name_model import Names

NEVER = float("inf")
NAMES = "abcd"
ROWS = 5


class RefusedError(Exception):
    """The server must refuse the transaction with this SQLSTATE. Its text so far is the second argument."""


@dataclass(eq=False)
class Table:
    name: str
    columns: dict  # By name: its identity, and its value in each row.
    states: dict = field(default_factory=dict)  # The name and the columns that each version gave it.
    policy: int | None = None  # The identity of the column that it tests.
    words: str = ""  # Of the policy's condition.
    dropped: float = NEVER
    heir: "Table | None" = None
    undropped: bool = False
    expired_through: int = 0  # Up to this version, it may have left retention.
    # The identities of the columns on which a second user may have a grant, and of those on which she surely has one.
    granted: frozenset = frozenset()
    surely_granted: frozenset = frozenset()

    def at(self, version):
        made = [state for since, state in self.states.items() if since <= version < self.dropped]
        return made[-1] if made else None

    @property
    def last(self):
        return self.heir.last if self.heir else self

    def came_back_as(self, other):
        """By UNDROPs alone, or it is that one."""
        return self is other or (self.undropped and self.heir.came_back_as(other))


def name_of(columns, identity):
    return next((name for name, (own, _) in columns.items() if own == identity), None)


class History:
    """Each change gives its SQL, or None if it has nothing to work on. The user has the role `role`."""

    def __init__(self, random, role, swaps=0):
        self.random, self.role, self.swaps, self.names = random, role, swaps, Names()
        self.tables, self.version, self.number = [], 0, 0
        # The policies' source. Its column `key` opens rows, and both its other column and its namesakes open the rest.
        self.source, self.key, self.other, self.source_is_dropped = "keys", "k", "o", False
        self.is_member = True
        self.brief = None  # The table whose retention is 0 until the next step.

    def step(self, version):
        """A transaction, and the SQLSTATE that must refuse it or None."""
        before = copy.deepcopy({key: value for key, value in vars(self).items() if key != "random"})
        self.version = version
        alone = {self.create: 3, self.drop: 2, self.undrop: 4, self.restore: 5, self.clone: 2, self.rename: 2}
        alone |= {self.drop_source: 1, self.undrop_source: 6, self.change_role: 1, self.unprotect: 1}
        together = {self.rebuild: 4, self.swap_columns: 5, self.add_column: 2, self.drop_column: 2, self.protect: 4}
        together |= {self.rename_source: 1, self.swap_source: 2, self.rebuild_source: 1}
        alone |= {self.shorten_retention: 2, self.grant_column: 5, self.revoke_column: 1, self.swap_in: self.swaps}
        statements = [self.end_short_retention()] if self.brief else []
        try:
            while not statements:
                table = self.random.choice(self.live) if self.live else None
                weights = alone if self.random.random() < 0.5 or not table else together
                for change in self.random.choices(list(weights), weights.values(), k=1 if weights is alone else 2):
                    is_possible = table or change in (self.create, self.undrop)
                    if is_possible and (statement := change(table and self.named(table.name))):
                        statements.append(statement)
        except RefusedError as refusal:
            vars(self).update(before)
            return "; ".join([*statements, refusal.args[1]]), refusal.args[0]
        for table in self.live:
            table.states[version] = table.name, dict(table.columns)
        self.names.note(version, {t.name: (t, {n: own for n, (own, _) in t.columns.items()}) for t in self.live})
        return "; ".join(statements), None

    @property
    def live(self):
        return [table for table in self.tables if table.dropped == NEVER]

    def named(self, name):
        return next((table for table in self.live if table.name == name), None)

    def holder(self, name, version):
        return next((table for table in self.tables if table.at(version) and table.at(version)[0] == name), None)

    def new_identity(self):
        self.number += 1
        return self.number

    def new_column(self):
        identity = self.new_identity()
        return identity, tuple(f"{'o' if row == identity % ROWS else 'x'}{identity}" for row in range(ROWS))

    def require(self, policy, columns, statement):
        if policy and not name_of(columns, policy):
            raise RefusedError("2BP01", statement)

    def make(self, name, columns, statement):
        """The columns of a replacement continue their namesakes."""
        table = Table(name, dict(columns))
        if old := self.named(name):
            for shared in old.columns.keys() & columns.keys():
                table.columns[shared] = old.columns[shared][0], columns[shared][1]
            self.require(old.policy, table.columns, statement)
            table.policy, table.words, old.dropped, old.heir = old.policy, old.words, self.version, table
        self.tables.append(table)
        return statement

    def create(self, _):
        name = self.random.choice("tu")
        columns = {name: self.new_column() for name in self.random.sample(NAMES, 3)}
        values = ", ".join(map(str, zip(*(values for _, values in columns.values()), strict=True)))
        return self.make(
            name, columns, f"CREATE OR REPLACE TABLE {name} AS FROM (VALUES {values}) v({','.join(columns)})"
        )

    def rebuild(self, table):
        if not table.states:  # A table that one transaction makes and replaces leaves no trace.
            return None
        return self.make(table.name, table.columns, f"CREATE OR REPLACE TABLE {table.name} AS FROM {table.name}")

    def swap_in(self, table):
        """A rebuild by renames, which protects the new table as the old one was."""
        if self.source_is_dropped or table.name == "old":
            return None
        new = Table(table.name, {name: (self.new_identity(), values) for name, (_, values) in table.columns.items()})
        statements = [self.drop(spare)] if (spare := self.named("old")) else []
        statements += [f"CREATE TABLE new AS FROM {new.name}", f"ALTER TABLE {new.name} RENAME TO old"]
        statements += [f"ALTER TABLE new RENAME TO {new.name}"]
        statements += [self.protect(new, name_of(table.columns, table.policy))] if table.policy else []
        table.name = "old"
        self.tables.append(new)
        return "; ".join(statements + ([] if table.policy else [self.unprotect(table)]))

    def clone(self, _):
        name, source = self.random.choice("tuv"), self.random.choice(self.tables)
        if self.named(name):
            return None
        version, (then, columns) = self.random.choice(list(source.states.items()))
        if version <= source.expired_through:
            return None
        statement = f"CREATE TABLE {name} CLONE {then} AT (VERSION => {version})"
        self.require(source.last.policy, columns, statement)
        self.make(name, {own: (self.new_identity(), values) for own, (_, values) in columns.items()}, statement)
        if source.last.policy:
            self.tables[-1].policy = self.tables[-1].columns[name_of(columns, source.last.policy)][0]
            self.tables[-1].words = source.last.words
        return statement

    def drop(self, table):
        table.dropped = self.version
        return f"DROP TABLE {table.name}"

    def undrop(self, _):
        name = self.random.choice("tuv")
        gone = [t for t in self.tables if t.dropped != NEVER and not t.undropped and t.name == name]
        gone = [table for table in gone if table.expired_through < table.dropped]
        if not gone or self.named(name):
            return None
        old, statement = max(gone, key=lambda table: table.dropped), f"UNDROP TABLE {name}"
        columns = old.at(old.dropped - 1)[1]
        self.require(old.last.policy, columns, statement)
        self.tables.append(
            Table(name, dict(columns), policy=old.last.policy, words=old.last.words, granted=old.last.granted)
        )
        self.tables[-1].surely_granted = frozenset() if old.heir else old.surely_granted
        old.heir, old.undropped = self.tables[-1], True
        return statement

    def rename(self, table):
        name = self.random.choice("tuv")
        if self.named(name):
            return None
        old, table.name = table.name, name
        opens = "" if table.policy else f"; ALTER TABLE {name} DISABLE ROW LEVEL SECURITY"
        return f"ALTER TABLE {old} RENAME TO {name}{opens}"

    def restore(self, table):
        version = self.random.randrange(max(1, self.version - 25), self.version)
        source = self.holder(table.name, version) or table
        if not (state := source.at(version)) or version <= source.expired_through:
            return None
        statement, columns = f"RESTORE TABLE {table.name} TO VERSION {version}", dict(state[1])
        inherited = source.last.policy and not table.policy and source is not table
        self.require(inherited and source.last.policy, columns, statement)
        tested = inherited and name_of(columns, source.last.policy)
        if source is not table and not any(name_of(columns, own) for own, _ in table.columns.values()):
            for name, (_, values) in columns.items():
                columns[name] = table.columns[name][0] if name in table.columns else self.new_identity(), values
        self.require(table.policy, columns, statement)
        table.columns, table.policy = columns, columns[tested][0] if inherited else table.policy
        table.words = source.last.words if inherited else table.words
        table.granted, table.surely_granted = table.granted if source.came_back_as(table) else frozenset(), frozenset()
        return statement

    def shorten_retention(self, table):
        self.brief, table.expired_through = table, self.version
        # It reaches what the table was before an UNDROP, unless another has had the name since.
        later = table
        for holder in filter(None, (self.holder(table.name, version) for version in reversed(range(self.version)))):
            if holder is not later:
                if not holder.undropped or holder.heir is not later:
                    break
                later, holder.expired_through = holder, holder.dropped
        return f"ALTER TABLE {table.name} SET (retention = '0s')"

    def end_short_retention(self):
        """The table keeps only its present, or expires whole."""
        table, self.brief = self.brief, None
        lasting = f"ALTER TABLE {table.name} SET (retention = '1d')"
        if self.random.random() < 1 / 3:
            return lasting
        table.expired_through = self.version
        if self.random.random() < 1 / 2:
            return self.drop(table)
        # A longer retention would reach the replaced table too, so it waits until that has expired.
        statement = self.rebuild(table)
        self.brief = self.named(table.name)
        return statement

    def grant_column(self, table):
        name, (identity, _) = self.random.choice(list(table.columns.items()))
        table.granted, table.surely_granted = table.granted | {identity}, table.surely_granted | {identity}
        return f"GRANT SELECT ({name}) ON {table.name} TO {self.role}_c"

    def revoke_column(self, table):
        if not (names := [name for name, (own, _) in table.columns.items() if own in table.granted]):
            return None
        lost = {table.columns[name := self.random.choice(names)][0]}
        table.granted, table.surely_granted = table.granted - lost, table.surely_granted - lost
        return f"REVOKE SELECT ({name}) ON {table.name} FROM {self.role}_c"

    def swap_columns(self, table):
        one, other = self.random.sample(list(table.columns), 2)
        table.columns = {{one: other, other: one}.get(name, name): kept for name, kept in table.columns.items()}
        return swap(table.name, one, other)

    def add_column(self, table):
        if not (free := [name for name in NAMES if name not in table.columns]):
            return None
        name, value = self.random.choice(free), self.random.choice("ox")
        table.columns[name] = self.new_identity(), (value,) * ROWS
        return f"ALTER TABLE {table.name} ADD {name} TEXT DEFAULT '{value}'"

    def drop_column(self, table):
        if len(table.columns) == 2:
            return None
        name = self.random.choice(list(table.columns))
        del table.columns[name]
        self.require(table.policy, table.columns, statement := f"ALTER TABLE {table.name} DROP {name}")
        return statement

    def protect(self, table, name=None):
        if self.source_is_dropped:
            return None
        name = name or self.random.choice(list(table.columns))
        table.policy, table.words = table.columns[name][0], f"left({name}, 1) IN (SELECT {self.key} FROM {self.source})"
        return f"""ALTER TABLE {table.name} ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS p ON {table.name};
            CREATE POLICY p ON {table.name} TO {self.role} USING ({table.words})"""

    def unprotect(self, table):
        table.policy = None
        return f"ALTER TABLE {table.name} DISABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS p ON {table.name}"

    def change_role(self, _):
        self.is_member = not self.is_member
        users = f"{self.role}_u, {self.role}_c"
        return f"GRANT {self.role} TO {users}" if self.is_member else f"REVOKE {self.role} FROM {users}"

    def rename_source(self, _):
        if self.source_is_dropped:
            return None
        old, self.source = self.source, f"keys{self.new_identity()}"
        return f"ALTER TABLE {old} RENAME TO {self.source}; {decoy(old)}"

    def swap_source(self, _):
        if self.source_is_dropped:
            return None
        self.key, self.other = self.other, self.key
        return swap(self.source, self.key, self.other)

    def rebuild_source(self, _):
        return None if self.source_is_dropped else f"CREATE OR REPLACE TABLE {self.source} AS FROM {self.source}"

    def drop_source(self, _):
        if self.source_is_dropped:
            return None
        self.source_is_dropped = True
        return f"DROP TABLE {self.source}; {decoy(self.source)}"

    def undrop_source(self, _):
        if not self.source_is_dropped:
            return None
        self.source_is_dropped = False
        return f"ALTER TABLE {self.source} RENAME TO decoy{self.new_identity()}; UNDROP TABLE {self.source}"

    def pasts(self):
        """Each table at each version that changed it."""
        for table in self.tables:
            for _, same in itertools.groupby(table.states.items(), key=lambda entry: entry[1]):
                yield table, next(same)[0]

    def is_closed_by_family(self, table, version):
        own = table.last
        tested = name_of(table.at(version)[1], own.policy)

        def is_alike(other):
            is_same_column = tested == name_of(other.columns, other.policy)
            return own.words == other.words and is_same_column and not self.names.was_renamed(table, tested, version)

        protected = (other for other in self.names.others(table, version) if other.policy)
        return any(not own.policy or (self.is_member and not is_alike(other)) for other in protected)

    def open_rows(self, table, version):
        """The rows that a reader must get unless she is refused, or None; and the SQLSTATEs that may refuse her."""
        columns, policy = table.at(version)[1], table.last.policy
        tested = name_of(columns, policy)
        due = {"42501"} if self.is_closed_by_family(table, version) else set()
        rows = [{name: values[row] for name, (_, values) in columns.items()} for row in range(ROWS)]
        if policy and self.is_member:
            due |= ({"42P01"} if self.source_is_dropped else set()) | (set() if tested else {"42501"})
        if policy:
            rows = [row for row in rows if self.is_member and tested and row[tested][0] == "o"]
        possible = {"72000"} if version <= table.expired_through else set()
        if any(other.policy and other.expired_through for other in self.names.others(table, version)):
            possible.add("42501")  # The catalog may have forgotten what that policy was.
        return None if due else rows, due | possible

    def granted_columns(self, table, version):
        """Those that grants on columns must show, and those that they may."""
        last = table.last

        def under_present_names(granted):
            named = ((name, own) for name, (own, _) in table.at(version)[1].items())
            return {name for name, own in named if own in granted and name_of(last.columns, own) == name}

        surely = table.surely_granted if table.dropped == NEVER else ()
        return under_present_names(surely), under_present_names(last.granted)


def swap(table, one, other):
    return "; ".join(f"ALTER TABLE {table} RENAME {a} TO {b}" for a, b in [(one, "x"), (other, one), ("x", other)])


def decoy(name):
    return f"CREATE TABLE {name} AS SELECT 'x' AS k, 'x' AS o"
