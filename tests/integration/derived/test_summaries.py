"""A summary changes no answer, and serves the queries that it should."""

import contextlib
import os
import random
import re
from collections import Counter

import pytest

from tests.support.metrics import count
from tests.support.summaries import checked, explain

TABLES = """
CREATE TABLE outlets AS SELECT n::int AS id, 'area ' || n % 3 AS area FROM range(1, 12) r(n);
CREATE TABLE kinds AS SELECT n::int AS id, nullif('aisle ' || n % 3, 'aisle 2') AS aisle FROM range(5) r(n);
CREATE TABLE items AS SELECT n::int AS id, (n % 6)::int AS kind, 'item ' || n AS name FROM range(1, 38) r(n);
CREATE TABLE days AS SELECT DATE '2026-01-01' + n::int AS id, floor(n / 7)::int AS week FROM range(40) r(n);
CREATE TABLE sales (line bigint, basket bigint, day date, sold timestamp, outlet int, item int, channel text,
                    promo boolean, units smallint, amount decimal(5, 2), cost decimal(5, 2));
ALTER TABLE sales SET (cluster_by = 'period(day, 7), outlet, day')
"""
SUMS = """count(*), sum(amount), count(amount), sum(units), count(cost), sum(cost), sum(amount - cost),
          sum(units * amount), min(amount), max(amount)"""
STAR = """sales s LEFT JOIN outlets o ON o.id = outlet LEFT JOIN items i ON i.id = item
          LEFT JOIN kinds k ON k.id = kind LEFT JOIN days d ON d.id = day"""
SUMMARIES = {
    "daily": f"SELECT {SUMS}, count(DISTINCT basket) FROM sales GROUP BY day, outlet, channel",
    "by_promo": f"SELECT {SUMS}, count(DISTINCT basket) FROM sales GROUP BY day, outlet, channel, promo",
    "by_aisle": f"SELECT {SUMS}, count(DISTINCT basket) FROM {STAR} GROUP BY week, outlet, aisle",
    "by_item": f"SELECT {SUMS} FROM sales GROUP BY day, item",
    "hourly": "SELECT sum(amount) FROM sales GROUP BY day, extract(hour FROM sold)",
}


def new_lines(first, end, basket="floor(n / 5)::bigint"):
    """Some outlets, items and kinds are NULL, or not listed. A basket has one day, outlet and channel."""
    return f"""INSERT INTO sales SELECT n, b, day, day + (b % 11) * INTERVAL '1 hour' + (n % 59) * INTERVAL '1 minute',
          nullif(b % 13, 0), nullif(n * 7 % 41, 0), nullif('c' || b % 3, 'c0'), n % 4 = 0, n % 9, n % 997 + 0.25,
          nullif(n % 17, 0)
        FROM (SELECT n, b, DATE '2026-01-01' + (floor(b / 300) % 28)::int AS day
              FROM (SELECT n, {basket} AS b FROM range({first}, {end}) r(n)) baskets) lines"""


@pytest.fixture(params=["postgres", "duckdb"])
def db(cluster, request):
    with cluster.connect() as connection:
        connection.execute("DROP SCHEMA IF EXISTS sums CASCADE; CREATE SCHEMA sums; SET search_path = sums")
        connection.execute(f"SET dialect = {request.param}; SET masks = always; SET result_reuse = off")
        connection.execute(TABLES)
        connection.execute(new_lines(0, 40_000))
        for name, query in SUMMARIES.items():
            connection.execute(f"CREATE SUMMARY {name} AS {query}")
        connection.execute("OPTIMIZE sales")
        yield connection


def version(db):
    return int(db.info.parameter_status("varve.version"))


@contextlib.contextmanager
def by_steps_alone(cluster):
    steps, builds = count(cluster, "summary_steps"), count(cluster, "summary_builds")
    yield
    assert count(cluster, "summary_steps") > steps
    assert count(cluster, "summary_builds") == builds


