"""Plans stay good where the optimiser's own estimates are far off."""

import pytest

from tests.support.cluster import Cluster

TICKS = 1_500_000
# A function of a time is taken to make a few hundred groups, and this one makes a group of each row.
SECONDS = """SELECT date_trunc('second', moment) AS second, min(note) AS note FROM ticks GROUP BY 1"""


@pytest.fixture(scope="module")
def db():
    with (
        Cluster(workers=2, worker_memory="1GB") as cluster,
        cluster.connect(options="-c result_reuse=off -c derived_files=off") as db,
    ):
        for name, columns, rows in [
            ("calendar", "i AS day_id, DATE '1926-01-01' + i::int AS day, i / 30 AS month, i / 365 AS year", 73_000),
            ("products", "i AS product, i % 100 AS maker, i % 2000 AS shelf, 'b' || i % 3000 AS brand", 50_000),
            ("shelves", "i AS shelf, 's' || i % 400 AS aisle", 2000),
            ("buyers", "i AS buyer, i % 100000 AS home", 200_000),
            ("homes", "i AS home, (10000 + i % 9000)::text AS zip", 100_000),
            ("shops", "i AS shop, (10000 + i % 2)::text AS zip", 50),
            (
                "sales",
                """36500 + i % 719 AS day_id, TIMESTAMP '1926-01-01' + (36500 + i % 719) * INTERVAL '1 day' AS sold_at,
                i % 49999 AS product, i % 199999 AS buyer, i % 50 AS shop, i % 997 AS cents""",
                3_000_000,
            ),
            ("ticks", "TIMESTAMP '2026-01-01' + i * INTERVAL '1 second' AS moment, md5(i::text) AS note", TICKS),
        ]:
            db.execute(f"CREATE TABLE {name} AS SELECT {columns} FROM generate_series(0, {rows - 1}) t(i)")
        yield db


def plan_of(db, query, how="EXPLAIN"):
    return "\n".join(line for (line,) in db.execute(f"{how} {query}"))


@pytest.mark.parametrize("differs", ["<>", "IS DISTINCT FROM"])
def test_two_dimensions_are_not_joined_to_each_other_by_their_difference(db, differs):
    query = """SELECT count(*), sum(cents) FROM calendar, sales, products, buyers, homes, shops
        WHERE sales.day_id = calendar.day_id AND sales.product = products.product AND sales.buyer = buyers.buyer
        AND buyers.home = homes.home AND sales.shop = shops.shop AND month = 1220 AND maker = 8 AND ({})"""
    elsewhere = f"homes.zip {differs} shops.zip"
    plan = plan_of(db, query.format(elsewhere))
    assert "Conditions: (zip" not in plan, plan
    as_filter = query.format(elsewhere + " OR cents < 0")
    assert db.execute(query.format(elsewhere)).fetchall() == db.execute(as_filter).fetchall() != [(0, None)]


@pytest.mark.parametrize("join", ["USING (day_id)", "ON day = sold_at::date"])
@pytest.mark.parametrize("keys", ["buyer, product", "buyer, month"])
def test_a_year_of_a_long_calendar_is_known_to_be_half_of_the_facts(db, join, keys):
    groups = f"SELECT {keys}, sum(cents) AS spent FROM sales JOIN calendar {join} WHERE year = 100 GROUP BY {keys}"
    plan = plan_of(db, f"SELECT count(*), max(spent) FROM ({groups}) AS pairs")
    assert "; shuffled" in plan, plan


def test_a_filtered_column_makes_no_more_groups_than_the_filter_has_values(db):
    query = "SELECT day_id, cents, count(*) FROM sales {} GROUP BY 1, 2"
    assert "; shuffled" in plan_of(db, query.format(""))
    assert "; shuffled" not in plan_of(db, query.format("WHERE day_id BETWEEN 36600 AND 36606"))


def test_the_keys_of_a_semi_join_are_broadcast_though_they_are_many(db):
    query = """SELECT shop, count(*) FROM sales
        WHERE buyer IN (SELECT buyer + 1 FROM sales WHERE cents BETWEEN 1 AND 50 AND {}) GROUP BY 1 ORDER BY 1"""
    plan = plan_of(db, query.format("random() < 2"), "EXPLAIN ANALYZE")
    assert plan.count("; shuffled") == 1, plan
    assert db.execute(query.format("random() < 2")).fetchall() == db.execute(query.format("true")).fetchall()


def test_columns_that_one_dimension_decides_make_no_more_groups_than_it_has_rows(db):
    plan = plan_of(
        db,
        """SELECT brand, aisle, count(DISTINCT buyer) FROM sales
           LEFT JOIN products USING (product) LEFT JOIN shelves USING (shelf) GROUP BY 1, 2""",
    )
    assert "value_set" in plan, plan


@pytest.mark.parametrize("groups", [SECONDS, "SELECT DISTINCT md5(moment::text), 1 FROM ticks"])
def test_groups_that_prove_large_are_shuffled_after_all(db, groups):
    query = f"SELECT count(*), count(a), min(a) < max(a) AND count(b) > 0 FROM ({groups}) AS groups(a, b)"
    assert "; shuffled" not in plan_of(db, query)
    assert "; shuffled" in plan_of(db, query, "EXPLAIN ANALYZE")
    assert db.execute(query).fetchall() == [(TICKS, TICKS, True)]


def test_a_write_that_starts_again_for_its_groups_has_each_row_once(db):
    db.execute(f"CREATE TABLE seconds AS {SECONDS}")
    assert db.execute("SELECT count(*), count(DISTINCT second) FROM seconds").fetchall() == [(TICKS, TICKS)]


def test_groups_that_prove_large_after_the_first_rows_have_left_are_still_gathered(db):
    rare = f"SELECT note FROM ({SECONDS}) AS groups WHERE note LIKE '0000%'"
    expected = db.execute(rare).fetchall()
    rows = db.execute(f"SELECT i::text FROM generate_series(1, 300000) t(i) UNION ALL {rare}").fetchall()
    assert sorted(rows[300_000:]) == sorted(expected) != []


@pytest.mark.parametrize(
    ("test", "moves"),
    [
        ("aisle = 's7'", True),
        ("maker = 3 OR maker IS NULL", True),
        ("note < '1'", False),
        ("homes.zip < '1001'", False),
    ],
)
def test_a_look_up_that_filters_goes_before_a_left_join_of_two_facts(db, test, moves):
    ticks = "LEFT JOIN ticks ON moment = sold_at + buyer * INTERVAL '5 seconds'"
    homes = "LEFT JOIN homes ON homes.home = extract(minute FROM moment)::bigint"
    products = "LEFT JOIN products USING (product) LEFT JOIN shelves USING (shelf)"
    query = f"SELECT count(*), count(note), sum(cents), min(aisle), max(zip) FROM sales {{}} WHERE {test}"
    as_tools_write = query.format(f"{ticks} {homes} {products}")
    by_hand = query.format(f"{products} {ticks} {homes}")
    assert db.execute(as_tools_write).fetchall() == db.execute(by_hand).fetchall()
    plan = plan_of(db, as_tools_write)
    assert not moves or plan.index("Table: products") < plan.index("Table: ticks"), plan
