"""Which tables have taken a table's place, as docs/security.md says, where an administrator makes every change."""

from dataclasses import dataclass


@dataclass(eq=False)
class Place:
    table: object
    first: int  # The table had the name from this version,
    left: int  # until this one.
    columns: dict | None  # Their identities by name. None for the way to an heir, whose columns are the same ones.
    taker: object = None
    since: int = 0
    takers_columns: dict | None = None
    relieves: bool = True  # Not once the table is back under an earlier name.

    def continued(self, column):
        if self.columns is None:
            return column
        return next((self.takers_columns.get(name) for name, own in self.columns.items() if own == column), None)


class Places:
    """Of tables that have `heir` and `dropped`."""

    def __init__(self):
        self.places, self.vacant, self.holders, self.seen = [], {}, {}, []

    def note(self, version, holders):
        """After each commit. `holders` gives each name its table, and the identities of its columns by name."""
        for table in self.seen:
            if table.heir and table.heir not in self.seen:
                self.places.append(Place(table, 0, version, None, table.heir, version))
        for name, (table, columns, first) in list(self.holders.items()):
            if holders.get(name, [None])[0] is not table:
                self.places.append(Place(table, first, version, columns))
                self.vacant[name] = [*self.vacant.get(name, []), self.places[-1]]
                del self.holders[name]
        for name, (table, columns) in holders.items():
            if name not in self.holders and name in self.vacant:
                self.arrive(version, table, columns, self.vacant[name])
            self.holders[name] = table, columns, self.holders.get(name, [version])[-1]
        self.seen += [table for table, _ in holders.values() if table not in self.seen]

    def arrive(self, version, table, columns, earlier):
        last = earlier[-1]
        is_new = table not in self.seen and not any(other.heir is table for other in self.seen)
        if last.table.heir is not table and (last.left == version or not is_new):
            last.taker, last.since, last.takers_columns = table, version, columns
        for own in [place for place in earlier if place.table is table and place in self.places]:
            meanwhile = [place for place in self.places if place.table is table and place.first >= own.left]
            for place in meanwhile:
                place.relieves = False
            self.places = [p for p in self.places if p is not own and (p not in meanwhile or p.taker)]

    def taken(self, table):
        return [place for place in self.places if place.table is table and place.taker]

    def successors(self, table, version):
        """Each with a function that tells which of its columns continues one of the table's."""
        for own in {table, table.last}:
            for place in self.taken(own):
                for way in () if self.is_passing(place, version) else self.ways([place]):
                    if way[-1].taker is not table.last:
                        yield way[-1].taker, lambda column, way=way: follow(column, way)

    def is_passing(self, place, version):
        dropped = place.table.dropped
        since_then = (other for other in self.taken(place.table) if other.left > version and other.relieves)
        main = min(since_then, key=lambda other: other.left, default=None)
        if (
            not main
            or main.since > main.left == dropped
            or place.columns is None
            or place.since == place.left != dropped
        ):
            return False
        return place.since > main.since and not version < place.left <= main.left

    def ways(self, way):
        entered = way[-1].since
        later = [place for place in self.taken(way[-1].taker) if place.left > entered]
        ends = [
            place.left for place in later if place.relieves and (place.first == entered or place.since == place.left)
        ]
        if not ends:
            yield way
        for place in later:
            if all(place.left <= end for end in ends):
                yield from self.ways([*way, place])


def follow(column, way):
    for place in way:
        column = place.continued(column)
    return column
