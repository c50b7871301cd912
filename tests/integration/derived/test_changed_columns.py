"""A declared summary follows its table's columns when they are renamed or widened."""

import pytest

from tests.support.summaries import checked

QUERY = "SELECT shop, sum(units), min(units), sum(price), max(price), max(weight), count(*) FROM sales GROUP BY 1"


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop; SET search_path = shop")
        connection.execute("""CREATE TABLE sales AS SELECT n % 20 AS shop, n % 7 AS units, n % 5 AS returned,
            (n % 100)::numeric(10, 2) AS price, (n % 4)::real AS weight FROM generate_series(1, 50000) g(n)""")
        connection.execute(f"CREATE SUMMARY by_shop AS {QUERY}")
        connection.execute("OPTIMIZE sales")
        yield connection


@pytest.mark.parametrize(
    ("change", "row"),
    [
        ("units TYPE bigint", "1, 5000000000, 0, 0, 0"),
        ("shop TYPE bigint", "5000000000, 0, 0, 0, 0"),
        ("price TYPE numeric(24, 2)", "1, 0, 0, 100000000000000000000, 0"),
        ("weight TYPE float8", "1, 0, 0, 0, 1e300"),
    ],
)
def test_it_holds_the_values_of_a_widened_column(db, change, row):
    db.execute(f"ALTER TABLE sales ALTER {change}; INSERT INTO sales VALUES ({row})")
    db.execute("OPTIMIZE sales")
    assert checked(db, QUERY) == {"by_shop"}


@pytest.mark.xfail(strict=True, reason="bug 7220")
def test_it_serves_after_a_restore_has_taken_a_widening_back(db):
    (before,) = db.execute("SHOW varve.version").fetchone()
    db.execute("ALTER TABLE sales ALTER units TYPE bigint")
    db.execute(f"RESTORE TABLE sales TO VERSION {before}")
    db.execute("OPTIMIZE sales")
    assert checked(db, QUERY) == {"by_shop"}


def test_a_set_of_a_column_that_becomes_too_wide_turns_into_a_count(db):
    db.execute("CREATE SUMMARY sets AS SELECT sum(returned), distinct_set(units) FROM sales GROUP BY shop")
    db.execute("ALTER TABLE sales ALTER units TYPE numeric(30, 0)")
    db.execute("OPTIMIZE sales")
    assert checked(db, "SELECT shop, sum(returned), count(DISTINCT units) FROM sales GROUP BY 1") == {"sets"}
    assert checked(db, "SELECT count(DISTINCT units) FROM sales") == set()


def test_an_administrator_under_a_policy_may_widen_its_column(cluster, db):
    db.execute("""CREATE USER bea PASSWORD 'secret'; GRANT ADMIN ON sales TO bea;
        ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON sales TO bea USING (shop = 1)""")
    with cluster.connect(user="bea", password="secret") as bea:
        bea.execute("ALTER TABLE shop.sales ALTER units TYPE bigint")
    db.execute("OPTIMIZE sales")
    assert checked(db, QUERY) == {"by_shop"}


def test_it_keeps_its_columns_when_they_swap_names(db):
    for old, new in [("units", "spare"), ("returned", "units"), ("spare", "returned")]:
        db.execute(f"ALTER TABLE sales RENAME {old} TO {new}")
    assert checked(db, QUERY) == set()
    assert checked(db, QUERY.replace("units", "returned")) == {"by_shop"}
