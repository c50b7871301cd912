"""Plans that are kept by their queries' shapes. test_random_reuse.py holds them against new ones at random."""

import itertools

import psycopg
import pytest

from tests.support.metrics import count
from tests.support.reuse import planned_as_written
from tests.support.sessions import commit, sqlstate

schema_numbers = itertools.count()
TOTAL = "SELECT sum(v) FROM t WHERE k >= {}"


@pytest.fixture(params=["on", "off"])
def session(cluster, request):
    schema = f"s{next(schema_numbers)}"
    with cluster.connect(options=f"-c search_path={schema} -c result_reuse={request.param}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t AS SELECT i::INT k, i v FROM range(1, 101) r(i)")
        yield connection


def value(session, query, params=None):
    return session.execute(query, params).fetchone()[0]


def test_other_constants_and_new_files_share_a_plan(cluster, session):
    assert value(session, TOTAL.format(1)) == 5050
    before = count(cluster, "plans_reused")
    assert value(session, TOTAL.format(100)) == 100
    assert value(session, TOTAL.format(101)) is None
    session.execute("INSERT INTO t VALUES (100, 7)")
    assert value(session, TOTAL.format("50 + 49")) == 206
    assert count(cluster, "plans_reused") == before + 3


def test_parameters_share_a_plan_unless_they_are_outside_the_conditions(cluster, session):
    query = "SELECT sum(v * %s) FROM t WHERE k >= %s"
    assert value(session, query, [2, 1]) == 10100
    before = count(cluster, "plans_reused")
    assert value(session, query, [2, 100]) == 200
    assert value(session, query, [3, 100]) == 300
    assert count(cluster, "plans_reused") == before + 1


def test_an_odd_constant_is_planned_by_itself(cluster, session):
    value(session, TOTAL.format(1))
    assert value(session, TOTAL.format(99.4)) == 100
    assert value(session, TOTAL.format("NULL")) is None
    assert sqlstate(session, TOTAL.format("'many'")) == "22P02"
    value(session, TOTAL.format(2))
    before = count(cluster, "plans_reused")
    assert value(session, TOTAL.format(99)) == 199
    assert count(cluster, "plans_reused") == before + 1


@pytest.mark.parametrize(
    "condition",
    ["({}) = 't'", "({})::INT = 1", "CASE WHEN {} THEN 1 END IN (1, 2)", "coalesce({}, false) BETWEEN 't' AND 't'"],
)
def test_a_condition_can_be_the_operand_of_another(session, condition):
    session.execute("CREATE TABLE days AS SELECT DATE '2026-03-01' + k AS day FROM t")
    for day in (4, 9):
        inner = f"day < '2026-03-0{day}'"
        assert value(session, f"SELECT count(*) FROM days WHERE {condition.format(inner)}") == day - 2


def test_rows_beyond_the_statistics_of_a_kept_plan_are_seen(session):
    query = "SELECT count(DISTINCT k) + count(*) FILTER (v IS NULL OR v > 5000) FROM t WHERE k >= {}"
    assert value(session, query.format(1)) == 100
    session.execute("INSERT INTO t VALUES (9000, 6000)")
    assert value(session, query.format(2)) == 101
    session.execute("INSERT INTO t VALUES (50, NULL)")
    assert value(session, query.format(3)) == 101


def test_a_sum_that_once_could_not_overflow_does_not(session):
    large = 2**59
    session.execute(f"CREATE TABLE wide AS SELECT 1 AS k, {large} AS v")
    assert value(session, "SELECT sum(v) FROM wide WHERE k > 0") == large
    session.execute(f"INSERT INTO wide SELECT 1, {large} FROM range(99)")
    assert value(session, "SELECT sum(v) FROM wide WHERE k > -1") == 100 * large


def test_a_plan_follows_views_and_stays_at_a_named_version(session):
    made = commit(session, "CREATE VIEW w AS SELECT k, v FROM t")
    query, past = "SELECT sum(v) FROM w WHERE k >= {}", f"SELECT sum(v) FROM t AT (VERSION => {made}) WHERE k >= {{}}"
    assert value(session, query.format(100)) == value(session, past.format(100)) == 100
    session.execute("CREATE OR REPLACE VIEW w AS SELECT 101 - k AS k, v FROM t; INSERT INTO t VALUES (100, 7)")
    assert value(session, query.format(99)) == 3
    assert value(session, past.format(99)) == 199


def test_a_column_may_be_called_current_date(session):
    session.execute("""CREATE TABLE odd AS SELECT DATE '2000-01-02' AS day, DATE '2000-01-01' AS "current_date", 5 v""")
    for dialect, name, total in [
        ("postgres", '"current_date"', 5),
        ("postgres", "current_date", None),  # There it is a keyword.
        ("duckdb", "current_date", 5),
    ]:
        session.execute(f"SET dialect = {dialect}")
        for days in (0, 1):
            assert value(session, f"SELECT sum(v) FROM odd WHERE day >= {name} + {days}") == total


