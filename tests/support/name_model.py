"""Which table had which name when. That bounds whose rights of today must close a past, and whose may."""

import itertools
from dataclasses import dataclass

NEVER = float("inf")


@dataclass(eq=False)
class Tenure:
    name: str
    table: object
    first: int
    first_columns: dict  # Their identities by name.
    last_columns: dict
    left: float = NEVER


class Names:
    """Of tables that have `heir`, `last` and `dropped`. An administrator makes every change."""

    def __init__(self):
        self.tenures, self.to_heirs = [], set()

    def note(self, version, holders):
        """After each commit. `holders` gives each name its table, and the identities of its columns by name."""
        for tenure in self.tenures:
            if tenure.left == NEVER and holders.get(tenure.name, [None])[0] is not tenure.table:
                tenure.left = version
        for name, (table, columns) in holders.items():
            last = next(reversed(self.of(name)), None)
            if last and last.left == NEVER:
                last.last_columns = columns
                continue
            if last and table is last.table.last:
                self.to_heirs.add(last)
            self.tenures.append(Tenure(name, table, version, columns, columns))

    def of(self, name):
        return [tenure for tenure in self.tenures if tenure.name == name]

    def read(self, table, version):
        return next(one for one in self.tenures if one.table is table and one.first <= version < one.left)

    def later(self, own):
        """Each later holder's last heir, with a function that tells which of its columns continues one of `own`."""
        way, found = [tenure for tenure in self.of(own.name) if tenure.first >= own.first], {}
        for count, tenure in enumerate(way, 1):
            found.setdefault(tenure.table.last, lambda column, count=count: self.follow(column, way[:count]))
        del found[own.table.last]
        return found

    def follow(self, column, way):
        for before, after in itertools.pairwise(way):
            if before not in self.to_heirs:
                column = {own: after.first_columns.get(name) for name, own in before.last_columns.items()}.get(column)
        return column

    def surely_bind(self, table, version):
        """As `later`: the name's last holder, and all that have had it since and still exist."""
        own = self.read(table, version)
        last = self.of(own.name)[-1]
        if last.table is table.last and last.left == NEVER:
            return {}
        return {
            other: on for other, on in self.later(own).items() if other.dropped == NEVER or other is last.table.last
        }

    def replaced_by(self, table, version):
        """Those that have a name today which the table had before, and took it as that became free."""
        own = self.read(table, version)
        for tenure in self.tenures if table.last.dropped != NEVER else ():
            *_, before, last = [None, *self.of(tenure.name)]
            if tenure.table is table and tenure.left <= own.first and last.left == NEVER and before.left == last.first:
                yield last.table

    def may_also_bind(self, table, version):
        """Those that are tied to it by a chain of names, each of which one table had after another."""
        own = self.read(table, version)
        related, count = {table.last}, 0
        while own.left != NEVER and count != (count := len(related)):
            for tenure in self.tenures:
                related |= set(self.later(tenure)) if tenure.table.last in related else set()
        return related - {table.last, *self.surely_bind(table, version)}
