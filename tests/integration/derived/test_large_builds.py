"""Builds of summaries on a table that is too large for one query."""

from tests.support.metrics import count
from tests.support.summaries import checked

ROWS = 9_000_000
DAY = "DATE '2026-01-01' + {}::int"
KEYS = {"by_shop": "day, shop", "by_till": "day, shop, till", "by_flag": "day, is_voided", "by_aisle": "day, aisle"}


def test_a_single_value_that_spans_a_key_is_found_among_millions(make_cluster):
    """A basket has one day, shop and till, and many aisles. A line in a hundred is voided. But one basket is in two
    shops, another on two days, and a third has a line without a till. A sample would find none of those."""
    cluster = make_cluster(workers=3, dialect="duckdb")
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE sales WITH (file_rows = 1000000) AS
            SELECT n // 3 AS basket, {DAY.format("(n // 90000)")} + (n = 4000000)::int AS day,
              (basket % 7 + (n = 100)::int)::int AS shop, if(n = {ROWS - 1}, NULL, 'till ' || basket % 2) AS till,
              n % 100 = 0 AS is_voided, (n % 5)::int AS aisle FROM range({ROWS}) r(n)""")
        for name, keys in KEYS.items():
            db.execute(f"CREATE SUMMARY {name} AS SELECT count(DISTINCT basket) FROM sales GROUP BY {keys}")
        db.execute("OPTIMIZE sales")
        assert count(cluster, "summary_builds") >= len(KEYS)
        baskets = "SELECT {0} count(DISTINCT basket) FROM sales WHERE {1} GROUP BY ALL ORDER BY ALL"
        tills = "till IS NULL OR shop < 9"
        for groups, condition in [("", "true"), ("day,", "true"), ("shop,", "true"), ("day,", tills)]:
            assert checked(db, baskets.format(groups, condition)), (groups, condition)
        assert checked(db, baskets.format("day, is_voided,", "true")) == {"by_flag"}
        assert checked(db, baskets.format("day, aisle,", "true")) == {"by_aisle"}
        for condition in ["is_voided OR NOT is_voided", "aisle < 3"]:
            checked(db, baskets.format("day,", condition))


def test_pieces_with_few_cells_are_joined_and_have_each_row_once(make_cluster):
    cluster = make_cluster(workers=2, dialect="duckdb")
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE clicks WITH (file_rows = 2000000) AS
            SELECT if(n % 9999999 = 5, NULL, {DAY.format("(n // 300000)")}) AS day FROM range(40000000) r(n);
            CREATE SUMMARY daily AS SELECT count(*) FROM clicks GROUP BY day""")
        db.execute("OPTIMIZE clicks")
        assert checked(db, "SELECT day, count(*) FROM clicks GROUP BY day") == {"daily"}
        assert db.execute("SELECT file_count FROM sys.derived").fetchall() == [(2,)]


def test_the_workers_group_the_facts_however_large_a_looked_up_table_is(make_cluster):
    """They can write cells only if they have computed them. The items are too many to travel inside a plan."""
    cluster = make_cluster(workers=3, dialect="duckdb")
    query = "SELECT day, aisle, sum(amount) FROM sales LEFT JOIN items USING (item) GROUP BY ALL"
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE items AS SELECT n AS item, 'aisle ' || n % 3000 AS aisle FROM range(800000) r(n);
            CREATE TABLE sales AS SELECT {DAY.format("(n // 45000)")} AS day, (hash(n) % 810000)::bigint AS item,
              n % 9 AS amount FROM range(4500000) r(n);
            CREATE SUMMARY by_aisle AS {query}""")
        db.execute("OPTIMIZE sales")
        assert count(cluster, "summary_files_of_workers") > 0
        assert checked(db, f"SELECT count(*), sum(hash(c)) FROM ({query}) c") == {"by_aisle"}
