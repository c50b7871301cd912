"""Window functions over every sort of frame.

PostgreSQL has no DISTINCT, IGNORE NULLS or ORDER BY inside a window function. For those it collects each frame into
arrays, and a subquery computes the function from its definition.
"""

import re
from dataclasses import dataclass

from tests.differential.portable.dialects import either
from tests.differential.portable.expressions import TIMES, direction, narrowed, order_by
from tests.differential.portable.tables import BOOLEAN, COLUMNS, DECIMAL, DOUBLE, INTEGER, TEXT
from tests.differential.tables import Column

EXCLUSIONS = ("", "", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES")
MISSES_CURRENT_ROW = re.compile(r"BETWEEN [1-9]\d* FOLLOWING|AND [1-9]\d* PRECEDING")
OFFSETS = {
    INTEGER: ("0", "0", "1", "2", "3", "40"),
    **dict.fromkeys((DECIMAL, DOUBLE), ("0", "0.5", "1", "2.25")),
    **dict.fromkeys(TIMES, tuple(f"INTERVAL '{span}'" for span in ("0 days", "1 day", "5 hours", "1 year"))),
}

ANY = tuple(COLUMNS.values())
ORDERED = tuple(type for type in ANY if type != BOOLEAN)
NUMBERED = "(SELECT x, row_number() OVER (ORDER BY k {way}, u) AS r FROM FRAME) f"
# The types of x that it takes, the call, its type where that is not x's, and its definition.
DEFINITIONS = [
    (ANY, "first_value({x}{order}{ignore})", None, "SELECT x FROM {rows} ORDER BY {place} LIMIT 1"),
    (ANY, "nth_value({x}, {n}{order}{ignore})", None, "SELECT (array_agg(x ORDER BY {place}))[{n}] FROM {rows}"),
    (ANY, "last_value({x}{order}{ignore})", None, "SELECT (array_agg(x ORDER BY {place}))[count(*)] FROM {rows}"),
    (ANY, "rank(ORDER BY {k} {way})", INTEGER, "SELECT rank(my_k) WITHIN GROUP (ORDER BY k {way}) FROM FRAME"),
    (
        ANY,
        "row_number(ORDER BY {k} {way}, {u})",
        INTEGER,
        "SELECT rank(my_k, my_u) WITHIN GROUP (ORDER BY k {way}, u) FROM FRAME",
    ),
    (ANY, "count(DISTINCT {x})", INTEGER, "SELECT count(DISTINCT x) FROM FRAME"),
    ((INTEGER, DECIMAL, DOUBLE), "sum(DISTINCT {x})", None, "SELECT sum(DISTINCT x) FROM FRAME"),
    (
        (INTEGER, TEXT),
        "string_agg({x}::TEXT, ','{order})",
        TEXT,
        "SELECT string_agg(x::TEXT, ',' ORDER BY {place}) FROM FRAME",
    ),
    (
        (INTEGER, TEXT),
        "string_agg(DISTINCT {x}::TEXT, ',' ORDER BY {x}::TEXT {way})",
        TEXT,
        "SELECT string_agg(DISTINCT x::TEXT, ',' ORDER BY x::TEXT {way}) FROM FRAME",
    ),
    (ORDERED, "quantile_disc({x}, 0.5)", None, "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM FRAME"),
    (
        ORDERED,
        "mode({x} ORDER BY {k} {way}, {u})",
        None,
        f"SELECT x FROM {NUMBERED} WHERE x IS NOT NULL GROUP BY x ORDER BY count(*) DESC, min(r) LIMIT 1",
    ),
]


@dataclass(frozen=True)
class Call:
    inner: str  # Items of the SELECT that computes the windows.
    value: Column  # In the SELECT above that.


def random_frame(rng, mode, offsets):
    def bound(rank):
        offset = rng.choice(offsets or [""])
        return ("UNBOUNDED PRECEDING", f"{offset} PRECEDING", "CURRENT ROW", f"{offset} FOLLOWING")[rank]

    ranks = [0, 1, 1, 2, 3, 4] if offsets else [0, 2, 4]
    start = rng.choice(ranks[:-1])
    end = rng.choice([rank for rank in ranks[1:] if rank >= start])
    return f"{mode} BETWEEN {bound(start)} AND {'UNBOUNDED FOLLOWING' if end == 4 else bound(end)}"


def for_positions(window):
    """PostgreSQL's first_value and its kin can land on the current row under EXCLUDE TIES though the frame misses it,
    and then give NULL. For such a frame, EXCLUDE GROUP means the same."""
    if MISSES_CURRENT_ROW.search(window):
        return window.replace("EXCLUDE TIES", either("EXCLUDE TIES", "EXCLUDE GROUP"))
    return window


class Windows:
    """Calls over some columns. Rows that agree in those named by `unique` are alike."""

    def __init__(self, over, unique, new_name):
        self.rng = over.rng
        self.over = over
        self.unique = unique
        self.new_name = new_name
        # Drawing on few keys makes the windows of one query share their sorts, or nearly.
        self.keys = [self.rng.choice(over.columns) for _ in range(3)]

    def some_keys(self, counts):
        return [key.name for key in self.rng.choices(self.keys, k=self.rng.choice(counts))]

    def partition(self):
        keys = self.some_keys([0, 0, 1, 1, 2])
        return f"PARTITION BY {', '.join(keys)} " if keys else ""

    def ordered(self, total):
        return self.partition() + order_by(
            self.rng, self.some_keys([0, 1, 2]) + self.unique if total else self.some_keys([1, 1, 2])
        )

    def framed(self, total=False, exclusions=EXCLUSIONS):
        rng, key = self.rng, self.rng.choice(self.keys)
        mode = rng.choice(["ROWS", "ROWS", "GROUPS", "RANGE", "RANGE by offset", "RANGE by offset"])
        if mode == "RANGE by offset" and not total and key.type in OFFSETS:
            window = f"{self.partition()}{order_by(rng, [key.name])} {random_frame(rng, 'RANGE', OFFSETS[key.type])}"
        elif mode.startswith("RANGE"):
            window = f"{self.ordered(total)} {random_frame(rng, 'RANGE', ())}"
        else:
            window = f"{self.ordered(total or mode == 'ROWS')} {random_frame(rng, mode, OFFSETS[INTEGER])}"
        return window + rng.choice(exclusions)

    def named(self, call):
        name = self.new_name()
        return Call(f"{call.name} AS {name}", Column(name, call.type))

    def aggregate(self):
        call = self.over.aggregate(distinct=False)
        window = self.rng.choice([self.framed(), self.framed(), self.partition(), self.ordered(False)])
        return self.named(narrowed(Column(f"{call.name} OVER ({window})", call.type)))

    def rank(self):
        name = self.rng.choice(["rank()", "dense_rank()", "percent_rank()", "cume_dist()", "row_number()", "ntile(3)"])
        call = f"{name} OVER ({self.ordered(name in ('row_number()', 'ntile(3)'))})"
        return self.named(Column(f"floor({call} * 1024)::INTEGER" if name[0] in "pc" else call, INTEGER))

    def position(self):
        rng, x = self.rng, self.rng.choice(self.over.columns)
        if rng.random() < 0.5:
            more = rng.choice(["", ", 0", ", 2", ", -1", ", 2100", f", 3, {self.over.sql(x.type, 0)}"])
            call = f"{rng.choice(['lag', 'lead'])}({x.name}{more}) OVER ({self.ordered(True)})"
        else:
            call = rng.choice([f"first_value({x.name})", f"last_value({x.name})", f"nth_value({x.name}, 2)"])
            call += f" OVER ({for_positions(self.framed(True))})"
        return self.named(Column(call, x.type))

    def shared(self):
        """One that PostgreSQL has too."""
        return self.rng.choice([self.aggregate, self.aggregate, self.rank, self.position])()

    def defined(self, call, type, window, operands, definition):
        """The definition reads the frame as rows (x, k, u, place), and the current row's operands as my_x and so on."""
        name = self.new_name()
        arrays = [f"array_agg({operand}) OVER ({window}) AS {name}_{i}" for i, operand in enumerate(operands)]
        arrays += [f"{operand} AS {name}_{letter}" for letter, operand in zip("xku", operands, strict=True)]
        frame = f"unnest({name}_0, {name}_1, {name}_2) WITH ORDINALITY frame(x, k, u, place)"
        subquery = "(" + definition.replace("FRAME", frame).replace("my_", f"{name}_") + ")"
        inner = either(f"{call} OVER ({window}) AS {name}", ", ".join(arrays))
        return Call(inner, Column(either(name, subquery), type))

    def extended(self):
        """One that PostgreSQL lacks. It needs a single unique column."""
        rng, (u,) = self.rng, self.unique
        x, k, way = rng.choice(self.over.columns), rng.choice(self.keys).name, direction(rng)
        call, type, definition = rng.choice([each for each in DEFINITIONS if x.type in each[0]])[1:]
        by_key = rng.random() < 0.7 or "{order}" not in call
        ignore = rng.choice(["", " IGNORE NULLS"])
        words = {"x": x.name, "k": k, "u": u, "way": way, "n": rng.randint(1, 3), "ignore": ignore}
        words |= {"order": f" ORDER BY {k} {way}, {u}" * by_key, "place": f"k {way}, u" if by_key else "place"}
        words["rows"] = "FRAME WHERE x IS NOT NULL" if ignore else "FRAME"
        ranks = call.startswith(("rank", "row_number"))
        window = self.framed(total=not by_key, exclusions=[""] if ranks else EXCLUSIONS)
        return self.defined(call.format(**words), type or x.type, window, (x.name, k, u), definition.format(**words))
