"""A step must not take one value, column or table for another."""

import pytest

from tests.support.summaries import checked, explain
from tools.local_cluster import wait_until

BY_PLACE = "SELECT place, count(*), sum(units) FROM sales LEFT JOIN items USING (item) GROUP BY 1"
# The two of each pair have the same hash in DuckDB, or the same integer.
ALIKE = {
    "text": ("'SKU-0002-0000006'", "'SKU-0005-0000009'"),
    "uuid": ("'00000000-0000-0001-8000-000000000002'", "'00000000-0000-0002-8000-000000000001'"),
    "date": ("'infinity'", "'-infinity'"),
    "bigint": ("-9223372036854775808", "NULL"),
}
# Further keys, without which the planner would doubt that the looked-up table's are unique.
OTHERS = {"text": "n::text", "uuid": "md5(n::text)::uuid", "date": "DATE '2026-01-01' + n", "bigint": "n"}


@pytest.fixture
def db(cluster):
    with cluster.connect(options="-c result_reuse=off") as connection:
        connection.execute("DROP SCHEMA IF EXISTS shop CASCADE; CREATE SCHEMA shop; SET search_path = shop")
        yield connection


def run(db, *statements):
    for statement in statements:
        db.execute(statement)


def state_of(db, name):
    return db.execute(f"SELECT serves_now, error FROM sys.derived WHERE name = '{name}'").fetchone()


@pytest.mark.parametrize(
    "write", ["INSERT INTO sales VALUES (0, 1)", "UPDATE items SET place = 'Row 8 Shelf 6' WHERE item = 2"]
)
def test_classes_with_numbered_labels(db, write):
    db.execute(f"""CREATE TABLE items AS SELECT n AS item, 'Row ' || 1 + n % 9 || ' Shelf ' || 1 + n / 9 % 9 AS place
            FROM generate_series(0, 161) g(n);
        CREATE TABLE sales AS SELECT n % 162 AS item, 1 AS units FROM generate_series(1, 16200) g(n);
        CREATE SUMMARY by_place AS {BY_PLACE}""")
    run(db, "OPTIMIZE sales", write, "OPTIMIZE sales")
    assert checked(db, BY_PLACE) == {"by_place"}


@pytest.mark.parametrize("rows", [1000, 70_000], ids=["small step", "large step"])
@pytest.mark.parametrize("kind", ALIKE)
def test_keys_that_hash_alike(db, kind, rows):
    one, other = (f"({value})::{kind}" for value in ALIKE[kind])
    db.execute(f"""CREATE TABLE items AS SELECT {one} AS item, 'dairy' AS place
            UNION ALL SELECT {OTHERS[kind]}, 'aisle ' || n % 9 FROM generate_series(1, 99) g(n);
        CREATE TABLE sales AS SELECT item, n % 3 AS units FROM (VALUES ({one}), ({other})) v(item),
            generate_series(1, {rows}) g(n) UNION ALL SELECT item, 1 FROM items;
        CREATE SUMMARY by_place AS {BY_PLACE}""")
    for write in [
        f"INSERT INTO sales VALUES ({other}, 500)",
        f"UPDATE items SET item = {other} WHERE place = 'dairy'",
        f"INSERT INTO items VALUES ({one}, 'bakery')",
        "UPDATE items SET place = 'aisle 1' WHERE place = 'bakery'",
    ]:
        run(db, "OPTIMIZE sales", write, "OPTIMIZE sales")
        assert checked(db, BY_PLACE) == {"by_place"}, explain(db, BY_PLACE)


@pytest.mark.parametrize("reader", ["backup", "sales"])
def test_files_that_were_compacted_without_a_column(db, reader):
    """The statements come before upkeep has seen the clone, unless the machine stalls."""
    query = "SELECT store, sum(tax), count(*) FROM {} GROUP BY 1"
    db.execute(f"""CREATE TABLE sales WITH (auto_compact = false) AS
            SELECT n % 2 AS store, 1 AS tax FROM generate_series(1, 2000) g(n);
        CREATE SUMMARY taxes AS {query.format("sales")}""")
    run(db, "OPTIMIZE sales", "INSERT INTO sales VALUES (9, 1)")
    (before,) = db.execute("SHOW varve.version").fetchone()
    run(db, "CREATE TABLE backup CLONE sales", "ALTER TABLE sales DROP tax", "OPTIMIZE sales")
    if reader == "sales":
        db.execute(f"RESTORE TABLE sales TO VERSION {before}")
    db.execute(f"CREATE SUMMARY again AS {query.format(reader)}")
    db.execute(f"OPTIMIZE {reader}")
    assert checked(db, query.format(reader))


