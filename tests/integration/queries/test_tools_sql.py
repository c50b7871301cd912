"""What BI tools write gets PostgreSQL's answer, from the kernels and from the general path."""

import collections
import itertools

import psycopg
import pytest

from tests.support.sessions import sqlstate

TABLES = """
CREATE TABLE shops AS SELECT i AS shop,
    (ARRAY['America/New_York', 'Europe/Paris', 'Asia/Kolkata', 'Australia/Sydney', 'UTC', '-03', NULL])[1 + i % 7]
    AS zone
  FROM generate_series(0, 39) t(i);
CREATE TABLE sales AS SELECT i AS line, nullif(i % 43, 42) AS shop, i % 11 AS quantity,
    CASE WHEN i % 501 > 0 THEN md5((i / 3)::text)::uuid END AS order_id, 'order-' || i / 3 AS order_ref,
    CASE WHEN i % 997 > 0 THEN timestamptz '2026-03-01 00:00+00' + i * 7919 % 40000 * interval '97 s' END AS sold_at
  FROM generate_series(1, 40000) t(i);
CREATE TABLE odd_sales AS SELECT i AS line, i % 43 AS shop, i % 11 AS quantity, (ARRAY['infinity', '-infinity', NULL,
    '1969-12-31 23:30+00', '2026-03-20 00:00+00', '1950-07-01 12:00+00', '2026-03-29 01:00+00'])[1 + i % 7]::timestamptz
    AS sold_at
  FROM generate_series(1, 3000) t(i);
CREATE TABLE orders AS SELECT md5(i::text)::uuid AS order_id, 'order-' || i AS order_ref, i AS number, i % 40 AS shop,
    CASE WHEN i % 9 > 0 THEN (i % 700 / 100.0 - 1)::numeric(9, 2) END AS tip
  FROM generate_series(0, 14000) t(i);
-- Some windows overlap, some leave gaps, and some ends are open or infinite.
CREATE TABLE plans AS SELECT i % 37 AS shop, i AS plan, i % 5 AS grade,
    CASE WHEN i % 17 > 0 THEN timestamptz '2026-03-01 00:00+00' + i / 37 * interval '19 days' END AS since,
    CASE WHEN i = 100 THEN 'infinity' WHEN i < 80
      THEN timestamptz '2026-03-01 00:00+00' + (i / 37 * 19 + 18 + i % 3) * interval '1 day' END AS until
  FROM generate_series(0, 110) t(i);
CREATE TABLE one_plan AS SELECT * FROM plans WHERE plan < 37;
CREATE TABLE grades AS SELECT i AS grade, 'grade ' || i AS label FROM generate_series(0, 3) t(i);
CREATE TABLE spine AS SELECT CASE WHEN i <> 20 THEN date '2026-02-20' + i END AS day FROM generate_series(0, 70) t(i);
"""


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with (
        cluster.connect(options="-c dialect=postgres") as ours,
        psycopg.connect(postgres_dsn, autocommit=True) as theirs,
    ):
        for db in ours, theirs:
            db.execute("SET TimeZone = 'UTC'")
            db.execute(TABLES)
        ours.execute("SET result_reuse = off")
        yield ours, theirs


def compare(both, query):
    ours, theirs = both
    expected = collections.Counter(theirs.execute(query).fetchall())
    assert expected
    for fused in "off", "on":
        ours.execute(f"SET fused_kernels = {fused}")
        assert collections.Counter(ours.execute(query).fetchall()) == expected, f"fused_kernels = {fused}"


def paths(both, query):
    return [line.strip() for (line,) in both[0].execute(f"EXPLAIN {query}") if "Path:" in line]


@pytest.mark.parametrize("table", ["sales", "odd_sales"])
@pytest.mark.parametrize(
    "time",
    [
        "sold_at AT TIME ZONE zone",
        "(sold_at AT TIME ZONE 'UTC') AT TIME ZONE zone",
        "date_trunc('day', sold_at, zone)",
        "(sold_at AT TIME ZONE zone)::date",
        "sold_at AT TIME ZONE CASE WHEN quantity < 5 THEN zone ELSE 'America/Sao_Paulo' END",
        "sold_at AT TIME ZONE 'Australia/Sydney'",
    ],
)
def test_a_zone_may_come_from_a_column(both, table, time):
    compare(both, f"SELECT line, ({time})::text FROM {table} LEFT JOIN shops USING (shop)")


def test_an_unknown_zone_is_refused_only_for_a_row_that_has_it(both):
    hours = "SELECT count(DISTINCT sold_at AT TIME ZONE CASE WHEN shop = 7 THEN 'Nowhere' ELSE 'UTC' END) FROM sales"
    compare(both, f"{hours} WHERE shop <> 7")
    assert sqlstate(both[0], hours) is not None


STARTS = ["sold_at >= since", "(since IS NULL OR since <= sold_at)", "(sold_at > since OR since IS NULL)"]
ENDS = [
    "(sold_at < until OR until IS NULL)",
    "(until IS NULL OR until >= sold_at)",
    "sold_at < coalesce(until, '2030-01-01')",
]


@pytest.mark.parametrize(("start", "end"), itertools.product(STARTS, ENDS))
@pytest.mark.parametrize(("table", "plans"), [("sales", "plans"), ("odd_sales", "plans"), ("sales", "one_plan")])
def test_a_left_join_by_a_window_of_validity_is_fused(both, table, plans, start, end):
    source = f"{table} s LEFT JOIN {plans} p ON p.shop = s.shop AND {start} AND {end}"
    totals = f"SELECT s.shop, plan, count(*), sum(line) FROM {source} GROUP BY 1, 2"
    compare(both, totals)
    assert paths(both, totals) == ["Path: fused"]


