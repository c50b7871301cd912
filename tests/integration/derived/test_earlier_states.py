"""An earlier state of a summary stays while it serves a retained version, and its files are collected afterwards."""

import contextlib

import pytest

from tests.support.intercepted_lake import InterceptedLake
from tests.support.summaries import checked
from tools.local_cluster import wait_until

QUERY = "SELECT region, sum(amount) FROM sales JOIN shops USING (shop) GROUP BY 1"
SET_UP = """CREATE TABLE sales AS SELECT n % 20 AS shop, n AS amount FROM generate_series(1, 50000) g(n);
    CREATE TABLE shops AS SELECT n AS shop, n % 4 AS region FROM generate_series(0, 19) g(n)"""
LIVE = """SELECT object_key FROM sys.files UNION SELECT mask_key FROM sys.files WHERE mask_key IS NOT NULL
    UNION SELECT unnest(object_keys) FROM sys.derived"""
CHANGES = {
    "load": "INSERT INTO sales VALUES (3, 5)",
    "update": "UPDATE sales SET amount = 0 WHERE amount = 7",
    "move": "UPDATE shops SET region = 0 WHERE shop = 3",
    "swap": """BEGIN; ALTER TABLE shops RENAME TO old_shops;
        CREATE TABLE shops AS SELECT shop, shop % 3 AS region FROM old_shops; COMMIT""",
    "rebuild": "CREATE OR REPLACE TABLE shops AS SELECT shop, shop % 3 AS region FROM shops",
    "undrop": "BEGIN; DROP TABLE shops; COMMIT; UNDROP TABLE shops",
}


def await_upkeep(db):
    """The round that builds a second summary of the table also drops the states that it takes for useless."""
    db.execute("CREATE SUMMARY witness AS SELECT max(amount) FROM sales GROUP BY amount > 0")
    wait_until(lambda: db.execute("FROM sys.derived WHERE name = 'witness' AND serves_now").fetchall(), "upkeep")
    db.execute("DROP SUMMARY witness")


@pytest.mark.parametrize("change", CHANGES)
def test_an_earlier_state_goes_once_no_retained_version_needs_it(make_cluster, change):
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        options = {"store": "s3://lake/database", "workers": 1, "gc_interval": "1s", "lease_timeout": "5s"}
        db = make_cluster(**lake.cluster_options() | options).connect()
        db.execute(SET_UP)
        db.execute(f"CREATE SUMMARY by_region AS {QUERY}")
        db.execute("OPTIMIZE sales")
        (before,) = db.execute("SHOW varve.version").fetchone()
        db.execute(CHANGES[change])
        db.execute("OPTIMIZE sales")

        def stored():
            return {key.removeprefix("database/") for key in lake.bucket.list("database/data/")}

        def live():
            return {key for (key,) in db.execute(LIVE)}

        await_upkeep(db)
        db.execute(f"SET as_of = '{before}'")
        assert checked(db, QUERY) == {"by_region"}
        db.execute("RESET as_of")

        for (table,) in db.execute("SELECT table_name FROM sys.tables").fetchall():
            db.execute(f"ALTER TABLE {table} SET (retention = '1s')")
        if change in ("rebuild", "undrop"):  # The replaced table keeps the retention that it had.
            db.execute("VACUUM shops RETAIN 0 HOURS")
        wait_until(lambda: stored() == live(), "the store to hold only live files", 30)
        assert checked(db, QUERY) == {"by_region"}


@pytest.mark.parametrize("obstacle", ["a failing measure", "a repeated key"])
def test_a_table_that_can_get_no_state_keeps_none_of_another(make_cluster, obstacle):
    query = "SELECT region, sum(amount * amount) FROM {} JOIN shops USING (shop) GROUP BY 1"
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        options = {"store": "s3://lake/database", "workers": 1, "gc_interval": "1s", "lease_timeout": "5s"}
        db = make_cluster(**lake.cluster_options() | options).connect()
        db.execute(SET_UP)
        db.execute("CREATE TABLE spoiled AS SELECT shop, amount + 100000 AS amount FROM sales")
        db.execute(f"DELETE FROM sales WHERE amount > 40000; CREATE SUMMARY of_sales AS {query.format('sales')}")
        db.execute("OPTIMIZE sales")
        keys = {f"database/{key}" for (key,) in db.execute("SELECT unnest(object_keys) FROM sys.derived")}
        assert keys
        if obstacle == "a repeated key":
            db.execute("INSERT INTO shops VALUES (1, 1)")
        db.execute(f"CREATE SUMMARY of_spoiled AS {query.format('spoiled')}")
        db.execute("OPTIMIZE spoiled")
        db.execute("DROP SUMMARY of_sales")
        wait_until(lambda: keys.isdisjoint(lake.bucket.list("database/data/")), "collection", 30)