@pytest.mark.parametrize("write", ["update", "restore"])
def test_numbers_that_differ_only_in_their_places(db, write):
    query = "SELECT store, 'EUR ' || sum(price), sum(price) / 7 FROM sales GROUP BY 1"
    db.execute(f"""CREATE TABLE sales (store int, price numeric);
        INSERT INTO sales SELECT n % 2, 15000000000.5 FROM generate_series(1, 1000) g(n);
        CREATE SUMMARY totals AS {query}""")
    (before,) = db.execute("SHOW varve.version").fetchone()
    writes = ["UPDATE sales SET price = round(price, 6) WHERE store = 1", f"RESTORE TABLE sales TO VERSION {before}"]
    run(db, *([writes[0], "OPTIMIZE sales", writes[1]] if write == "restore" else ["OPTIMIZE sales", writes[0]]))
    db.execute("OPTIMIZE sales")
    assert checked(db, query) == {"totals"}


@pytest.mark.parametrize("details", ["MAP(['clicks'], [n])", "'secret' || n"])
def test_an_unrelated_table_with_a_like_summary(make_cluster, details):
    with make_cluster(workers=1).connect() as db:
        rows = "SELECT DATE '2026-01-01' + n % 3 AS day, {} AS details FROM generate_series(1, 1000) g(n)"
        run(
            db,
            f"CREATE TABLE events AS {rows.format(details)}",
            "CREATE SUMMARY daily_events AS SELECT count(*) FROM events GROUP BY day",
            "OPTIMIZE events",
            f"CREATE TABLE orders AS {rows.format('true' if 'secret' in details else 'n::text')}",
            "CREATE SUMMARY by_details AS SELECT count(*) FROM orders GROUP BY details",
            "OPTIMIZE orders",
            "INSERT INTO orders FROM orders LIMIT 1",
            "CREATE SUMMARY daily_orders AS SELECT count(*) FROM orders GROUP BY day",
            "OPTIMIZE orders",
            "CREATE TABLE other AS SELECT n FROM generate_series(1, 100) g(n)",
        )
        assert db.execute("SELECT sum(n) FROM other").fetchone() == (5050,)
        assert checked(db, "SELECT day, count(*) FROM orders GROUP BY 1") == {"daily_orders"}


@pytest.mark.parametrize(("constant", "servers"), [(101713275, set()), (101713276, {"tops"})])
def test_a_measure_that_hashes_as_another_does(db, constant, servers):
    """With the first constant, the measure has the field of min(a), which a plan reads for the key."""
    db.execute(f"""CREATE TABLE t AS SELECT n % 3 AS a, n AS b FROM generate_series(1, 1000) g(n);
        CREATE SUMMARY tops AS SELECT max(b + {constant}) FROM t GROUP BY a""")
    db.execute("OPTIMIZE t")
    assert checked(db, "SELECT min(a) FROM t WHERE a % 7 <> 5") == servers


def test_a_failure_belongs_to_its_own_table(db):
    for table in ("north", "south"):
        db.execute(f"""CREATE TABLE {table} AS SELECT n % 3 AS store, 2 AS units, 5 AS price
            FROM generate_series(1, 1000) g(n)""")
    db.execute("INSERT INTO south VALUES (1, 100000, 100000)")
    for table in ("north", "south"):
        run(
            db,
            f"CREATE SUMMARY {table}_sums AS SELECT sum(units * price) FROM {table} GROUP BY store",
            f"OPTIMIZE {table}",
        )
    run(db, *["OPTIMIZE south"] * 10)  # Each try doubles the pause, up to ten minutes.
    assert state_of(db, "north_sums") == (True, None)
    db.execute("INSERT INTO north SELECT n % 3, 2, 5 FROM generate_series(1, 200000) g(n)")
    covered = "SELECT rows_covered FROM sys.derived WHERE name = 'north_sums'"
    wait_until(lambda: db.execute(covered).fetchone() == (201000,), "upkeep to take the load in")
    assert "100000" in state_of(db, "south_sums")[1]


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ("INSERT INTO items VALUES (1, 'bakery')", 'looking up "items" by "item" finds several rows'),
        ("ALTER TABLE items DROP place", '"items" has no column "place"'),
        ("DROP TABLE items", 'there is no table "items"'),
        ("CREATE OR REPLACE TABLE items AS SELECT 'a' AS item, 'b' AS place", 'column "item" of the looked-up table'),
    ],
)
def test_a_summary_that_cannot_be_built_says_why(db, change, reason):
    items = "CREATE OR REPLACE TABLE items AS SELECT 1 AS item, 'dairy' AS place"
    db.execute(f"""{items}; CREATE TABLE sales AS SELECT n % 2 AS item, 1 AS units FROM generate_series(1, 100) g(n);
        CREATE SUMMARY by_place AS {BY_PLACE}""")
    run(db, change, "OPTIMIZE sales")
    serves, error = state_of(db, "by_place")
    assert not serves
    assert reason in (error or "")
    db.execute(items)
    wait_until(lambda: state_of(db, "by_place") == (True, None), "upkeep to build it")
