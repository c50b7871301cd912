"""Which table had which name when, and whose rights therefore count in a past, by docs/security.md."""

from dataclasses import dataclass

NEVER = float("inf")


@dataclass(eq=False)
class Tenure:
    name: str
    table: object
    first: int
    left: float = NEVER


class Names:
    """The tables must have `heir`, `last` and `dropped`."""

    def __init__(self):
        self.tenures = []
        self.columns = {}  # Each table's last columns, as names by identity.
        self.renames = []  # Each has a table, a name that one of its columns got or lost, and the version.

    def note(self, version, holders):
        """Call this after each commit. `holders` gives each name its table, and its columns' identities by name."""
        for tenure in self.tenures:
            if tenure.left == NEVER and holders.get(tenure.name, [None])[0] is not tenure.table:
                tenure.left = version
        held = {tenure.name for tenure in self.tenures if tenure.left == NEVER}
        for name, (table, columns) in holders.items():
            if name not in held:
                self.tenures.append(Tenure(name, table, version))
            predecessor = next((old for old in self.columns if old.heir is table), None)
            before = self.columns.get(table) or self.columns.get(predecessor, {})
            for column, identity in columns.items():
                if before.get(identity, column) != column:
                    self.renames += [(table, column, version), (table, before[identity], version)]
            self.columns[table] = {identity: column for column, identity in columns.items()}

    def family(self, table):
        """Its tenures, oldest first. An heir is tied in by its name, since no history renames one as it is made."""
        tables, names, count = {table}, set(), 0
        while count != (count := len(tables) + len(names)):
            names |= {tenure.name for tenure in self.tenures if tenure.table in tables}
            tables |= {tenure.table for tenure in self.tenures if tenure.name in names}
        return [tenure for tenure in self.tenures if tenure.name in names]

    def name_at(self, table, version):
        return next(one.name for one in self.tenures if one.table is table and one.first <= version < one.left)

    def others(self, table, version):
        """The members whose policies count in that version."""
        family = self.family(table)
        if any(one.table is table and one.left == NEVER and one.name == self.name_at(table, version) for one in family):
            return set()
        return {one.table.last for one in family if one.table.last.dropped > version} - {table.last}

    def last_holders(self, table, version, granted):
        """The members that the holder of a grant from the version `granted` must be able to read."""
        if table.last.dropped == NEVER:
            return set()
        family = self.family(table)
        left = {one.name: one.left for one in family if one.table.last is table.last}
        skipped = {name for name in left if left[name] <= granted} - {self.name_at(table, version)}
        holders = {one.name: one.table.last for one in family if one.name not in skipped}
        return set(holders.values()) & self.others(table, version)

    def was_renamed(self, table, column, version):
        """Whether a column of the family has got or lost that name since."""
        members = {tenure.table for tenure in self.family(table)}
        return any(member in members and name == column and when > version for member, name, when in self.renames)
