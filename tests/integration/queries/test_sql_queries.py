"""Planning from a client's side: pruning, parameters, the session's values and errors, against plain DuckDB."""

import datetime
import random
import re
from decimal import Decimal

import duckdb
import psycopg
import pytest

CLUSTER_OPTIONS = {"dialect": "duckdb"}
STEM = "a" * 63 + "é" + "a" * 235
TABLES = {
    "days": """SELECT range::INT AS id, DATE '2026-03-01' + (range // 10)::INT AS day,
                      TIMESTAMP '2026-03-01' + to_minutes(range * 144) AS seen, (range / 4)::DECIMAL(12,2) AS price,
                      chr(97 + (range // 10)::INT) || range AS name, CASE WHEN range < 90 THEN range % 3 END AS kind
               FROM range(100)""",
    "floats": "FROM unnest([7, 'nan'::DOUBLE, 7]) f(x)",
    "strings": f"FROM unnest(['{STEM}b', '{STEM}y']) s(x)",
}


@pytest.fixture(scope="module")
def oracle(cluster):
    with duckdb.connect() as plain:
        plain.execute("SET TimeZone = 'UTC'; PRAGMA disable_optimizer")
        for name, rows in TABLES.items():
            plain.execute(f"CREATE TABLE {name} AS {rows}")
            options = "WITH (file_rows = 10, cluster_by = 'id')" if name == "days" else ""
            cluster.sql(f"CREATE TABLE {name} {options} AS {rows}")
        yield plain


@pytest.fixture
def session(cluster, oracle):
    with cluster.connect() as connection:
        yield connection


def files_scanned(session, condition, params=None):
    plan = "\n".join(line for (line,) in session.execute(f"EXPLAIN FROM days WHERE {condition}", params))
    return int(re.search(r"(\d+) of 10 files", plan)[1])


@pytest.mark.parametrize(
    ("condition", "files"),
    [
        ("id = 15", 1),
        ("day BETWEEN '2026-03-02' AND '2026-03-04'", 3),
        ("id IN (1, 3, 5, 7, 9, 99)", 2),
        ("id < 5 OR price > 24", 2),
        ("name LIKE 'c2%'", 1),
        ("kind IS NULL", 1),
        ("kind IS NOT NULL", 9),
        ("seen::DATE = '2026-03-05'", 1),
        ("seen > TIMESTAMPTZ '2026-03-10 12:00:00+00'", 2),
        ("day > TIMESTAMP '2026-03-10' - INTERVAL 12 HOUR", 2),
    ],
)
def test_pruning_skips_files_and_no_rows(session, oracle, condition, files):
    query = f"FROM days WHERE {condition} ORDER BY id"
    assert session.execute(query).fetchall() == oracle.sql(query).fetchall()
    assert files_scanned(session, condition) == files


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM floats WHERE x <> 7",
        "SELECT count(*) FROM floats WHERE x > 100",
        "SELECT count(*) FROM floats WHERE x = 7",
        "SELECT max(x)::TEXT FROM floats",
        f"SELECT count(*) FROM strings WHERE x = '{STEM}y'",
        "SELECT min(x), max(x) FROM strings",
        "SELECT count(*), count(kind) FROM days WHERE kind IS DISTINCT FROM 1",
        "SELECT count(*) FROM days WHERE kind IS DISTINCT FROM 1 OR kind = 5",
        "SELECT count(*) FROM days WHERE name LIKE 'c_1'",
        "SELECT id FROM days WHERE id > 1000",
        "PIVOT days ON kind USING sum(price) GROUP BY day ORDER BY day",
        "FROM (UNPIVOT (SELECT id, kind FROM days) ON id, kind) ORDER BY ALL",
        "SELECT column_name, min, max, count FROM (SUMMARIZE days)",
        "WITH c AS NOT MATERIALIZED (FROM days) SELECT count(*) FROM c a JOIN c b ON a.id = b.id + 1 WHERE b.id < 20",
        "SELECT id, (SELECT max(id) FROM days b WHERE b.day < a.day) FROM days a ORDER BY 1",
        "FROM query_table('days') ORDER BY id DESC LIMIT 3",
    ],
)
def test_answers_equal_plain_duckdb(session, oracle, query):
    assert session.execute(query).fetchall() == oracle.sql(query).fetchall()


