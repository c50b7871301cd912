"""Holds random window functions against a model that lists every frame's rows. MODEL_SEEDS asks for a longer run."""

import os
import random
import statistics
from bisect import bisect_left, bisect_right
from collections import Counter, namedtuple
from dataclasses import dataclass
from functools import cache
from itertools import accumulate, pairwise

import pytest

Row = namedtuple("Row", "id g k o v")
SIZES = [1, 2, 9, 40, 150, 150, 2600]
SEEDS = range(int(os.environ.get("MODEL_SEEDS", len(SIZES))))
PREFIX = "longer than what is inlined "
KEYS = {
    "k": lambda row: (row.k is None, row.k or 0),
    "k DESC": lambda row: (row.k is None, -(row.k or 0)),
    "k NULLS FIRST": lambda row: (row.k is not None, row.k or 0),
    "o": lambda row: (row.o is None, row.o or 0),
    "id": lambda row: row.id,
    "id DESC": lambda row: -row.id,
}
PEER_ORDERS = [(), ("k",), ("k DESC",), ("k NULLS FIRST",)]
TOTAL_ORDERS = [("id",), ("k", "id"), ("k DESC", "id DESC")]
OWN_ORDERS = [*TOTAL_ORDERS, ("o", "id"), ("k",), ("o",)]


def first_mode(values):
    return Counter(values).most_common(1)[0][0]


ANY_ORDER = {
    "sum({})": sum,
    "min({})": min,
    "median({})": statistics.median,
    "quantile_disc({}, 0.5)": statistics.median_low,
    "mad({})": lambda values: statistics.median(abs(v - statistics.median(values)) for v in values),
}
IN_ORDER = {
    "mode(v": first_mode,
    f"mode('{PREFIX}' || v": lambda values: PREFIX + str(first_mode(values)),
    "string_agg(v, ' '": lambda values: " ".join(map(str, values)),
    "any_value(v": lambda values: values[0],
}


@cache
def sort_key(order):
    return lambda row: [KEYS[name](row) for name in order]


@dataclass
class Window:
    partitioned: bool
    order: tuple
    unit: str
    start: int | None  # Negative for PRECEDING, None for UNBOUNDED.
    end: int | None
    exclude: str

    def sql(self, rng):
        def bound(offset, side):
            if offset is None:
                return f"UNBOUNDED {side}"
            return f"{abs(offset)} {'PRECEDING' if offset < 0 else 'FOLLOWING'}" if offset else "CURRENT ROW"

        start, end = bound(self.start, "PRECEDING"), bound(self.end, "FOLLOWING")
        if len(self.order) == 1 and self.start == 0 and self.end and rng.random() < 0.5:
            start = "0 FOLLOWING"
        if len(self.order) == 1 and self.end == 0 and self.start and rng.random() < 0.5:
            end = "0 PRECEDING"
        clauses = ["PARTITION BY g" * self.partitioned, order_by(self.order), f"{self.unit} BETWEEN {start} AND {end}"]
        return f"OVER ({' '.join(clauses)} EXCLUDE {self.exclude})"

    def partitions(self, rows):
        for g in {row.g for row in rows} if self.partitioned else [None]:
            yield sorted((row for row in rows if not self.partitioned or row.g == g), key=sort_key(self.order))

    def frames(self, rows, sample):
        """Each sampled row of a sorted partition, its group's number, and its frame."""
        groups = [0]
        for before, row in pairwise(rows):
            groups.append(groups[-1] + (sort_key(self.order)(before) != sort_key(self.order)(row)))
        places = range(len(rows)) if self.unit == "ROWS" else groups
        if self.unit == "RANGE" and len(self.order) == 1 and self.order != ("id",):
            places = [late * 10**9 + k for late, k in map(KEYS[self.order[0]], rows)]
        for i, place in enumerate(places):
            if rows[i].id not in sample:
                continue
            low = -(10**10) if self.start is None else self.start
            high = 10**10 if self.end is None else self.end
            if self.unit == "RANGE" and self.order != ("id",) and rows[i].k is None:  # Its frame is its peers.
                low, high = (low if self.start is None else 0), (high if self.end is None else 0)
            inside = range(bisect_left(places, place + low), bisect_right(places, place + high))
            if self.exclude == "CURRENT ROW":
                inside = [j for j in inside if j != i]
            elif self.exclude != "NO OTHERS":
                inside = [j for j in inside if groups[j] != groups[i] or (j == i and self.exclude == "TIES")]
            yield rows[i], groups[i] + 1, [rows[j] for j in inside]


