"""Distinct counts and quantiles of many groups travel between workers as sets and lists, and not as rows."""

from collections import Counter

import duckdb
import pytest

from tests.support.cluster import Cluster

ROWS = 1_500_000
TABLES = [
    # Some items are not listed, some are listed twice, and some share their title.
    """CREATE TABLE items AS SELECT (n % 14900)::INT AS item, nullif('title ' || n % 14000, 'title 7') AS title,
        'brand ' || n % 3000 AS brand, (n % 500)::INT AS shelf FROM range(15000) r(n)""",
    "CREATE TABLE shelves AS SELECT n::INT AS shelf, 'shelf ' || n AS label FROM range(500) r(n)",
    "CREATE TABLE sold (item INT, shop INT, day DATE, basket BIGINT, sparse BIGINT, card UUID, note TEXT, cents INT)",
]
# A third of the rows are of one item.
LOAD = f"""INSERT INTO sold SELECT CASE WHEN n % 3 = 0 THEN 9 ELSE nullif(n * 7 % 15013, 5) END,
    nullif(n // 11 % 120, 3), DATE '2026-01-01' + (n // 3000)::INT, n // 4 - 1000, n * 31 % 5003 * 7001,
    md5((n % 9001)::TEXT)::UUID, nullif('a note that is long, ' || n % 701, 'a note that is long, 4'), n * 13 % 1009
    FROM range({ROWS}) r(n)"""
MEASURES = [
    "count(DISTINCT shop), sum(cents)",
    "count(DISTINCT if(cents > 900, shop, NULL)), count(DISTINCT day) FILTER (cents < 5), count(DISTINCT basket)",
    "count(DISTINCT sparse), min(note)",
    "count(DISTINCT card), count(DISTINCT note), count(*)",
    "median(cents), quantile_disc(basket, 0.9), count(DISTINCT shop)",
]
SOURCES = [
    "SELECT item, {} FROM sold GROUP BY 1",
    "SELECT title, {} FROM sold LEFT JOIN items USING (item) GROUP BY 1",
    "SELECT brand, shop % 5 AS kind, {} FROM sold JOIN items USING (item) GROUP BY 1, 2",
]


@pytest.fixture(scope="module")
def cluster():
    with Cluster(workers=4, worker_threads=2, dialect="duckdb") as cluster:
        for statement in [*TABLES, "ALTER TABLE sold SET (file_rows = 150000, auto_compact = false)", LOAD]:
            cluster.sql(statement)
        yield cluster


@pytest.fixture(scope="module")
def peer():
    with duckdb.connect(config={"threads": 2}) as peer:
        for statement in [*TABLES, LOAD]:
            peer.execute(statement)
        yield peer


def plan_of(connection, query):
    return "\n".join(line for (line,) in connection.execute("EXPLAIN " + query))


@pytest.mark.parametrize("measures", MEASURES)
@pytest.mark.parametrize("source", SOURCES)
def test_sets_and_lists_of_many_groups_give_the_same_answers_as_rows(cluster, peer, source, measures):
    query = source.format(measures)
    expected = Counter(peer.execute(query).fetchall())
    for fused in "on", "off":
        with cluster.connect(options=f"-c result_reuse=off -c derived_files=off -c fused_kernels={fused}") as db:
            plan = plan_of(db, query)
            assert "count_union" in plan, plan
            assert Counter(db.execute(query).fetchall()) == expected


def test_a_small_domain_takes_a_few_bytes_for_each_group_however_many_rows_it_has(cluster):
    query = "SELECT item, count(DISTINCT shop) FROM sold GROUP BY 1"
    with cluster.connect(options="-c result_reuse=off -c derived_files=off") as db:
        db.execute(query)
    [(moved,)] = cluster.sql("SELECT shuffled_bytes + output_bytes FROM sys.queries WHERE sql = %s", [query])
    assert moved < 2 * ROWS


def test_groups_that_have_few_rows_on_each_worker_travel_as_rows(cluster, peer):
    query = "SELECT item, shop % 10, count(DISTINCT basket), sum(cents) FROM sold GROUP BY 1, 2"
    with cluster.connect(options="-c result_reuse=off -c derived_files=off") as db:
        assert "count(DISTINCT" in plan_of(db, query)
        assert Counter(db.execute(query).fetchall()) == Counter(peer.execute(query).fetchall())


DAYS = "(SELECT DATE '2025-12-20' + n::INT AS last FROM range(0, 520, 9) r(n)) AS days"
WEEK = "day <= last AND day > last - 7"
GROUPED_FIRST = [
    f"SELECT last, count(DISTINCT card), count(DISTINCT basket), count(*) FROM {DAYS} JOIN sold ON {WEEK} GROUP BY 1",
    f"SELECT last, shop > 9, count(DISTINCT note), max(note) FROM sold JOIN {DAYS} ON {WEEK} GROUP BY 1, 2",
    f"SELECT last, sum(cents), avg(cents), min(note), count(shop) FROM {DAYS} JOIN sold ON day <= last GROUP BY 1",
    f"SELECT month(last), day, count(DISTINCT shop) FILTER (cents < 9) FROM {DAYS} JOIN sold ON {WEEK} GROUP BY 1, 2",
    f"SELECT count(DISTINCT basket), sum(cents) FROM {DAYS} JOIN sold ON {WEEK}",
    f"SELECT count(*), sum(cents) FROM {DAYS} JOIN sold ON day < last - 9000",
    f"SELECT last FROM {DAYS} JOIN sold ON {WEEK} GROUP BY 1",
    "SELECT shelf, count(DISTINCT item) FROM shelves JOIN sold ON shop <> shelf WHERE shelf < 4 GROUP BY 1",
]
JOINED_FIRST = [
    f"SELECT last, sum(day - last), count(DISTINCT card) FROM {DAYS} JOIN sold ON {WEEK} GROUP BY 1",
    f"SELECT last - day, count(DISTINCT shop) FROM {DAYS} JOIN sold ON {WEEK} GROUP BY 1",
    f"SELECT last, count(*), count(DISTINCT shop) FROM {DAYS} LEFT JOIN sold ON {WEEK} GROUP BY 1",
    # Only rows without a partner are too large for the cast.
    f"SELECT last, sum((day - DATE '2026-01-01')::TINYINT) FROM {DAYS} JOIN sold ON day < last - 400 GROUP BY 1",
]


@pytest.mark.parametrize("query", GROUPED_FIRST + JOINED_FIRST)
def test_rows_are_grouped_before_a_join_on_ranges_where_that_is_exact(cluster, peer, query):
    expected = Counter(peer.execute(query).fetchall())
    for fused in "on", "off":
        with cluster.connect(options=f"-c result_reuse=off -c derived_files=off -c fused_kernels={fused}") as db:
            assert Counter(db.execute(query).fetchall()) == expected
            [scan] = [part for part in plan_of(db, query).split("\nFragment") if "Table: sold" in part]
            assert query in JOINED_FIRST or ("AGGREGATE" in scan and "JOIN" not in scan), scan
