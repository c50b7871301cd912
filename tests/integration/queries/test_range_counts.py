"""Distinct counts over joins by ranges, with sets that are large enough to fill several partitions (bug 7003)."""

import pytest

CLUSTER_OPTIONS = {"workers": 2}
ROWS = 3_000_000


def count_customers(is_counted):
    return len({i * 7919 % 200_003 for i in range(ROWS) if is_counted(i // 10_000)})


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect(options="-c result_reuse=off") as connection:
        connection.execute(f"""
            CREATE TABLE sales AS SELECT date '2026-01-01' + (i / 10000)::int AS day, i * 7919 % 200003 AS customer_id
                FROM generate_series(0::bigint, {ROWS - 1}) i;
            CREATE TABLE promotions AS SELECT date '2026-01-01' + 30 * i AS first_day,
                date '2026-01-21' + 30 * i AS last_day FROM generate_series(0, 9) i""")
        yield connection


def test_a_value_in_several_ranges_counts_once(db):
    query = "SELECT count(DISTINCT customer_id) FROM sales JOIN promotions ON day BETWEEN first_day AND last_day"
    assert db.execute(query).fetchall() == [(count_customers(lambda day: day % 30 <= 20),)]


def test_a_value_on_several_days_of_one_window_counts_once(db):
    query = """SELECT count(DISTINCT customer_id) FILTER (WHERE customer_id >= 0), count(DISTINCT day)
               FROM sales, (SELECT min(first_day) AS low, max(last_day) AS high FROM promotions) known
               WHERE day BETWEEN low AND high"""
    expected = [(count_customers(lambda day: day <= 290), 291)]
    assert db.execute(query).fetchall() == expected
    db.execute("CREATE SUMMARY daily AS SELECT count(*), distinct_set(customer_id) FROM sales GROUP BY day")
    db.execute("OPTIMIZE sales")
    assert db.execute(query.replace("customer_id >= 0", "day > '2020-01-01'")).fetchall() == expected