def order_by(order):
    return f" ORDER BY {', '.join(order)}" if order else ""


def random_window(rng, total, excludes, narrow):
    order = rng.choice(TOTAL_ORDERS if total else PEER_ORDERS + TOTAL_ORDERS)
    units = ["ROWS"] * 2 * (order in TOTAL_ORDERS) + ["GROUPS"] * bool(order) + ["RANGE"]
    unit = rng.choice(units)
    has_offsets = unit != "RANGE" or (len(order) == 1 and order != ("id",))
    offsets = [None] * (1 if narrow else 3) + [0, 0] + [-40, -3, -1, 1, 2, 35] * has_offsets
    start, end = rng.choice(offsets), rng.choice(offsets)
    if start is not None and end is not None and (start > 0 >= end or start == 0 > end):
        start, end = end, start  # Only some reversed frames can be written.
    exclude = rng.choice(["NO OTHERS"] * 3 + ["CURRENT ROW", "GROUP", "TIES"] * excludes)
    return Window(rng.random() < 0.5, order, unit, start, end, exclude)


# Each of these draws a call. It gives the SQL, whether the window's order must be total, whether EXCLUDE is allowed,
# and the model, which takes a row, its partition, its group's number, its frame and the window's order.
def aggregate(rng):
    distinct, filtered = rng.random() < 0.3, rng.random() < 0.3
    if rng.random() < 0.5:
        name, function = rng.choice([*ANY_ORDER.items(), ("count({})", len)])
        own, sql, total = (), name.format("DISTINCT " * distinct + "v"), False
    else:
        name, function = rng.choice(list(IN_ORDER.items()))
        own, distinct = rng.choice([(), *TOTAL_ORDERS, ("o", "id")]), False
        sql, total = f"{name}{order_by(own)})", not own

    def model(_row, _rows, _group, frame, _order):
        values = [r.v for r in sorted(frame, key=sort_key(own)) if r.v is not None and not (filtered and r.id % 3 == 0)]
        return function(set(values) if distinct else values) if values or function is len else None

    return sql + " FILTER (id % 3 > 0)" * filtered, total, True, model


def value(rng):
    own, skips = rng.choice([(), *OWN_ORDERS]), rng.random() < 0.5
    name, n = rng.choice([("first_value(v", 0), ("last_value(v", -1), ("nth_value(v, 2", 1), ("nth_value(v, 5", 4)])

    def model(_row, _rows, _group, frame, _order):
        values = [r.v for r in sorted(frame, key=sort_key(own)) if r.v is not None or not skips]
        return values[n] if -len(values) <= n < len(values) else None

    return f"{name}{order_by(own)}{' IGNORE NULLS' * skips})", own not in TOTAL_ORDERS, True, model


def neighbour(rng):
    own, skips = rng.choice([(), *OWN_ORDERS]), rng.random() < 0.5
    name, offset = rng.choice(["lead", "lag"]), rng.choice([1, 1, 2, 0, -1, 7])
    steps = offset if name == "lead" else -offset

    def model(row, rows, _group, frame, order):
        key = sort_key(own + order)
        others = [r for r in (sorted(frame, key=key) if own else rows) if r.v is not None or not skips]
        at = bisect_right(others, key(row), key=key) - 1 if steps > 0 else bisect_left(others, key(row), key=key)
        return row.v if not steps else others[at + steps].v if 0 <= at + steps < len(others) else -1

    return f"{name}(v, {offset}, -1{order_by(own)}{' IGNORE NULLS' * skips})", True, not own, model