def test_a_kept_plan_needs_the_grant_each_time(cluster, session):
    schema = value(session, "SELECT current_schema()")
    session.execute(f"CREATE USER u{schema} PASSWORD 'secret'; GRANT READ ON t TO u{schema}")
    with cluster.connect(user=f"u{schema}", password="secret", options=f"-c search_path={schema}") as user:
        assert [value(user, TOTAL.format(first)) for first in (100, 99)] == [100, 199]
        session.execute(f"REVOKE READ ON t FROM u{schema}")
        assert sqlstate(user, TOTAL.format(98)) == "42501"


def test_a_list_guards_a_later_cast(session):
    session.execute("CREATE TABLE mixed AS SELECT i k, if(i % 5 = 1, 'none', (i % 9)::TEXT) s FROM range(300000) r(i)")
    query = "SELECT sum(k) FROM mixed WHERE k IN ({}, 13) AND s::INT > 5"
    assert value(session, planned_as_written(query.format(7))) == 7
    assert [value(session, query.format(k)) for k in (7, 8)] == [7, 8]


@pytest.mark.parametrize(
    "query",
    [
        "/* request {0} */ SELECT k FROM t /* of tile {0} */ WHERE k = {0}; -- {0}",
        "WITH w AS (SELECT k, rank() OVER (ORDER BY v) AS n FROM t WHERE k <= {0}) SELECT max(n) FROM w",
        "SELECT sum(CASE WHEN k = {0} THEN v END) AS s FROM t WHERE k = {0} OR k IN (1, 2, 3, 4, 5)",
        "SELECT max(s) FROM (SELECT sum(v) AS s FROM t WHERE k BETWEEN {0} AND {0} GROUP BY ROLLUP (k)) AS r",
        "SELECT k FROM t WHERE v IN (SELECT max(k) FROM t WHERE k <= {0})",
        "SELECT max(k) FROM (VALUES (10), (20), (30)) AS series (n) JOIN t ON k = n WHERE v <= {0}",
        "WITH limits AS (SELECT 50 AS most) SELECT max(k) FROM t, limits WHERE k < most AND v <= {0}",
        "SELECT count(*) FROM days WHERE CAST(noon AS DATE) < DATE '2026-01-01' + {0}",
    ],
)
def test_what_tools_write_shares_a_plan(cluster, session, query):
    session.execute("CREATE TABLE days AS SELECT TIMESTAMP '2026-01-01 12:00' + k * INTERVAL '1 day' AS noon FROM t")
    session.execute("INSERT INTO days VALUES ('2026-01-01 12:00')")
    assert value(session, query.format(10)) == 10
    before = count(cluster, "plans_reused")
    assert [value(session, query.format(k)) for k in (20, 30)] == [20, 30]
    assert count(cluster, "plans_reused") == before + 2


def test_an_open_condition_filters_both_sides_of_a_join(session):
    plan = session.execute("EXPLAIN SELECT a.v, b.v FROM t a LEFT JOIN t b USING (k) WHERE a.k = 7").fetchall()
    assert sum("Filters: k=7" in line for (line,) in plan) == 2


def test_a_known_shape_hides_no_error(session):
    value(session, TOTAL.format(1))
    assert [sqlstate(session, TOTAL.format(constant)) for constant in ("1 +", "absent(1)")] == ["42601", "42883"]
    assert sqlstate(session, "SELECT varve_open_condition(k, 0::UBIGINT) FROM t WHERE k = 1") == "42501"


def test_no_user_gets_a_constant_that_was_computed_for_another(cluster, session):
    schema = value(session, "SELECT current_schema()")
    own = "split_part(current_user(), '_', 2)::INT"
    for number in (1, 2):
        session.execute(f"CREATE USER {schema}_{number} PASSWORD 'secret'; GRANT READ ON t TO {schema}_{number}")
        with cluster.connect(user=f"{schema}_{number}", password="secret", options=f"-c search_path={schema}") as user:
            assert user.execute(f"SELECT k FROM t WHERE k = {own} OR v = {own}").fetchall() == [(number,)]


@pytest.mark.parametrize(
    ("shown", "groups", "rows"),
    [
        ("k>5", "ROLLUP (k > 5, k)", 96),
        ("k IN (1, 2)", "CUBE (k in (1, 2), k)", 3),
        ("k > 5", "GROUPING SETS ((1), (k > 05))", 2),
        ("k = -(-1)", "ROLLUP (k=-(-1), k)", 2),
    ],
)
def test_a_key_of_grouping_sets_is_found_in_any_spelling(session, shown, groups, rows):
    assert value(session, f"SELECT count(*) FROM (SELECT {shown} AS a FROM t GROUP BY {groups}) g WHERE a") == rows


