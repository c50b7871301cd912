"""The coordinator's own operators for a few rows give what plain DuckDB does."""

import random

import duckdb
import pytest

from tests.support.metrics import count

CLUSTER_OPTIONS = {"dialect": "duckdb"}
QUERIES = 150
FILL = """
    CREATE TABLE t AS
    SELECT nullif(i % 7, 3)::INT AS few, (i % 3001)::INT AS many, 'a name of some length ' || i % 11 AS name,
           nullif(DATE '2026-01-01' + (i % 40)::INT, '2026-01-05') AS day, (i % 3 - 1) * 0e0 AS zero, i % 2 = 0 AS flag,
           nullif(i % 1000 / 100, 0)::DECIMAL(9, 2) AS amount, if(i % 7 = 1, NULL, i % 5) AS units
    FROM range(30000) r(i)"""
KEYS = ["few", "few", "many", "name", "day", "zero", "flag"]
FILTERS = ["true", "true", "many < 30", "many = 7", "many % 5000 = 4999"]
MEASURES = "sum(amount) AS s, max(units) AS u, count(*) AS n"
BOUNDS = ["UNBOUNDED PRECEDING", "6 PRECEDING", "1 PRECEDING", "CURRENT ROW", "2 FOLLOWING", "3 FOLLOWING"]


def grouped(rng, first, second):
    return f"(SELECT {first} AS a, {second} AS b, {MEASURES} FROM t WHERE {rng.choice(FILTERS)} GROUP BY 1, 2)"


def window_call(rng):
    partition = rng.choice(["", "PARTITION BY a", "PARTITION BY a, u"])
    total, tied = "ORDER BY s DESC, a, b NULLS FIRST", rng.choice(["ORDER BY u", "ORDER BY b DESC NULLS FIRST", ""])
    aggregate = rng.choice(["sum(s)", "sum(n)", "count(u)", "count(*)", "min(u)", "max(s + n)", "avg(u)"])
    start, end = sorted(rng.sample(range(len(BOUNDS)), 2))
    return rng.choice(
        [
            f"row_number() OVER ({partition} {total})",
            f"{rng.choice(['rank', 'dense_rank'])}() OVER ({partition} {tied})",
            f"{aggregate} OVER ({partition} {tied})",
            f"{aggregate} OVER ({partition} {total} ROWS BETWEEN {BOUNDS[start]} AND {BOUNDS[end]})",
            f"{aggregate} OVER ({partition} {tied} ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
        ]
    )


def windows(rng, a, b):
    return f"SELECT *, {window_call(rng)}, {window_call(rng)} FROM {grouped(rng, a, b)}"


def grouping_sets(rng, a, b):
    sets = rng.choice([f"ROLLUP ({a}, {b})", f"CUBE ({a}, {b})", f"GROUPING SETS (({a}), ({b}), ({a}), ())"])
    measures = f"{MEASURES}, count(DISTINCT units), min(name)"
    return f"SELECT {a}, {b}, grouping({b}, {a}), {measures} FROM t WHERE {rng.choice(FILTERS)} GROUP BY {sets}"


def joins(rng, a, b):
    kind = rng.choice(["INNER", "LEFT", "RIGHT", "FULL"])
    sides = [grouped(rng, a, b), f"(SELECT {a} AS a, {MEASURES} FROM t WHERE {rng.choice(FILTERS)} GROUP BY 1)"]
    rng.shuffle(sides)
    return f"SELECT x.a, y.s, x.n FROM {sides[0]} x {kind} JOIN {sides[1]} y ON x.a = y.a"


def second_groupings(rng, a, b):
    measures = rng.choice(["count(*), max(b), sum(s)", "count(DISTINCT a), sum(DISTINCT n), min(b)"])
    step = rng.choice(["SELECT DISTINCT a, u FROM {}", f"SELECT u, {measures} FROM {{}} GROUP BY 1"])
    return step.format(grouped(rng, a, b))


@pytest.fixture(scope="module")
def both(cluster):
    with cluster.connect(options="-c result_reuse=off") as varve, duckdb.connect() as plain:
        for db in (varve, plain):
            db.execute(FILL)
        yield varve, plain


def rounded(rows):
    return [[round(value, 9) if isinstance(value, float) else value for value in row] for row in rows]


@pytest.mark.parametrize("make", [windows, grouping_sets, joins, second_groupings])
def test_a_short_run_gives_duckdb_s_rows(cluster, both, make):
    rng = random.Random(1)
    before = count(cluster, "short_runs")
    for _ in range(QUERIES):
        first = rng.choice(KEYS)
        query = make(rng, first, rng.choice([key for key in KEYS if key != first])) + " ORDER BY ALL"
        query += rng.choice(["", "", " LIMIT 5 OFFSET 2", " LIMIT 1000001", " LIMIT 9000 OFFSET 2100"])
        own, expected = (rounded(db.execute(query).fetchall()) for db in both)
        assert own == expected, query
    assert count(cluster, "short_runs") - before > QUERIES / 2