def ranking(rng):
    name = rng.choice(["rank", "dense_rank", "percent_rank", "cume_dist", "row_number", "ntile"])
    own = () if name == "dense_rank" else rng.choice([(), *OWN_ORDERS])
    numbers = name in ("row_number", "ntile")

    def model(row, rows, group, frame, order):
        key = sort_key(own + order if numbers else own or order)
        rows = sorted(frame, key=key) if own else rows
        before, count = bisect_left(rows, key(row), key=key), len(rows)
        if name == "ntile":
            ends = list(accumulate(count // 3 + (tile < count % 3) for tile in range(3)))
            return bisect_right(ends, min(before, count - 1)) + 1 if count else None
        return {
            "dense_rank": group,
            "percent_rank": before / (count - 1) if count > 1 else 0,
            "cume_dist": bisect_right(rows, key(row), key=key) / count if count else 0,
        }.get(name, before + 1)

    return f"{name}({'3' * (name == 'ntile')}{order_by(own)})", numbers, not own, model


def random_rows(rng, count):
    def number(limit, nulls):
        return None if rng.random() < nulls else rng.randrange(limit)

    nulls = rng.choice([0, 0.3, 0.3, 0.95])
    return [
        Row(i, number(3, 0.1), number(2 + count // 3, 0.05), number(5, 0.2), number(6, nulls)) for i in range(count)
    ]


def agrees(found, wanted):
    return found == wanted or (isinstance(wanted, int | float) and found == pytest.approx(wanted))


@pytest.mark.parametrize("seed", SEEDS)
def test_windows(cluster, seed):
    rng = random.Random(seed)
    rows = random_rows(rng, SIZES[seed % len(SIZES)])
    large = len(rows) > 1000
    sample = set(rng.sample(range(len(rows)), min(len(rows), 40)))
    with cluster.connect(options="-c dialect=duckdb") as db:
        db.execute(f"CREATE TABLE t{seed} (id INT, g INT, k INT, o INT, v INT) WITH (file_rows = {1 + len(rows) // 3})")
        db.execute(f"INSERT INTO t{seed} VALUES {', '.join(str(tuple(row)) for row in rows).replace('None', 'NULL')}")
        for _ in range(3 if large else 25):
            db.execute(f"SET force_exchange = {rng.choice(['off', 'shuffle', 'broadcast'])}")
            calls = []
            for _ in range(4):
                sql, total, excludes, model = rng.choice([aggregate, value, neighbour, ranking])(rng)
                window = random_window(rng, total, excludes, large)
                calls.append((f"{sql} {window.sql(rng)}", window, model))
            query = f"SELECT {', '.join(call[0] for call in calls)} FROM t{seed} ORDER BY id"
            found = db.execute(query.encode()).fetchall()
            for column, (sql, window, model) in enumerate(calls):
                for partition in window.partitions(rows):
                    for row, group, frame in window.frames(partition, sample):
                        wanted = model(row, partition, group, frame, window.order)
                        assert agrees(found[row.id][column], wanted), f"{sql} of {row}: {wanted} is right\n{query}"


@pytest.mark.parametrize("seed", SEEDS)
def test_streaming(cluster, seed):
    """Without an order, the rows come as their source gives them: here in batches of uneven sizes."""
    rng = random.Random(seed)
    cuts = sorted(rng.sample(range(12000), rng.choice([0, 0, 2])))
    every, gap = rng.choice([1, 2, 10, 25]), rng.randrange(12000)
    ranges = zip([0, *cuts], [*cuts, 12000], strict=True)
    source = " UNION ALL ".join(f"FROM range({low}, {high}) r(i)" for low, high in ranges)
    numbers = [i for i in range(12000) if i % every == 0 and not gap <= i < gap + 1800]
    texts = [PREFIX + str(i) if i % 7 else None for i in numbers]
    offsets = [rng.choice([0, 1, 3, 100, 500, 1500, 2047]) * sign for sign in (1, 1, -1, -1)]
    found = cluster.sql(
        f"""SELECT sum(i) OVER (ROWS UNBOUNDED PRECEDING), count(DISTINCT i // 9) OVER (ROWS UNBOUNDED PRECEDING),
        {", ".join(f"lead([CASE WHEN i % 7 > 0 THEN '{PREFIX}' || i END], {n}, ['none']) OVER ()" for n in offsets)}
        FROM ({source}) WHERE i % {every} = 0 AND i NOT BETWEEN {gap} AND {gap + 1799} ORDER BY i"""
    )
    sums, ninths, *leads = map(list, zip(*found, strict=True))
    assert sums == list(accumulate(numbers))
    assert ninths == list(accumulate(int(a // 9 != b // 9) for a, b in pairwise([-9, *numbers])))
    for offset, lead in zip(offsets, leads, strict=True):
        assert lead == [[texts[i + offset] if 0 <= i + offset < len(texts) else "none"] for i in range(len(texts))]