def random_condition(rng, values, depth=2):
    if depth > 0 and rng.random() < 0.7:
        left, right = (random_condition(rng, values, depth - 1) for _ in range(2))
        return rng.choice([f"({left}) OR ({right})", f"({left}) AND ({right})", f"NOT ({left})"])
    a, b = rng.choices(values, k=2)
    operator = rng.choice(["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"])
    rare = rng.choice(["x IS NULL", "x IS NOT NULL", f"x IN ({a}, {b})", f"x BETWEEN {a} AND {b}"])
    return rng.choice([f"x {operator} {a}", f"{a} {operator} x", rare])


@pytest.mark.parametrize(
    ("kind", "literals"),
    [
        ("INT", ["7"]),
        ("TINYINT", ["-128", "0", "1", "127"]),
        ("DOUBLE", ["-inf", "-0.0", "7", "nan"]),
        ("DATE", ["-infinity", "1969-12-31", "2026-03-01", "infinity"]),
        ("TEXT", ["", "a", "é", f"{STEM}b", f"{STEM}y"]),
        ("BOOLEAN", ["false", "true"]),
    ],
    ids=lambda case: case if isinstance(case, str) else "",
)
def test_random_filters_agree_with_plain_duckdb(session, oracle, kind, literals):
    rng = random.Random(kind)
    values = [f"'{literal}'::{kind}" for literal in literals] + [f"NULL::{kind}"]
    rows = "FROM (VALUES " + ", ".join(f"({i}, {rng.choice(values)})" for i in range(24)) + ") v(id, x)"
    session.execute(f"CREATE TABLE random_{kind} WITH (file_rows = 2) AS {rows}")
    oracle.execute(f"CREATE TABLE random_{kind} AS {rows}")
    for _ in range(200):
        query = f"SELECT id FROM random_{kind} WHERE {random_condition(rng, values)} ORDER BY id"
        assert session.execute(query).fetchall() == oracle.sql(query).fetchall(), query


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize(
    ("condition", "value", "count", "files"),
    [
        ("id = {}", 15, 1, 1),
        ("day = {}", datetime.date(2026, 3, 2), 10, 1),
        ("day = {}", "2026-03-02", 10, 1),
        ("seen < {}", datetime.datetime(2026, 3, 2), 10, 1),
        ("price < {}", Decimal("0.25"), 1, 1),
        ("price < {}", Decimal("0.251"), 2, 1),
        ("name = {}", "b12' OR ''='", 0, 1),
        ("name LIKE {}", "b%", 10, 1),
        ("id = ANY({})", [1, 15], 2, 2),
        ("name = ANY({})", ["a1", "b15"], 2, 2),
    ],
)
def test_parameters_are_values_that_prune(session, placeholder, condition, value, count, files):
    condition = condition.format(placeholder)
    for prepare in (False, True):
        rows = session.execute(f"SELECT count(*) FROM days WHERE {condition}", [value], prepare=prepare).fetchall()
        assert rows == [(count,)]
    assert files_scanned(session, condition, [value]) == files


def test_a_described_statement_keeps_its_promise(session):
    server = session.pgconn
    server.prepare(b"s", b"SELECT price * $1, strftime(day, $2) FROM days WHERE id = $3")
    described = server.describe_prepared(b"s")
    result = server.exec_prepared(b"s", [b"1.5", b"%d", b"10"])
    assert [described.param_type(i) for i in range(3)] == [1700, 25, 23]
    assert [result.ftype(i) for i in range(2)] == [described.ftype(i) for i in range(2)]
    assert [result.get_value(0, i) for i in range(2)] == [b"3.750", b"02"]


