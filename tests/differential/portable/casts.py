"""Casts, rounding and arithmetic at the limits of the numeric types. PostgreSQL computes them with exact numbers."""

import decimal
import struct
from dataclasses import dataclass
from decimal import Decimal

from tests.differential.column_types import quote
from tests.differential.portable.dialects import either, filtered, portable

EXACT = decimal.Context(prec=100)

POSTGRES_FUNCTIONS = """
CREATE FUNCTION pg_temp.fit(x numeric, scale int, low numeric, high numeric, must bool) RETURNS numeric AS $$
BEGIN
  IF round(x, scale) BETWEEN low AND high THEN RETURN round(x, scale); END IF;
  IF must THEN RAISE numeric_value_out_of_range; END IF;
  RETURN NULL;
END $$ LANGUAGE plpgsql STRICT;

-- The nearest integer, and the even one of two. A cast to numeric would keep only 15 digits.
CREATE FUNCTION pg_temp.whole(x float8) RETURNS numeric AS $$
  SELECT CASE WHEN NOT abs(x) < 1e60 THEN 'NaN'
              WHEN abs(x) < 2 ^ 62 THEN x::bigint::numeric ELSE pg_temp.whole(x / 256) * 256 END
$$ LANGUAGE sql STRICT;
"""


@dataclass(frozen=True)
class Number:
    name: str
    low: Decimal = Decimal("-1e300")
    high: Decimal = Decimal("1e300")
    scale: int | None = None  # None where it floats.


def integer(name, bits, signed=True):
    low = -(2 ** (bits - 1)) if signed else 0
    return Number(name, Decimal(low), Decimal(low + 2**bits - 1), 0)


def fixed(width, scale):
    top = f"{'9' * width}e-{scale}"
    return Number(f"DECIMAL({width},{scale})", Decimal("-" + top), Decimal(top), scale)


SHARED_INTEGERS = [integer("SMALLINT", 16), integer("INTEGER", 32), integer("BIGINT", 64)]
INTEGERS = [
    *(*SHARED_INTEGERS, integer("TINYINT", 8), integer("HUGEINT", 128)),
    *(integer(f"U{name}", bits, False) for name, bits in (("TINYINT", 8), ("SMALLINT", 16), ("INTEGER", 32))),
    *(integer("UBIGINT", 64, False), integer("UHUGEINT", 128, False)),
]
DECIMALS = [fixed(*digits) for digits in ((3, 0), (4, 1), (4, 4), (9, 2), (10, 0), (18, 3), (19, 0), (38, 0), (38, 10))]
FLOATS = [Number("REAL", Decimal("-3e38"), Decimal("3e38")), Number("DOUBLE PRECISION")]
TEXT = Number("TEXT")
COLUMNS = {f"x{i}": type for i, type in enumerate([*SHARED_INTEGERS, *DECIMALS, *FLOATS, *FLOATS, TEXT, TEXT, TEXT])}
STEPS = ("0", "0", "1", "0.5", "0.4", "0.7", "0.49999", "0.05", "0.005", "0.0005", "0.00005", "7e-9", "5e-11", "1.5")


def near_a_limit(rng, type):
    """The text of a value of this type, close to zero or to the end of some type."""
    if type in FLOATS and rng.random() < 0.05:
        return rng.choice(["NaN", "Infinity", "-Infinity"])
    other = rng.choice([*INTEGERS, *DECIMALS])
    value = EXACT.add(rng.choice([other.low, other.high, Decimal(0)]), Decimal(rng.choice("+-") + rng.choice(STEPS)))
    if not type.low <= value <= type.high:
        return near_a_limit(rng, type) if rng.random() < 0.8 else f"{rng.choice([type.low, type.high]):f}"[:60]
    if type.name == "REAL":
        return repr(struct.unpack("f", struct.pack("f", float(value)))[0])
    if type in FLOATS:
        return repr(float(value))
    if type == TEXT:
        shift = rng.choice([-12, -3, -1, 1, 2, 20])
        return rng.choice([f"{value:f}", f" {value:+f} ", f"{value:e}", f"{EXACT.scaleb(value, -shift):f}e{shift}"])
    return f"{value.quantize(Decimal(f'1e-{type.scale}'), decimal.ROUND_DOWN, EXACT):f}"


def cast(rng, sql, source, must):
    """Gives the new type too. A float goes only to integers, since the digits of its fraction are not agreed on."""
    target = rng.choice(INTEGERS if source in FLOATS else INTEGERS + DECIMALS)
    exact = f"pg_temp.whole({sql})" if source in FLOATS else f"({sql})::numeric"
    fitted = f"pg_temp.fit({exact}, {target.scale}, {target.low:f}, {target.high:f}, {must})"
    return either(f"{'' if must else 'TRY_'}CAST({sql} AS {target.name})", fitted), target


def operand(rng, source):
    """A literal is folded while planning, and a column is computed by vectors."""
    column = rng.choice([name for name, type in COLUMNS.items() if type == source])
    return column if rng.random() < 0.6 else f"CAST({quote(near_a_limit(rng, source))} AS {source.name})"


def failing_query(rng, world):
    source = rng.choice(list(COLUMNS.values()))
    x, y = operand(rng, source), operand(rng, source)
    forms = [cast(rng, x, source, True)[0]]
    if source in SHARED_INTEGERS:
        forms += [
            f"{x} {rng.choice('+-*')} {y}",
            rng.choice([f"-{x}", f"abs({x})", f"{x} {either('//', '/')} (-1)::{source.name}"]),
        ]
    if source in DECIMALS and source.high < 10**18:
        forms.append(
            f"{rng.choice(['round', 'trunc'])}({x}, {rng.randint(-1, 4)})" if source.high < 1 else f"ceil({x})"
        )
    sql = f"SELECT {rng.choice(forms)} FROM {world.limits.name} WHERE id = {rng.randrange(world.limits.rows)}"
    return portable(sql, world, can_fail=True)


def cast_query(rng, world):
    if rng.random() < 0.4:
        return failing_query(rng, world)
    column, source = rng.choice(list(COLUMNS.items()))
    value, type = cast(rng, column, source, False)
    if rng.random() < 0.3:
        value, type = cast(rng, value, type, False)
    select = f"SELECT id, {column if source not in FLOATS else 0}, {value} FROM {world.limits.name}"
    if rng.random() < 0.5:
        return portable(select, world)
    bound = quote(near_a_limit(rng, type))
    bound = either(f"{bound}::{type.name}", f"{bound}::numeric")
    return filtered(select, f"{value} {rng.choice(['=', '<>', '<', '<=', '>', '>='])} {bound}", world)