SERVED = [
    f"SELECT outlet, {SUMS}, avg(amount), avg(cost) FROM sales GROUP BY 1",
    "SELECT count(*), sum(amount), avg(cost), count(DISTINCT basket) FROM sales WHERE outlet = 3 AND channel = 'c11'",
    "SELECT count(*), sum(amount) FROM sales",
    "SELECT max(day), min(outlet), count(DISTINCT outlet), sum(units) FROM sales",
    f"SELECT aisle, area, grouping(aisle), count(*) FROM {STAR} WHERE week BETWEEN 1 AND 2 GROUP BY CUBE (1, 2)",
    f"SELECT sum(CASE WHEN week = 1 THEN amount ELSE 0 END), count(*) FILTER (WHERE area = 'area 1') FROM {STAR}",
    "SELECT day, sum(CASE WHEN promo THEN 1 ELSE 0 END) FROM sales GROUP BY 1 HAVING count(*) > 1400",
    f"SELECT count(DISTINCT CASE WHEN week = 2 THEN basket END), count(DISTINCT basket) FROM {STAR}",
    "SELECT count(DISTINCT basket) FROM sales WHERE NOT promo",
    "SELECT promo, channel, count(DISTINCT basket) FROM sales GROUP BY 1, ROLLUP (2)",
    f"SELECT area, count(DISTINCT basket) FROM {STAR} WHERE aisle = 'aisle 1' GROUP BY 1",
    f"SELECT DISTINCT aisle FROM {STAR} WHERE outlet = 2",
    "SELECT name, sum(amount) FROM items, sales WHERE id = item GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    "WITH s AS (SELECT *, amount - cost AS margin FROM sales) SELECT channel, sum(margin) FROM s GROUP BY 1",
    "SELECT extract(hour FROM sold)::int, sum(amount) FROM sales WHERE day = '2026-01-09' GROUP BY 1",
    "SELECT sum(amount) FROM sales WHERE outlet NOT IN (SELECT id FROM outlets WHERE area = 'area 1')",
    "SELECT count(*), sum(amount) FROM sales JOIN items ON kind = outlet",
]
NOT_SERVED = [
    "SELECT day, count(day), sum(outlet), avg(outlet) FROM sales GROUP BY 1",
    "SELECT sum(amount) FROM sales WHERE amount > 500",
    "SELECT sum(amount), median(amount) FROM sales",
    "SELECT sum(amount) FROM sales WHERE _loaded_version > 0",
    "SELECT sum(amount) FROM (SELECT * FROM sales ORDER BY line LIMIT 10) s",
    "SELECT sum(one) FROM sales LEFT JOIN (SELECT id, 1 AS one FROM outlets) o ON id = outlet",
    "SELECT area, count(*) FROM outlets LEFT JOIN sales ON id + 5 = outlet GROUP BY 1",
    "SELECT promo, count(DISTINCT basket) FROM sales GROUP BY ROLLUP (1)",
    "SELECT count(DISTINCT basket) FROM sales WHERE promo OR outlet = 1",
    "SELECT count(DISTINCT basket) FROM sales JOIN items ON kind = outlet",
    "SELECT count(DISTINCT basket) FROM sales, outlets",
    f"SELECT aisle, count(DISTINCT basket) FROM {STAR} GROUP BY 1",
    f"SELECT count(DISTINCT basket) FROM {STAR} WHERE aisle IN ('aisle 0', 'aisle 1')",
    f"SELECT area, kind, sum(amount) FROM {STAR} GROUP BY 1, 2",
    "SELECT extract(minute FROM sold), sum(amount) FROM sales GROUP BY 1",
]


def test_it_serves_what_it_can_and_nothing_else(db):
    assert [query for query in SERVED if not checked(db, query)] == []
    assert [query for query in NOT_SERVED if checked(db, query)] == []


def test_counts_add_up_by_a_looked_up_group_while_only_one_class_is_null(db):
    query = f"SELECT aisle, week, count(DISTINCT basket) FROM {STAR} GROUP BY 1, 2"
    db.execute("UPDATE kinds SET aisle = 'aisle 2' WHERE aisle IS NULL")
    db.execute("OPTIMIZE sales")
    assert not checked(db, query), "items of an unlisted kind, and unlisted items, both have no aisle"
    db.execute("INSERT INTO kinds VALUES (5, 'aisle 0')")
    db.execute("OPTIMIZE sales")
    assert checked(db, query) == {"by_aisle"}
    assert checked(db, query.replace("LEFT JOIN", "JOIN")) == {"by_aisle"}
    assert not checked(db, query.replace("k.id = kind", "k.id = kind AND aisle <> 'aisle 1'"))
    assert not checked(db, query.replace("k.id = kind", "k.id = kind AND outlet < 5"))
    assert not checked(db, query.replace("1, 2", "ROLLUP (1), 2"))
    assert not checked(db, query.replace("SELECT aisle", "SELECT nullif(aisle, 'aisle 1')"))
    branch = (
        "sales LEFT JOIN (items i JOIN kinds k ON k.id = kind CROSS JOIN outlets o) ON i.id = item AND o.id = outlet"
    )
    assert not checked(db, f"SELECT aisle, count(DISTINCT basket) FROM {branch} GROUP BY 1")
    db.execute("UPDATE kinds SET aisle = NULL WHERE id = 1")
    assert not checked(db, query)