def test_a_prepared_query_sees_rows_outside_its_first_statistics(session):
    session.execute("CREATE TABLE growing (n INT)")
    versions = []
    for count, value in enumerate([1, 2_000_000_000, None]):
        session.execute("INSERT INTO growing VALUES (%s)", [value])
        versions.append(int(session.info.parameter_status("varve.version")))
        query = "SELECT count(*) FROM growing WHERE n > 1 OR n IS NULL"
        assert session.execute(query, prepare=True).fetchall() == [(count,)]
    past = "SELECT count(*) FROM growing AT (VERSION => %s)"
    assert [session.execute(past, [version]).fetchone()[0] for version in versions] == [1, 2, 3]


def test_the_time_zone_and_clock_are_the_sessions(make_cluster):
    tokyo_host = make_cluster(env={"TZ": "Asia/Tokyo"}, workers=1)
    with tokyo_host.connect() as session:
        session.execute("CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-03-01 03:00:00+00' AS seen")
        assert session.execute("SELECT hour(seen) FROM t").fetchall() == [(3,)]
        session.execute("SET TIME ZONE 'America/New_York'")
        assert session.execute("SELECT hour(seen) FROM t").fetchall() == [(22,)]
        with session.transaction():
            first = session.execute("SELECT now(), current_user").fetchall()
            assert session.execute("SELECT now(), current_user FROM t").fetchall() == first
            assert first[0][1] == session.info.user


@pytest.mark.parametrize(
    ("query", "code"),
    [
        ("SELEC 1", "42601"),
        ("FROM missing", "42P01"),
        ("SELECT missing FROM days", "42703"),
        ("SELECT name::INT FROM days", "22P02"),
        ("SELECT id + 2147483600 FROM days", "22003"),
        ("SELECT (SELECT id FROM days)", "21000"),
        ("FROM days AT (VERSION => 1000000)", "22023"),
        ("INSERT INTO days (id) VALUES (1), ('x')", "22P02"),
        ("INSERT INTO days (id) VALUES (1) RETURNING id", "0A000"),
        ("INSERT INTO days (id.a) VALUES (1)", "0A000"),
        ("INSERT INTO days (id[2]) VALUES (1)", "0A000"),
        ("SELECT " + "+".join(["id"] * 5000) + " FROM days", "54001"),
    ],
    ids=lambda text: text[:40],
)
def test_errors_have_a_sqlstate_and_change_nothing(session, query, code):
    with pytest.raises(psycopg.Error) as failure:
        session.execute(query)
    assert failure.value.sqlstate == code
    assert session.execute("SELECT count(*) FROM days").fetchall() == [(100,)]


def test_deep_nesting_fits_the_stacks_of_coordinator_and_workers(session):
    assert session.execute("SELECT sum(" + "+".join(["id"] * 450) + ") FROM days").fetchall() == [(450 * 4950,)]
    assert session.execute("SELECT count(*) FROM " + "(FROM " * 200 + "days" + ")" * 200).fetchall() == [(100,)]


def test_a_parameter_cast_to_numeric_keeps_its_digits(cluster):
    with cluster.connect() as db:
        for value in ("0.00064", Decimal("0.00064")):
            assert db.execute("SELECT %s::numeric", [value]).fetchall() == [(Decimal("0.00064"),)]
        assert db.execute("SELECT %s::numeric[]", [[Decimal("0.00064")]]).fetchall() == [([Decimal("0.00064")],)]


def test_a_lone_workers_having_leaves_no_row_of_nulls(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT range AS n FROM range(1001)")
    with cluster.connect(options="-c result_reuse=off") as db:
        for having in ("median(n) IS NULL", "count(DISTINCT n) = 0"):
            assert db.execute(f"SELECT median(n), count(DISTINCT n) FROM t HAVING {having}").fetchall() == []