def test_a_parameter_may_have_leading_zeros(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE padded AS SELECT i::INT AS shop FROM range(1, 4) t(i)")
        for shop in 1, 2, 3:
            ask = psycopg.RawCursor(db).execute
            assert ask("SELECT shop FROM padded WHERE shop = $01", [shop]).fetchall() == [(shop,)]
            assert len(ask("SELECT shop FROM padded LIMIT $01", [shop]).fetchall()) == shop


CLOCKS = [
    "now() - INTERVAL '{} day'",
    "CURRENT_TIMESTAMP - INTERVAL '{}' DAY",
    "current_date - {}",
    "LOCALTIMESTAMP - make_interval(days => {})",
    "statement_timestamp() - {} * INTERVAL '1 day'",
    "CAST(CAST((NOW() + INTERVAL '-{} day') AS date) AS timestamp with time zone)",
    "now() - (extract(year FROM now())::int / 3000 + {}) * INTERVAL '1 day'",
    """((SELECT ((DATE_TRUNC('day', CURRENT_TIMESTAMP AT TIME ZONE 'Europe/Paris') + (-{} || ' day')::INTERVAL)
        AT TIME ZONE 'Europe/Paris')))""",
]


@pytest.mark.parametrize("clock", CLOCKS)
def test_the_clock_is_open_in_any_spelling(cluster, session, clock):
    session.execute("SET dialect = postgres")
    session.execute("CREATE TABLE events AS SELECT now() - (10 * k - 5) * INTERVAL '1 day' AS at FROM t")
    query = f"SELECT count(*) FROM events WHERE (events.at) >= {clock}"
    assert value(session, query.format(10)) == 1
    before = count(cluster, "plans_reused")
    assert [value(session, query.format(days)) for days in (20, 30, 40)] == [2, 3, 4]
    assert count(cluster, "plans_reused") == before + 3


def test_a_kept_condition_reads_the_clock_anew(session):
    session.execute("SET dialect = postgres")
    session.execute("CREATE TABLE events AS SELECT now() + INTERVAL '2 seconds' AS due")
    due = value(session, "SELECT due FROM events")
    is_past = False
    while not is_past:
        with session.transaction():
            is_past = value(session, "SELECT now()") >= due
            assert value(session, "SELECT count(*) FROM events WHERE due <= (SELECT now())") == is_past


def test_a_plan_with_the_clock_is_made_anew_when_it_is_out_of_date(cluster, session):
    session.execute("CREATE TABLE events AS SELECT current_date - k AS day, k FROM t")
    query = "SELECT count(*) FROM events WHERE day > CAST(now() - INTERVAL '500 day' AS date) AND k <= {}"
    assert value(session, query.format(1)) == 1
    session.execute("INSERT INTO events SELECT day, k + 1000 FROM events, range(9)")
    assert value(session, query.format(2)) == 2
    before = count(cluster, "plans_reused")
    assert value(session, query.format(3)) == 3
    assert count(cluster, "plans_reused") == before + 1


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(v) FROM (SELECT * FROM wide) w WHERE k = {}",
        "WITH w AS (SELECT * FROM wide) SELECT sum(w.v) FROM w JOIN t USING (k) WHERE k = {}",
        "SELECT sum(v) FROM wide WHERE k = {} AND reference IS NOT NULL",
    ],
)
def test_a_write_to_unread_columns_or_of_a_greater_text_keeps_the_plan(cluster, session, query):
    session.execute("CREATE TABLE wide AS SELECT k, v, 1::BIGINT AS revision, 'r1' AS reference FROM t")
    assert value(session, query.format(5)) == 5
    session.execute("UPDATE wide SET revision = 1000000, reference = 'r2' WHERE k = 50")
    before = count(cluster, "plans_reused")
    assert value(session, query.format(6)) == 6
    assert count(cluster, "plans_reused") == before + 1


def test_an_inner_join_of_just_two_large_tables_keeps_its_plan(cluster):
    query = "SELECT count(*) FROM heads JOIN items USING (k) WHERE heads.shop = {}"
    with cluster.connect() as session:
        for table in ("heads", "items"):
            session.execute(f"CREATE TABLE {table} AS SELECT i AS k, i % 100 AS shop FROM range(1100000) r(i)")
        assert value(session, query.format(1)) == 11000
        before = count(cluster, "plans_reused")
        assert value(session, query.format(100)) == 0
        assert count(cluster, "plans_reused") > before


@pytest.mark.parametrize("clock", ["now()", "date_trunc('day', now())", "current_timestamp", "(SELECT now())"])
def test_the_clock_gives_its_type_to_the_quoted_times_of_its_list(session, clock):
    """Bug 7007."""
    session.execute("SET dialect = postgres; CREATE TABLE readings (id int, taken_at timestamp, day date)")
    session.execute("INSERT INTO readings VALUES (8, '2026-03-01 08:00', '2026-03-01'), (10, '2026-03-01 10:00', NULL)")
    for condition, expected in [
        (f"taken_at IN ('2026-03-01 10:00+02', {clock})", [(8,)]),
        (f"taken_at IN ('2026-03-01 12:00+02', {clock})", [(10,)]),
        (f"NOT (taken_at IN ('2026-03-01 10:00+02', {clock}))", [(10,)]),
        (f"day IN ('2026-03-01 00:30', {clock})", []),
    ]:
        assert session.execute(f"SELECT id FROM readings WHERE {condition}").fetchall() == expected, condition
