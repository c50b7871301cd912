"""A window of facts with a feed is sent to its join, since no worker's index of the whole table would last."""

import duckdb
import pytest

CLUSTER_OPTIONS = {"workers": 2}
KEY = "md5(({})::VARCHAR)::UUID"
TIME = "TIMESTAMP '2026-01-01' + INTERVAL (i % 5000) HOUR"
# Keys repeat and are NULL in both, and some refunds have no order.
TABLES = [
    f"""CREATE TABLE orders AS SELECT {KEY.format("nullif(i % 1990000, 77)")} AS id, i % 7 AS shop,
        {KEY.format("i % 700000")} AS customer FROM range(2000000) r(i)""",
    f"""CREATE TABLE refunds AS SELECT {KEY.format("nullif(i % 690000 * 3, 9)")} AS id, {TIME} AS paid_at,
        i % 13 AS amount FROM range(700000) r(i)""",
    f"CREATE TABLE customers AS SELECT {KEY.format('i')} AS id, {TIME} AS paid_at FROM range(700000) r(i)",
]
LOADS = [
    f"INSERT INTO refunds VALUES ({KEY.format(5)}, '2026-01-02', 1000), (NULL, '2026-01-02', 1), (NULL, NULL, 1)",
    f"INSERT INTO customers VALUES ({KEY.format(-1)}, '2026-01-02')",
]
WEEK = "paid_at >= '2026-01-01' AND paid_at < '2026-01-08'"
JOIN = f"SELECT shop, count(*), sum(amount) FROM orders JOIN refunds USING (id) WHERE {WEEK} GROUP BY 1"


def is_indexed_whole(cluster, query, table):
    return any(f"Table: {table}" in line and "every worker" in line for (line,) in cluster.sql(f"EXPLAIN {query}"))


@pytest.fixture(scope="module")
def plain(cluster):
    with duckdb.connect() as db:
        for statement in TABLES:
            db.execute(statement)
            cluster.sql(statement.replace(" AS SELECT", " WITH (auto_compact = false) AS SELECT", 1))
        assert is_indexed_whole(cluster, JOIN, "refunds")
        for statement in LOADS:
            db.execute(statement)
            cluster.sql(statement)
        yield db


def test_only_facts_lose_their_place_after_a_load(cluster, plain):
    assert not is_indexed_whole(cluster, JOIN, "refunds")
    by_customer = f"SELECT shop, count(*) FROM orders JOIN customers c ON customer = c.id WHERE {WEEK} GROUP BY 1"
    assert is_indexed_whole(cluster, by_customer, "customers")


@pytest.mark.parametrize(
    "query",
    [
        JOIN,
        f"SELECT shop, count(*), sum(amount) FROM orders o LEFT JOIN refunds r ON o.id = r.id AND {WEEK} GROUP BY 1",
        f"SELECT shop, count(*), sum(amount) FROM refunds LEFT JOIN orders USING (id) WHERE {WEEK} GROUP BY 1",
        f"SELECT shop, count(*) FROM orders WHERE id IN (SELECT id FROM refunds WHERE {WEEK}) GROUP BY 1",
        f"SELECT shop, count(*) FROM orders o WHERE NOT EXISTS (FROM refunds WHERE id = o.id AND {WEEK}) GROUP BY 1",
    ],
)
def test_the_answers_stay(cluster, plain, query):
    assert cluster.sql(f"{query} ORDER BY ALL") == plain.execute(f"{query} ORDER BY ALL").fetchall()


def test_a_policy_still_hides_the_rows_that_are_sent(cluster, plain):
    cluster.sql("CREATE USER clerk PASSWORD 'p'; GRANT READ ON WAREHOUSE main TO clerk")
    cluster.sql("GRANT SELECT ON orders, refunds TO clerk")
    cluster.sql("ALTER TABLE refunds ENABLE ROW LEVEL SECURITY; CREATE POLICY small ON refunds USING (amount < 5)")
    expected = plain.execute(JOIN.replace("WHERE", "WHERE amount < 5 AND") + " ORDER BY ALL").fetchall()
    with cluster.connect(user="clerk", password="p") as clerk:
        assert clerk.execute(f"{JOIN} ORDER BY ALL").fetchall() == expected
