"""Small tables of the types that PostgreSQL has too. They hold few different values, so that conditions meet them."""

import random
from dataclasses import dataclass

from tests.differential.column_types import INFINITE, Type, quote
from tests.differential.portable import casts
from tests.differential.portable.dialects import ZONE_RULES
from tests.differential.tables import Column, Table

DAYS = (
    *("2024-02-29", "2024-03-01", "2024-03-10", "2024-03-11", "2024-03-31", "2024-04-01", "2024-04-07", "2024-11-03"),
    *("2024-12-30", "2024-12-31", "2025-01-01", "2025-03-01", "2025-03-15", "2025-03-31", "2025-04-01", "2030-01-01"),
)
# Starts of periods that follow each other.
BOUNDARIES = (("2024-03-01", "2024-04-01", "2024-03-31", "2024-03-25"), ("2024-01-01", "2025-01-01", "2025-02-01"))
OLD_DAYS = ("1969-12-31", "1970-01-01", "1900-02-28", "1582-10-10", "0100-01-01")  # Only UTC has no history.
TIMES = ("00:00:00", "00:00:00", "00:00:00.000001", "01:30:00", "02:30:00", "05:00:00", "06:00:00", "23:59:59.999999")


def plain(name, family, *edges):
    return Type(name, family, edges, "")


INTEGER = plain("INTEGER", "integer", *map(str, range(-2, 8)))
# No arithmetic is done on these, since it could fail.
WIDE = plain("BIGINT", "wide", *map(str, (-(2**63), -(2**31) - 1, -32768, -1, 0, 1, 5, 32767, 2**31, 2**63 - 1)))
DECIMAL = plain("DECIMAL(9,2)", "decimal", "-2.5", "-0.25", "0", "0.5", "1", "1.5", "2", "2.75", "5", "99999.75")
# Their sums are exact in any order.
DOUBLE = plain("DOUBLE PRECISION", "float", "NaN", "Infinity", "-Infinity", "0", "-0", "0.5", "1", "2", "2.5", "-1.25")
TEXT = plain("TEXT", "text", "", " ", "a", "A", "ab", "abc", "b", "é", "É", "a%", "a_c", "日本", "a long text, " * 3)
BOOLEAN = plain("BOOLEAN", "boolean", "true", "false")
INTERVAL = plain("INTERVAL", "interval", "0 days", "23 hours", "1 day -2 hours", "1 day", "-1 day 1 hour", "1 month")
DATE, TIMESTAMP, INSTANT = plain("DATE", "date"), plain("TIMESTAMP", "timestamp"), plain("TIMESTAMPTZ", "instant")

COLUMNS = {
    **{"a": INTEGER, "b": INTEGER, "w": WIDE, "n": DECIMAL, "f": DOUBLE, "t": TEXT, "p": BOOLEAN},
    **{"d": DATE, "ts": TIMESTAMP, "tz": INSTANT, "i": INTERVAL},
}
SMALL_SIZES = (0, 1, 2, 4, 6, 8, 11)
MEDIUM_ROWS = 70
LARGE_ROWS = 4500  # Over two vectors.


@dataclass(frozen=True)
class World:
    time_zone: str
    values: dict[Type, tuple[str, ...]]
    small: list[Table]
    medium: Table
    large: Table
    limits: Table

    @property
    def tables(self):
        return [*self.small, self.medium, self.large, self.limits]


def random_cells(rng, values, rows):
    """Some columns hold a narrow range of values, so that statistics decide conditions."""
    few = rng.random() < (0.6 if rows < MEDIUM_ROWS else 0.25)
    chosen = rng.choices(values, k=rng.choice([1, 2, 3, 5])) if few else values
    gaps = rng.choices([0, 0.15, 0.5, 1], [8, 8, 3, 1])[0]
    return ["NULL" if rng.random() < gaps else quote(rng.choice(chosen)) for _ in range(rows)]


def table_of(rng, name, types, cells):
    columns = [Column("id", INTEGER), *(Column(column, type) for column, type in types.items())]
    rows = [f"({id}, {', '.join(row)})" for id, row in enumerate(zip(*cells, strict=True))]
    statements = [(f"CREATE TABLE {name} ({', '.join(f'{c.name} {c.type.name}' for c in columns)})", 0)]
    if rows:
        statements.append((f"INSERT INTO {name} VALUES {', '.join(rows)}", len(rows)))
    options = f"auto_compact = false, file_rows = {len(rows) // rng.choice([1, 1, 2, 3]) + 1}"
    return Table(name, columns, statements, options)


def random_world(seed):
    rng = random.Random(f"portable tables {seed}")
    zone = rng.choice(["UTC", *ZONE_RULES])
    days = (*rng.choice(BOUNDARIES), *rng.sample(DAYS, 5), *(rng.sample(OLD_DAYS, 2) if zone == "UTC" else ()))
    times = [f"{day} 00:00:00" for day in days[:3]] + [f"{rng.choice(days)} {rng.choice(TIMES)}" for _ in range(10)]
    values = {type: type.edges for type in COLUMNS.values()}
    values |= {DATE: (*days, *INFINITE), TIMESTAMP: (*times, *INFINITE)}
    values[INSTANT] = (*(time + rng.choice(["+00", "-05", "+05:45", "+11"]) for time in times), *INFINITE)

    def table(name, rows):
        cells = [random_cells(rng, values[type], rows) for type in COLUMNS.values()]
        return table_of(rng, f"p{seed}_{name}", COLUMNS, cells)

    small = [table(f"t{rows}", rows) for rows in SMALL_SIZES]
    limits = [[quote(casts.near_a_limit(rng, type)) for _ in range(MEDIUM_ROWS)] for type in casts.COLUMNS.values()]
    limits = table_of(rng, f"p{seed}_limits", casts.COLUMNS, limits)
    return World(zone, values, small, table("medium", MEDIUM_ROWS), table("large", LARGE_ROWS), limits)
