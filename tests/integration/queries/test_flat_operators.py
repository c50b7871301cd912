"""Random windows, joins and sorts of a shuffle's partitions: the flat operators against DuckDB's."""

import os
import random

import pytest

CLUSTER_OPTIONS = {"workers": 2, "worker_threads": 2, "worker_memory": "512MB"}
SEED = int(os.environ.get("VARVE_FLAT_SEED", "1"))
QUERIES = 60
ROWS = 6000
COLUMNS = {
    "few": "(h % 3)::TINYINT",
    "many": "(h % 2000)::INTEGER - 1000",
    "skewed": "CASE WHEN h % 4 = 0 THEN 7 ELSE h % 500 END::BIGINT",
    "wide": "[-9223372036854775808, 9223372036854775807, 0, h::BIGINT * 4001][h % 4 + 1]",
    "unsigned": "hash(h % 300)",
    "huge": "(h % 40 - 20)::HUGEINT * 1000000000000000000000000 + h % 3",
    "money": "((h % 900 - 450) / 4)::DECIMAL(12, 2)",
    "double_": "['NaN', 'inf', '-inf', (h % 99 - 49.5)::TEXT, '0'][h % 5 + 1]::DOUBLE",
    "real_": "((h % 64 - 32) / 8)::REAL",
    "text_": "repeat('é', h % 9) || h % 70",
    "day_": "DATE '1969-12-01' + (h % 90)::INTEGER",
    "flag": "h % 2 = 0",
}
EXACT_NUMBERS = ["few", "many", "wide", "huge", "money"]
PEER_FRAMES = ["", "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"]
ROW_BOUNDS = ["UNBOUNDED PRECEDING", "3 PRECEDING", "1 PRECEDING", "CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING"]


@pytest.fixture(scope="module")
def db(cluster):
    values = ", ".join(
        f"""(SELECT CASE WHEN hash(h) % 12 > 0 THEN {value} END
             FROM (SELECT (hash(id, '{name}') % 1000003)::BIGINT AS h)) AS {name}"""
        for name, value in COLUMNS.items()
    )
    cluster.sql(f"CREATE TABLE t AS SELECT id, {values} FROM range({ROWS}) r(id)")
    with cluster.connect(options="-c result_reuse=off -c force_exchange=shuffle") as connection:
        yield connection


def orders(rng):
    keys = rng.sample(sorted(COLUMNS), rng.randint(1, 4))
    return ", ".join(f"{key} {rng.choice(['ASC', 'DESC'])} NULLS {rng.choice(['FIRST', 'LAST'])}" for key in keys)


def window_call(rng, partition):
    value = rng.choice(sorted(COLUMNS))
    number = rng.choice(EXACT_NUMBERS)
    aggregate = rng.choice(["count(*)", f"count({value})", f"sum({number})", f"min({value})", "avg(many)"])
    by_peers = f"PARTITION BY {partition} ORDER BY {orders(rng)}"
    start, end = sorted(rng.sample(range(len(ROW_BOUNDS)), 2))
    by_rows = f"{by_peers}, id ROWS BETWEEN {ROW_BOUNDS[start]} AND {ROW_BOUNDS[end]}"
    return rng.choice(
        [
            f"{rng.choice(['rank', 'dense_rank', 'percent_rank', 'cume_dist'])}() OVER ({by_peers})",
            f"{rng.choice(['row_number()', 'ntile(4)', 'lag(many, 2, -1)'])} OVER ({by_peers}, id)",
            f"{rng.choice(['lag', 'lead'])}({value}{rng.choice(['', ', 0', ', 3'])}) OVER ({by_peers}, id)",
            f"{rng.choice(['first_value', 'last_value'])}({value}) OVER ({by_rows})",
            f"{aggregate} OVER (PARTITION BY {partition})",
            f"{aggregate} OVER ({by_peers} {rng.choice(PEER_FRAMES)})",
            f"{aggregate} OVER ({by_rows})",
        ]
    )


def window(rng):
    partition = ", ".join(rng.sample(sorted(COLUMNS), rng.randint(1, 3)))
    return f"SELECT id, {', '.join(window_call(rng, partition) for _ in range(rng.randint(1, 2)))} FROM t"


def join(rng):
    keys = rng.sample(sorted(COLUMNS), rng.randint(1, 3))
    conditions = [f"a.{key} {rng.choice(['=', 'IS NOT DISTINCT FROM'])} b.{key}" for key in keys]
    if rng.random() < 0.4:
        other = rng.choice(sorted(COLUMNS))
        conditions.append(f"a.{other} {rng.choice(['<', '>=', '<>', 'IS DISTINCT FROM'])} b.{other}")
    a, b = (f"(FROM t WHERE id % {step} = 0)" for step in rng.sample([1, 5, 30], 2))
    kind = rng.choice(["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
    shown = "a.id, a.text_" if kind in ("SEMI", "ANTI") else "a.id, a.text_, b.id, b.text_, b.huge"
    return f"""SELECT count(*), sum(hash({shown})) FROM {a} a {kind} JOIN {b} b ON {" AND ".join(conditions)}"""


def sort(rng):
    return f"SELECT id, text_ FROM t ORDER BY {orders(rng)}, id"


def answer(db, query, fused):
    db.execute(f"SET fused_kernels = {fused}")
    result = db.execute(query.encode()).pgresult
    return [[result.get_value(row, column) or b"" for column in range(result.nfields)] for row in range(result.ntuples)]


@pytest.mark.parametrize(("draw", "arrange"), [(window, sorted), (join, sorted), (sort, list)])
def test_they_agree(db, draw, arrange):
    rng = random.Random(SEED)
    for _ in range(QUERIES):
        query = draw(rng)
        agree = arrange(answer(db, query, "on")) == arrange(answer(db, query, "off"))
        assert agree, query


def test_sorted_ranges_follow_each_other(db):
    rng = random.Random(SEED)
    for _ in range(QUERIES // 3):
        query = sort(rng)
        in_ranges = answer(db, query, "on")
        agree = in_ranges == answer(db, f"{query} LIMIT {ROWS}", "off")
        assert agree, query