@pytest.mark.parametrize(
    ("table", "test"),
    [("kinds", "false"), ("items", "current_user = 'nobody'"), ("kinds", "id < 3"), ("sales", "outlet < 5")],
)
def test_a_policy_of_a_looked_up_table_puts_many_classes_into_one_group(cluster, db, table, test):
    db.execute("UPDATE kinds SET aisle = 'aisle 2' WHERE aisle IS NULL; INSERT INTO kinds VALUES (5, 'aisle 0')")
    db.execute("OPTIMIZE sales")
    db.execute("CREATE USER IF NOT EXISTS ann PASSWORD 'pw'; GRANT READ ON SCHEMA sums TO ann")
    db.execute(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON {table} USING ({test})")
    with cluster.connect(user="ann", password="pw", options="-c search_path=sums -c result_reuse=off") as ann:
        checked(ann, query := f"SELECT aisle, count(DISTINCT basket) FROM {STAR} GROUP BY 1")
    # EXPLAIN names no summary to a user whom a policy binds.
    latest = "SELECT served_by FROM sys.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1"
    assert (cluster.sql(latest, [query]) == [("by_aisle",)]) == (table == "sales")


def test_a_correction_costs_only_its_cells(cluster, db):
    query = f"SELECT day, outlet, {SUMS}, count(DISTINCT basket) FROM sales GROUP BY 1, 2"
    before = version(db)
    for change in [
        "DELETE FROM sales WHERE outlet = 4 AND day = '2026-01-02'",
        "UPDATE sales SET amount = 1 WHERE outlet = 4 AND day = '2026-01-03' AND amount > 900",
        "INSERT INTO sales SELECT * FROM sales WHERE basket = 4",
        "UPDATE sales SET outlet = 5, day = '2026-01-20' WHERE line = 21",
    ]:
        db.execute(change)
        assert checked(db, query) == {"daily"}
        assert checked(db, "SELECT count(DISTINCT basket) FROM sales") == {"daily"}
    checked(db, query.replace("FROM sales", f"FROM sales AT (VERSION => {before})"))

    db.execute("CREATE TABLE lines AS SELECT * FROM sales")
    query = f"SELECT day, channel, {SUMS}, count(DISTINCT basket) FROM lines GROUP BY 1, 2"
    db.execute(f"CREATE SUMMARY by_day AS {query}")
    db.execute("OPTIMIZE lines")
    with by_steps_alone(cluster):
        db.execute("DELETE FROM lines WHERE day = '2026-01-05' AND (channel = 'c1' OR amount > 900)")
        assert checked(db, query) == {"by_day"}


def test_uncommitted_changes_are_read_from_rows(db):
    query = "SELECT day, sum(amount) FROM sales GROUP BY 1"
    with db.transaction():
        assert checked(db, query)
        db.execute("DELETE FROM sales WHERE line = 7")
        assert checked(db, query) == set()
    assert checked(db, query)


def test_a_change_may_touch_many_scattered_cells(cluster, db):
    db.execute("CREATE TABLE scans AS SELECT n, n * 7919 % 5003 AS article FROM range(200000) r(n)")
    query = "SELECT article, count(*), max(n) FROM scans GROUP BY 1"
    db.execute(f"CREATE SUMMARY articles AS {query}")
    db.execute("OPTIMIZE scans")
    with by_steps_alone(cluster):
        db.execute("DELETE FROM scans WHERE n > 199900")
        assert checked(db, query) == {"articles"}

    db.execute("DROP SUMMARY articles")
    db.execute("CREATE TABLE shelved AS SELECT n AS article, n % 9 AS shelf FROM range(5000) r(n)")
    query = "SELECT shelf, count(*), max(n) FROM scans LEFT JOIN shelved USING (article) GROUP BY 1"
    db.execute(f"CREATE SUMMARY shelves AS {query}")
    db.execute("INSERT INTO scans VALUES (0, NULL)")
    db.execute("OPTIMIZE scans")
    with by_steps_alone(cluster):
        db.execute("UPDATE shelved SET shelf = 3 WHERE article = 0")
        assert checked(db, query) == {"shelves"}


def test_a_query_that_may_be_reused_can_be_the_first_to_check_a_correction(db):
    db.execute("SET result_reuse = on")
    for outlet in range(1, 4):
        query = f"SELECT day, outlet, sum(amount), count(DISTINCT basket), {version(db)} FROM sales GROUP BY 1, 2"
        db.execute(f"INSERT INTO sales SELECT * FROM sales WHERE basket = {outlet}")
        db.execute(query)
        assert db.execute("SELECT served_by FROM sys.queries WHERE sql = %s", [query]).fetchall() == [("daily",)]
        db.execute("OPTIMIZE sales")


def test_classes_hold_only_while_their_tables_agree(db):
    query = f"SELECT outlet, aisle, sum(amount) FROM {STAR} GROUP BY 1, 2"
    db.execute("UPDATE items SET name = 'renamed' WHERE id = 7")
    assert checked(db, query) == {"by_aisle"}
    before = version(db)
    for change in [
        "UPDATE items SET kind = 0 WHERE id = 7",
        "INSERT INTO items VALUES (39, 1, 'listed at last')",
        "INSERT INTO items VALUES (13, 1, 'listed twice')",
        "UPDATE kinds SET aisle = NULL WHERE id = 4",
    ]:
        with db.transaction(force_rollback=True):
            db.execute(change)
            assert checked(db, query) == set()
    db.execute("UPDATE items SET kind = 0 WHERE id = 7")
    assert checked(db, query) == {"by_aisle"}
    assert checked(db, query.replace("items i", f"items i AT (VERSION => {before})")) == {"by_aisle"}
    for change in [
        "UPDATE items SET kind = 5 WHERE id < 3",
        "UPDATE kinds SET aisle = 'new' WHERE id = 3",
        "DELETE FROM kinds WHERE id = 1",
        "DELETE FROM items WHERE id = 6",
        "INSERT INTO items VALUES (38, 0, 'listed at last')",
    ]:
        db.execute(change)
        assert checked(db, query) == {"by_aisle"}, change
    db.execute("INSERT INTO items VALUES (13, 1, 'listed twice')")
    assert checked(db, query) == set()
    db.execute("DELETE FROM items WHERE name = 'listed twice'")
    assert checked(db, query) == {"by_aisle"}


def test_a_moved_member_costs_only_the_outlets_that_have_it(cluster, db):
    db.execute("INSERT INTO items SELECT n, n % 6, 'rare' FROM range(100, 50000) r(n)")
    db.execute("UPDATE sales SET item = 100 + line % 3 WHERE outlet = 3 AND line % 7 = 0")
    db.execute("UPDATE sales SET item = 99 WHERE outlet = 4 AND line % 7 = 0")
    db.execute("OPTIMIZE sales")
    queries = [
        f"SELECT outlet, aisle, {SUMS} FROM {STAR} GROUP BY 1, 2",
        f"SELECT week, count(DISTINCT basket) FROM {STAR} WHERE aisle = 'aisle 1' GROUP BY 1",
    ]
    with by_steps_alone(cluster):
        for change in [
            "UPDATE items SET kind = 0 WHERE id = 100",
            "UPDATE items SET kind = 1 WHERE id IN (101, 700, 701)",
            "DELETE FROM items WHERE id = 102",
            "INSERT INTO items VALUES (99, 4, 'listed at last')",
        ]:
            db.execute(change)
            assert [checked(db, query) for query in queries] == [{"by_aisle"}] * 2, change
    db.execute("UPDATE items SET kind = 0 WHERE id BETWEEN 100 AND 999")
    assert checked(db, queries[0]) == {"by_aisle"}


def test_counts_add_up_again_once_a_repeated_load_is_taken_back(db):
    rows = "SELECT n AS visit, floor(n / 1000)::int AS door FROM range({}, {}) r(n)"
    db.execute(f"CREATE TABLE visits WITH (auto_compact = false) AS {rows.format(0, 1_200_000)}")
    db.execute("CREATE SUMMARY doors AS SELECT count(DISTINCT visit) FROM visits GROUP BY door")
    db.execute("OPTIMIZE visits")
    query = "SELECT count(DISTINCT visit) FROM visits"
    before = version(db)
    db.execute(f"INSERT INTO visits SELECT visit, door + 1 FROM ({rows.format(0, 900_000)}) repeated")
    assert checked(db, query) == set()
    db.execute(f"RESTORE TABLE visits TO VERSION {before}")
    db.execute("OPTIMIZE visits")
    for first in (1_199_990, 1_199_995, 1_300_000):
        db.execute(f"INSERT INTO visits {rows.format(first, first + 20)}")
        assert checked(db, query) == {"doors"}


@pytest.mark.parametrize("seed", range(2))
def test_a_coordinator_that_starts_compares_only_new_loads(make_cluster, seed):
    cluster, rng = make_cluster(dialect="duckdb"), random.Random(seed)
    query = "SELECT count(DISTINCT visit) FROM visits"

    def load(number, rows):
        """The loads' ranges overlap, and each repeats two visits of earlier ones."""
        repeats = [(rng.randrange(rows) * 8 + rng.randrange(number), 500 + n) for n in range(2 if number else 0)]
        own = f"SELECT n * 8 + {number}, n % 500 FROM range({rows - len(repeats)}) r(n)"
        return "INSERT INTO visits " + " UNION ALL VALUES ".join([own, *map(str, repeats)])

    with cluster.connect() as db:
        db.execute("CREATE TABLE visits (visit bigint, door int) WITH (auto_compact = false, file_rows = 50000)")
        db.execute("CREATE SUMMARY doors AS SELECT count(DISTINCT visit) FROM visits GROUP BY door")
        for number, rows in enumerate([1_350_000, 450_000, 150_000, 50_000]):
            db.execute(load(number, rows))
            db.execute("OPTIMIZE visits")
    cluster.down()
    with cluster.up().connect(options="-c result_reuse=off") as db:
        assert checked(db, query) == {"doors"}
        assert count(cluster, "summary_regions") > 0
        assert count(cluster, "summary_searches") == 0
        db.execute(load(4, 100))
        assert checked(db, query) == {"doors"}
        assert count(cluster, "summary_searches") > 0


def test_a_declaration_s_conditions_and_joins_lose_no_rows(db):
    for name in SUMMARIES:
        db.execute(f"DROP SUMMARY {name}")
    db.execute("""CREATE SUMMARY daily AS SELECT item, sum(amount) FROM sales JOIN outlets ON id = outlet WHERE promo
                  GROUP BY 1 HAVING sum(amount) > 120000""")
    db.execute("OPTIMIZE sales")
    assert checked(db, "SELECT item, sum(amount) FROM sales GROUP BY 1") == {"daily"}
    for _ in ("planned anew", "from the kept plan"):
        assert "it lacks outlet" in explain(db, "SELECT outlet, sum(amount) FROM sales GROUP BY 1")


def test_cells_that_a_join_looks_up_keep_their_measures_apart(db):
    db.execute("CREATE TABLE visits AS SELECT (n % 13)::int AS place, n % 2 AS door FROM range(90000) r(n)")
    for outlet in range(1, 4):
        query = f"""SELECT door, min(amount), max(amount), count(*)
                    FROM (SELECT * FROM visits UNION ALL SELECT * FROM visits) v JOIN sales ON outlet = place
                    WHERE channel = 'c1' AND day = '2026-01-0{outlet}' GROUP BY 1"""
        assert outlet > 1 or "Table: sales  Files" in explain(db, query)
        assert checked(db, query) == {"daily"}
        db.execute(f"DELETE FROM sales WHERE outlet = {outlet} AND day = '2026-01-03' AND amount > 500")


def test_a_table_that_looks_itself_up_is_summarised_by_the_joined_column(db):
    db.execute("CREATE SUMMARY own AS SELECT count(*) FROM sales s JOIN sales t ON t.line = s.units GROUP BY t.promo")
    assert db.execute("SELECT definition FROM sys.derived WHERE name = 'own'").fetchall() == [("BY units: count(*)",)]


def test_the_summed_table_may_be_smaller_than_one_that_it_looks_up(db):
    db.execute("CREATE TABLE refunds AS SELECT line, amount AS paid FROM sales WHERE line % 10 = 0")
    query = "SELECT channel, sum(paid) FROM refunds JOIN sales USING (line) GROUP BY 1"
    db.execute(f"CREATE SUMMARY refunded AS {query}")
    db.execute("OPTIMIZE refunds")
    assert checked(db, query) == {"refunded"}


def test_a_char_is_stored_without_its_padding(db):
    db.execute("CREATE TABLE coded AS SELECT channel::char(4) AS code, item::char(6) AS label, amount FROM sales")
    db.execute("CREATE SUMMARY codes AS SELECT code, sum(amount), max(label) FROM coded GROUP BY 1")
    db.execute("OPTIMIZE coded")
    assert checked(db, "SELECT sum(amount) FROM coded WHERE code = 'c1'") == {"codes"}
    assert checked(db, "SELECT code, max(label), max(label) || '|' FROM coded GROUP BY 1") == {"codes"}


def test_a_constant_of_an_outer_join_s_side_tells_whether_there_was_a_partner(db):
    db.execute("CREATE TABLE lines AS SELECT * FROM sales")
    db.execute("CREATE SUMMARY totals AS SELECT count(*), count(DISTINCT basket) FROM lines GROUP BY outlet, promo")
    db.execute("OPTIMIZE lines")
    joined = "lines LEFT JOIN (SELECT id, true AS listed FROM items) i ON id"
    assert checked(db, f"SELECT listed, count(*) FROM {joined} = outlet GROUP BY 1") == {"totals"}
    for query in [
        f"SELECT listed, count(*) FROM {joined} = item GROUP BY 1",
        f"SELECT count(*) FROM {joined} = item WHERE listed IS NULL",
        f"SELECT count(DISTINCT basket) FROM {joined} = outlet AND promo WHERE promo = coalesce(listed, false)",
    ]:
        assert checked(db, query) == set()


def test_a_sum_of_ones_whose_type_cannot_hold_a_count(db):
    assert checked(db, "SELECT sum(CASE WHEN promo THEN 1::decimal(18, 17) END) FROM sales") == set()
    assert checked(db, "SELECT sum(CASE WHEN promo THEN 1.0 END) FROM sales") == {"by_promo"}


def test_a_measure_that_fails_on_some_row_fails_no_other_query(db):
    query = "SELECT outlet, sum(line * 500000000000000) FROM sales WHERE day = '2026-01-01' GROUP BY 1"
    db.execute(f"CREATE SUMMARY huge AS {query}")
    db.execute("OPTIMIZE sales")
    errors = "SELECT count(error) FROM sys.derived WHERE name = 'huge'"
    assert db.execute(errors).fetchall() == [(1,)]
    assert checked(db, query) == set()


@pytest.mark.parametrize("kind", ["timestamp", "timestamptz"])
def test_hours_serve_a_range_of_times_with_the_rows_of_those_that_it_divides(db, kind):
    db.execute(f"CREATE TABLE visits AS SELECT sold::{kind} AS seen, basket, amount FROM sales")
    db.execute("""CREATE SUMMARY hours AS SELECT sum(amount), count(DISTINCT basket) FROM visits
                  GROUP BY date_trunc('hour', seen)""")
    db.execute("OPTIMIZE visits")
    for condition, is_served in [
        ("seen >= '2026-01-03 04:00' AND seen < '2026-01-09'", True),
        ("seen >= '2026-01-03 04:30' AND seen < '2026-01-09'", True),
        ("seen >= '2025-12-03 04:30' AND seen < '2026-01-09'", True),
        ("seen > '2026-01-03 04:00'", True),
        ("seen = '2026-01-03 04:00'", True),
        ("seen <> '2026-01-03 04:00'", True),
        ("seen BETWEEN '2026-01-03' AND '2026-01-09 03:59:59.999999'", True),
        ("seen BETWEEN '2026-01-03' AND '2026-01-09 04:00'", True),
        ("seen < '2026-01-03 04:00' OR seen >= '2026-01-09 02:00'", True),
        ("seen < '2026-01-03 04:00' OR seen >= '2026-01-09 02:10'", True),
        ("seen >= DATE '2026-01-03' AND seen < now()", True),
        ("seen + INTERVAL '10 minutes' >= '2026-01-03 04:00'", False),
        ("seen::date = '2026-01-05' AND extract(hour FROM seen) > 3", True),
    ]:
        for query in [
            f"SELECT date_trunc('week', seen), sum(amount), count(DISTINCT basket) FROM visits WHERE {condition}",
            f"SELECT extract(dow FROM seen), sum(CASE WHEN {condition} THEN amount END) FROM visits",
        ]:
            assert bool(checked(db, query + " GROUP BY 1")) == is_served, query
    checked(db, "SELECT sum(amount) FROM visits WHERE seen IN ('2026-01-03 04:00', '2026-01-04 05:00')")
    db.execute("SET timezone = 'Asia/Kolkata'")
    query = "SELECT date_trunc('hour', seen), sum(amount) FROM visits GROUP BY 1"
    assert bool(checked(db, query)) == (kind == "timestamp")


def random_query(rng):
    # Most keep to the keys of one summary.
    avoided = rng.choice(["aisle|name"] * 3 + ["day|channel|promo|name", "outlet|area|channel|promo|basket", "^$"])

    def allowed(texts):
        return [text for text in texts if not re.search(avoided, str(text))]

    def condition():
        day = f"DATE '2026-01-{rng.randint(1, 28):02}'"
        return rng.choice(allowed([
            f"day >= {day}", f"day < {day}", f"week = {rng.randrange(4)}", f"outlet = {rng.randrange(13)}",
            f"area = 'area {rng.randrange(3)}'", f"aisle = 'aisle {rng.randrange(2)}'", "aisle IS NULL", "promo",
            "NOT promo", "channel IN ('c1', 'c2')", "channel IS NULL", f"(promo OR week < {rng.randrange(4)})",
        ]))  # fmt: skip

    def aggregate():
        opening, value = rng.choice(allowed([
            ("count(DISTINCT ", "basket"), ("count(DISTINCT ", "basket"), ("count(DISTINCT ", "outlet"),
            ("sum(", "amount"), ("sum(", "amount - cost"), ("sum(", "units"), ("count(", "1"), ("count(", "cost"),
            ("avg(", "cost"), ("min(", "amount"), ("max(", "amount"), ("max(", "day"),
        ]))  # fmt: skip
        chosen = [f"CASE WHEN {condition()} THEN {value} END)", f"{value}) FILTER (WHERE {condition()})"]
        return opening + (rng.choice(chosen) if rng.random() < 0.2 else value + ")")

    keys = allowed(["day", "week", "outlet", "area", "channel", "promo", "aisle", "name"])
    groups = rng.sample(keys, rng.randint(0, 2))
    columns = ", ".join(groups + [aggregate() for _ in range(rng.randint(1, 3))])
    star = re.sub("LEFT", lambda _: rng.choice(["LEFT"] * 7 + ["INNER"]), STAR)
    if rng.random() < 0.1:
        star += " JOIN (SELECT id AS other FROM items UNION ALL SELECT id FROM kinds) twice ON other = outlet"
    where = " AND ".join(["true"] + [condition() for _ in range(rng.randint(0, 2))])
    grouping = rng.choice(["GROUP BY {}"] * 3 + ["GROUP BY ROLLUP ({})"]).format(", ".join(groups)) if groups else ""
    return f"SELECT {columns} FROM {star} WHERE {where} {grouping}"


def random_write(rng, step, versions):
    few = f"basket % 13 = {rng.randrange(13)} AND day = DATE '2026-01-{rng.randint(1, 28):02}'"
    moved = "basket" if step < 15 else "line"  # Counts of a basket in two outlets never add up again.
    first = 40_000 + 503 * step
    return rng.choice([
        f"DELETE FROM sales WHERE {few}",
        f"DELETE FROM sales WHERE {few} AND promo",
        f"UPDATE sales SET amount = amount / 2, promo = NOT promo WHERE {few} AND units > 4",
        f"UPDATE sales SET outlet = {rng.randrange(13)} WHERE {moved} = {rng.randrange(8000)}",
        new_lines(first, first + 503),
        new_lines(first, first + 3, basket=rng.randrange(8000)),
        f"UPDATE items SET kind = {rng.randrange(6)} WHERE id = {rng.randrange(38)}",
        f"UPDATE outlets SET area = 'area {rng.randrange(3)}' WHERE id = {rng.randrange(12)}",
        f"RESTORE TABLE sales TO VERSION {rng.choice(versions)}",
        "OPTIMIZE sales",
    ])  # fmt: skip


@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_SUMMARY_SEEDS", "2"))))
def test_random_queries_under_random_writes(cluster, db, seed):
    regions = count(cluster, "summary_regions")
    rng = random.Random(seed)
    db.execute("INSERT INTO items VALUES (-1, 0, 'the least, so it stands for its class')")
    db.execute("UPDATE sales SET item = CASE WHEN promo THEN -1 ELSE 50 END WHERE outlet = 2 AND units = 1")
    db.execute("OPTIMIZE sales")
    versions = [version(db)]
    served = Counter()
    repeated = [random_query(rng), random_query(rng), "SELECT day, count(DISTINCT basket) FROM sales GROUP BY 1"]
    for step in range(25):
        db.execute(random_write(rng, step, versions))
        versions.append(version(db))
        db.execute(f"SET result_reuse = {rng.choice(['on', 'off'])}")
        db.execute(f"SET fused_kernels = {rng.choice(['on', 'on', 'off'])}")
        db.execute(f"SET force_exchange = {rng.choice(['off', 'off', 'shuffle', 'broadcast'])}")
        if rng.random() < 0.25:
            db.execute(f"SET as_of = {rng.choice(versions)}")
        queries = repeated + [random_query(rng) for _ in range(10)]
        for query in queries:
            served["DISTINCT basket" in query] += bool(checked(db, query))
        db.execute("RESET as_of")
        db.execute(f"UPDATE items SET kind = {step % 6} WHERE id = -1")
        db.execute(
            "DELETE FROM items WHERE id = 50" if step % 2 else f"INSERT INTO items VALUES (50, {step % 5}, 'rare')"
        )
        served["moved"] += sum("by_aisle" in checked(db, query) for query in queries if "aisle" in query)
    assert served[True] > 10 and served[False] > 40 and served["moved"] > 0, served
    assert count(cluster, "summary_regions") > regions


def test_a_join_can_look_up_the_rows_of_a_region_or_of_a_mask(db):
    db.execute("CREATE TABLE visits AS SELECT (n % 13)::int AS place, n % 2 AS door FROM range(90000) r(n)")
    before = version(db)
    db.execute("DELETE FROM sales WHERE outlet = 4 AND day = '2026-01-03' AND amount > 500")
    deleted = 40_000 - db.execute("SELECT count(*) FROM sales").fetchone()[0]
    query = f"SELECT count(*) FROM visits JOIN table_changes('sales', {before}, {version(db)}) ON outlet = place"
    assert db.execute(query).fetchone() == (deleted * len(range(4, 90000, 13)),)
    query = """SELECT door, max(amount) FROM (SELECT * FROM visits UNION ALL SELECT * FROM visits) v
               JOIN sales ON outlet = place WHERE channel = 'c1' AND day = '2026-01-03' GROUP BY 1"""
    assert checked(db, query) == {"daily"}


def test_workers_write_the_parts_of_a_large_summary(make_cluster):
    cluster = make_cluster(workers=3)
    with cluster.connect() as db:
        db.execute("""SET result_reuse = off;
            CREATE TABLE items AS SELECT n::int AS id, (n % 400)::int AS kind FROM range(800) r(n);
            CREATE TABLE t WITH (file_rows = 500000) AS SELECT (n % 700)::int AS outlet,
                (hash(n) % 800)::int AS item, floor(n / 2000000)::int AS day, n FROM range(8000000) r(n);
            CREATE SUMMARY large AS SELECT sum(n) FROM t JOIN items ON id = item GROUP BY day, outlet, kind""")
        query = "SELECT kind, day, sum(n) FROM t JOIN items ON id = item WHERE outlet <> 5 GROUP BY 1, 2 ORDER BY 1, 2"
        for change in ["SELECT 1", "UPDATE items SET kind = 9 WHERE id = 3"]:
            db.execute(change)
            db.execute("OPTIMIZE t")
            assert count(cluster, "summary_files_of_workers") > 0
            answers = []
            for derived in ["on", "off"]:
                db.execute(f"SET derived_files = {derived}")
                answers.append(db.execute(query).fetchall())
            assert answers[0] == answers[1]
        assert db.execute("SELECT count(*) FROM sys.queries WHERE served_by = 'large'").fetchone() == (2,)


@pytest.mark.parametrize(
    ("own", "key", "serves"),
    [
        ("bigint", "unnest([id::text, '0' || id])", False),
        ("uuid", "unnest([id::text, replace(id::text, '-', '')])", False),
        ("bigint", "id::decimal(20, 0)", True),
        ("bigint", "id::smallint", True),
        ("text", "id::varchar(40)", True),
    ],
)
def test_a_look_up_repeats_no_row_when_its_key_gets_another_type(cluster, own, key, serves):
    with cluster.connect() as db:
        db.execute(f"""SET dialect = duckdb; SET result_reuse = off;
            CREATE OR REPLACE TABLE loans AS
                SELECT n, lpad((n % 30)::text, 32, '0')::{own} AS book FROM range(9000) r(n);
            CREATE OR REPLACE TABLE books AS SELECT DISTINCT book AS id, n % 3 AS shelf FROM loans""")
        db.execute("CREATE SUMMARY by_shelf AS SELECT sum(n) FROM loans JOIN books ON id = book GROUP BY shelf")
        db.execute(f"CREATE OR REPLACE TABLE books AS SELECT {key} AS id, shelf FROM books")
        db.execute("OPTIMIZE loans")
        assert bool(checked(db, "SELECT sum(n) FROM loans")) == serves


def test_a_summary_looks_up_a_table_of_its_own_transaction(cluster):
    with cluster.connect() as db:
        with db.transaction():
            db.execute("CREATE TABLE trips AS SELECT n, n % 30 AS stop FROM range(9000) r(n)")
            db.execute("CREATE TABLE stops AS SELECT n AS id, n % 3 AS ring FROM range(30) r(n)")
            query = "SELECT count(DISTINCT n) FROM trips JOIN stops ON id = stop GROUP BY ring"
            db.execute(f"CREATE SUMMARY by_ring AS {query}")
        db.execute("OPTIMIZE trips")
        assert checked(db, query) == {"by_ring"}
        assert db.execute("SELECT row_count FROM sys.derived WHERE name = 'by_ring'").fetchall() == [(3,)]