@pytest.mark.parametrize("plans", ["plans", "one_plan"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT line, plan FROM {}",
        "SELECT label, count(*), sum(line) FROM {} JOIN grades USING (grade) WHERE label <> 'grade 1' GROUP BY 1",
        "SELECT label, count(*), sum(line) FROM {} LEFT JOIN grades USING (grade) GROUP BY 1",
        "SELECT s.shop, count(*) FILTER (WHERE grade > 1) FROM {} GROUP BY 1",
        "SELECT count(*), sum(line) FROM {} WHERE plan IS NULL AND sold_at >= '2026-03-10'",
        "SELECT p.grade::text, count(DISTINCT line) FROM {} AND quantity < 7 AND grade <> 2 GROUP BY 1",
        "SELECT plan, count(*) FROM {} AND (quantity < 7 OR grade = 2) GROUP BY 1",
    ],
)
def test_later_steps_see_the_partner_of_its_time(both, plans, query):
    compare(both, query.format(f"sales s LEFT JOIN {plans} p ON p.shop = s.shop AND {STARTS[0]} AND {ENDS[0]}"))


@pytest.mark.parametrize("table", ["sales", "odd_sales"])
@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
@pytest.mark.parametrize(
    "condition",
    [
        "date_trunc('day', sold_at) <= day AND date_trunc('day', sold_at) > day - make_interval(days => 7)",
        "sold_at >= day AND sold_at < day + 1",
        "sold_at::date BETWEEN day AND day + 2 AND day > '2026-03-15'",
        "sold_at < day",
        "sold_at >= day AND sold_at < day + 3 AND quantity < extract(day FROM day)",
    ],
)
def test_a_join_by_ranges_alone(both, table, join, condition):
    source = f"{table} {join} spine ON {condition}"
    compare(both, f"SELECT day, count(*), sum(line), count(DISTINCT shop) FROM {source} GROUP BY 1")


def test_a_join_by_ranges_is_fused(both):
    assert paths(both, "SELECT day, sum(line) FROM sales JOIN spine ON sold_at < day GROUP BY 1") == ["Path: fused"]


@pytest.mark.parametrize("key", ["order_id", "order_ref"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT number, line FROM orders o JOIN sales s USING ({0}) WHERE o.shop = 7",
        "SELECT number FROM orders WHERE {0} IN (SELECT {0} FROM sales WHERE line % 100 = 1)",
        "SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT FROM sales s WHERE s.{0} = o.{0} AND line < 900)",
        "SELECT number FROM orders JOIN (SELECT DISTINCT {0}, shop FROM sales) s USING (shop, {0})",
        "SELECT number FROM orders WHERE {0} = (SELECT min({0}::text) FROM orders)::text::{1}",
        "SELECT number FROM orders WHERE order_id = 'c4ca4238-a0b9-2382-0dcc-509a6f75849b' AND {0} IS NOT NULL",
    ],
)
def test_two_facts_are_joined_by_a_wide_key(both, key, query):
    compare(both, query.format(key, "uuid" if key == "order_id" else "text"))


def symmetric_sum(value, key):
    """As Looker writes it for PostgreSQL."""
    hashed = f"""('x' || MD5({key}::varchar))::bit(64)::bigint::DECIMAL(65,0) *18446744073709551616
        + ('x' || SUBSTR(MD5({key}::varchar),17))::bit(64)::bigint::DECIMAL(65,0)"""
    return f"""(SUM(DISTINCT (CAST(FLOOR({value}*(1000000*1.0)) AS DECIMAL(65,0))) + {hashed})
        - SUM(DISTINCT {hashed}))"""


@pytest.mark.parametrize(
    "key", ["o.order_id", "o.order_ref", "number", "(number / 10.0)", "CASE WHEN o.shop < 3 THEN number END"]
)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT ({} / (1000000*1.0))::text, count(line) FROM {}",
        "SELECT quantity, COALESCE(CAST({} AS FLOAT8) / 1000000, 0), count(DISTINCT number) FROM {} GROUP BY 1",
        "SELECT o.shop, {0} FROM {1} GROUP BY 1 HAVING {0} > 0",
        "SELECT {} FROM {} WHERE number < 0",
    ],
)
def test_a_symmetric_sum_counts_each_key_once(both, key, query):
    source = "orders o LEFT JOIN sales s ON s.order_id = o.order_id"
    compare(both, query.format(symmetric_sum("COALESCE(tip, 0)", key), source))


@pytest.mark.parametrize(("value", "key"), [("COALESCE(tip, 0)", "shop"), ("tip", "number")])
def test_a_symmetric_sum_whose_hashes_do_not_cancel_is_refused(both, value, key):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="primary key"):
        both[0].execute(f"SELECT {symmetric_sum(value, key)} FROM orders")


@pytest.mark.parametrize("test", ["IS DISTINCT FROM", "IS NOT DISTINCT FROM"])
@pytest.mark.parametrize(
    ("table", "one", "other"),
    [
        ("sales", "shop", "quantity"),
        ("sales", "shop", "nullif(quantity, 0)"),
        ("sales", "line % 11", "quantity"),
        ("sales", "nullif(shop, quantity)", "shop"),
        ("sales", "quantity > 4", "shop > 4"),
        ("odd_sales", "sold_at", "CASE WHEN line % 3 > 0 THEN timestamptz 'infinity' END"),
        ("orders", "tip", "nullif(shop - 1, 2)::numeric(9, 2)"),
    ],
)
def test_nulls_are_not_distinct(both, table, one, other, test):
    compare(both, f"SELECT ({one}) {test} ({other}), count(*), sum(shop) FROM {table} GROUP BY 1")
