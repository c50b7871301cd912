"""A summary serves only the aggregates, types and conditions that its proof covers."""

import pytest

from tests.support.cluster import wait_until
from tests.support.metrics import count
from tests.support.sessions import sqlstate
from tests.support.summaries import checked, explain

pytestmark = pytest.mark.usefixtures("without_reuse")


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def test_the_greatest_values_keep_their_repeats(db):
    db.execute("CREATE TABLE sold AS SELECT (i % 2)::INT AS store, (1 + i % 5)::INT AS units FROM range(1000) t(i)")
    db.execute("CREATE SUMMARY by_units AS SELECT store, units, count(*) FROM sold GROUP BY 1, 2")
    db.execute("OPTIMIZE sold")
    assert checked(db, "SELECT store, max(units), min(units) FROM sold GROUP BY 1") == {"by_units"}
    query = "SELECT max(units, 3), min(units, 2) FROM sold GROUP BY store"
    assert db.execute(query).fetchall() == [([5, 5, 5], [1, 1])] * 2
    for window in "()", "(ORDER BY store)", "(ORDER BY units DESC ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING)":
        assert db.execute(f"SELECT max(max) FROM (SELECT max(units, 3) OVER {window} FROM sold)").fetchall() == [
            ([5, 5, 5],)
        ]


@pytest.mark.parametrize("source", ["events", "visits JOIN apps USING (app)"])
def test_equal_documents_keep_their_spellings(db, source):
    db.execute("CREATE OR REPLACE TABLE apps (app int, details jsonb)")
    db.execute("""INSERT INTO apps VALUES (0, '{"version": 1.1}'), (1, '{"version": 1.10}')""")
    db.execute("CREATE OR REPLACE TABLE visits AS SELECT (i % 2)::INT AS app FROM range(2000) t(i)")
    db.execute("CREATE OR REPLACE TABLE events AS SELECT details FROM visits JOIN apps USING (app)")
    query = f"SELECT details ->> 'version' AS version, count(*) AS n FROM {source} GROUP BY 1 ORDER BY 1"
    db.execute(f"CREATE MATERIALIZED VIEW by_version AS {query}")
    db.execute(f"OPTIMIZE {source.split()[0]}")
    rows = db.execute(query).fetchall()
    db.execute("DROP MATERIALIZED VIEW by_version")
    assert rows == [("1.1", 1000), ("1.10", 1000)]


def test_a_summary_is_not_read_once_it_looks_up_documents(db):
    db.execute("CREATE TABLE kinds AS SELECT i::INT AS kind, '1.1' AS details FROM range(2) t(i)")
    db.execute("CREATE TABLE calls AS SELECT (i % 2)::INT AS kind FROM range(2000) t(i)")
    db.execute("CREATE SUMMARY by_details AS SELECT count(*) FROM calls JOIN kinds USING (kind) GROUP BY details")
    query = "SELECT count(*) FROM calls JOIN kinds USING (kind)"
    db.execute("OPTIMIZE calls")
    assert checked(db, query) == {"by_details"}
    db.execute("CREATE OR REPLACE TABLE kinds AS SELECT kind, details::jsonb AS details FROM kinds")
    db.execute("OPTIMIZE calls")
    assert checked(db, query) == set()
    assert sqlstate(db, "CREATE SUMMARY whole AS SELECT count(*) FROM kinds GROUP BY details") == "0A000"


@pytest.mark.parametrize(
    ("type", "values", "several", "parameters"),
    [
        ("numeric(20, 18)", ["0.333333333333333333", "0.333333333333333330"], "%s", [1 / 3]),
        ("bigint", ["9007199254740992", "9007199254740993"], "9007199254740992::float8", None),
        ("timestamp", ["2025-03-30 02:30", "2025-03-30 03:30"], "timestamptz '2025-03-30 01:30+00'", None),
    ],
)
def test_an_equality_that_two_values_pass_does_not_fix_a_key(db, type, values, several, parameters):
    db.execute(f"CREATE OR REPLACE TABLE lines (basket int, key {type}); SET TimeZone = 'Europe/Berlin'")
    for value in values:
        db.execute(f"INSERT INTO lines SELECT range, '{value}' FROM range(1000)")
    db.execute("CREATE SUMMARY by_key AS SELECT count(DISTINCT basket) FROM lines GROUP BY key")
    db.execute("OPTIMIZE lines")
    query = "SELECT count(DISTINCT basket) FROM lines WHERE key = "
    assert checked(db, f"{query}'{values[0]}'") == {"by_key"}
    assert db.execute(query + several, parameters).fetchall() == [(1000,)]


def test_a_joins_side_may_have_regions_and_masks(db):
    db.execute("CREATE TABLE stores AS SELECT i::INT AS store FROM range(105) t(i)")
    db.execute("""CREATE TABLE sales WITH (auto_compact = false) AS SELECT i AS line, (i / 10000)::INT AS store,
                  md5(i::text) AS note, date '2026-01-01' + (i % 10)::INT AS day, i % 7 = 0 AS is_return
                  FROM range(1000000) t(i)""")
    db.execute("DELETE FROM sales WHERE line BETWEEN 100 AND 119")
    db.execute("CREATE SUMMARY daily AS SELECT count(*) FROM sales GROUP BY day, store, is_return")
    returns = "FROM sales x WHERE day = '2026-01-05' AND is_return"
    queries = [
        f"SELECT store FROM stores s WHERE NOT EXISTS (SELECT 1 {returns} AND x.store = s.store)",
        f"SELECT store FROM stores WHERE store IN (SELECT store {returns})",
        f"SELECT store, n FROM stores LEFT JOIN (SELECT store, count(*) AS n {returns} GROUP BY 1) USING (store)",
    ]
    wait_until(lambda: "Served by daily" in explain(db, queries[0]), "the summary")
    for store in range(90, 95):
        db.execute(f"DELETE FROM sales WHERE line BETWEEN {store}0100 AND {store}0119")
        for query in queries * 2:
            assert checked(db, query) == {"daily"}


def test_a_search_for_continued_texts_begins_once_tiles_have_repaid_it(cluster, db):
    lines = """SELECT n % 50 AS shop, date '2026-01-01' + (n / 110000)::int AS day,
        md5((n / 200 * 50 + n % 50)::text) AS bill"""
    db.execute(f"""CREATE TABLE bills WITH (cluster_by = 'period(day, 7), shop', auto_compact = false) AS
        {lines} FROM range(2200000) r(n)""")
    db.execute("CREATE SUMMARY counted AS SELECT count(DISTINCT bill) FROM bills GROUP BY day, shop")
    db.execute("OPTIMIZE bills")
    of_shop, of_all = (
        f"SELECT count(DISTINCT bill) FROM bills WHERE {rows}" for rows in ("shop = 7", "day IS NOT NULL")
    )
    searches = count(cluster, "summary_searches")
    db.execute("INSERT INTO bills VALUES (7, '2026-01-20', 'new')")
    assert db.execute(of_shop).fetchall() == [(11_001,)]
    assert checked(db, f"{of_all} AND day < '2026-01-15'") == {"counted"}
    assert count(cluster, "summary_searches") == searches
    # Later searches skip row groups by Bloom filters, and must still find the bill that each load continues.
    for load in range(5):
        db.execute(f"INSERT INTO bills {lines} FROM range({load * 200}, {load * 200 + 60}) r(n)")
        assert checked(db, of_all) == checked(db, of_shop) == {"counted"}
    assert count(cluster, "summary_searches") > searches
