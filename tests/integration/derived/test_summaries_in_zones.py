"""A summary by the hours of UTC serves the days and hours of other zones."""

import pytest

from tests.support.summaries import checked

# The clocks change in Europe, in North America and in Australia during these weeks.
SALES = """CREATE TABLE sales AS SELECT i % 3 AS shop, i % 97 AS amount, i / 40 AS basket,
    CASE WHEN i % 1000 > 0 THEN timestamptz '2026-03-01 00:00+00' + i * interval '17 seconds' END AS sold_at
  FROM generate_series(1, 220000) t(i)"""
# {local} is a time without a zone.
IN_A_ZONE = [
    "SELECT ({local})::date, sum(amount) FROM sales GROUP BY 1",
    "SELECT date_trunc('week', {local}), shop, count(*) FROM sales WHERE sold_at >= '2026-03-08' GROUP BY 1, 2",
    "SELECT to_char(date_trunc('month', {local}), 'YYYY-MM'), sum(amount) FROM sales GROUP BY 1",
    """SELECT extract(isodow FROM at), extract(week FROM at), count(*)
         FROM (SELECT {local} AS at FROM sales) s GROUP BY 1, 2""",
    "SELECT shop, sum(amount) FROM sales WHERE {local} >= '2026-03-29' AND {local} < '2026-04-06' GROUP BY 1",
    "SELECT shop, sum(amount) FROM sales WHERE ({local})::date = '2026-03-29' GROUP BY 1",
]
WITHIN_DAYS = [
    "SELECT extract(hour FROM {local}), sum(amount) FROM sales GROUP BY 1",
    "SELECT ({local} - interval '4 hours')::date, sum(amount) FROM sales GROUP BY 1",
]
ONLY_RIGHT = [
    "SELECT extract(minute FROM {local}), sum(amount) FROM sales GROUP BY 1",
    "SELECT ({local})::date, count(DISTINCT basket) FROM sales GROUP BY 1",
    "SELECT shop, sum(amount) FROM sales WHERE {local} > '2026-03-29 02:20' GROUP BY 1",
    "SELECT (({local}) AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kathmandu')::date, sum(amount) FROM sales GROUP BY 1",
    """SELECT at::date, count(*) FROM (SELECT {local} AS at FROM sales
         UNION ALL SELECT sold_at AT TIME ZONE 'Asia/Kathmandu' FROM sales) s GROUP BY 1""",
]
WHOLE_HOURS = ["Europe/Berlin", "America/Los_Angeles", "Australia/Sydney"]
OTHERS = ["Asia/Kolkata", "Asia/Kathmandu", "Australia/Adelaide", "Australia/Lord_Howe", "America/St_Johns"]


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect(options="-c dialect=postgres -c result_reuse=off") as connection:
        connection.execute(SALES)
        connection.execute("""CREATE SUMMARY hours AS SELECT count(*), sum(amount), count(DISTINCT basket) FROM sales
                              GROUP BY date_trunc('hour', sold_at), shop""")
        connection.execute("OPTIMIZE sales")
        yield connection


@pytest.mark.parametrize("zone", WHOLE_HOURS + OTHERS)
@pytest.mark.parametrize("is_of_session", [False, True])
def test_hours_serve_local_times(db, zone, is_of_session):
    db.execute(f"SET TimeZone = '{zone if is_of_session else 'UTC'}'")
    local = "sold_at::timestamp" if is_of_session else f"(sold_at AT TIME ZONE '{zone}')"
    queries = [query.format(local=local) for query in IN_A_ZONE + WITHIN_DAYS]
    if is_of_session:
        queries.append("SELECT date_trunc('day', sold_at), sold_at::date, sum(amount) FROM sales GROUP BY 1, 2")
    unserved = [query for query in queries if not checked(db, query)]
    assert zone in OTHERS or not unserved
    for query in ONLY_RIGHT:
        checked(db, query.format(local=local))


def test_the_hour_in_which_a_local_day_begins_is_read_as_rows(db):
    db.execute("SET TimeZone = 'Asia/Kolkata'")
    assert checked(db, "SELECT sold_at::date, sum(amount) FROM sales GROUP BY 1")
