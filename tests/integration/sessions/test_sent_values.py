"""A parameter or a literal keeps its value, and a statement is described as it runs."""

import datetime
import json
from decimal import Decimal

import psycopg
import pytest
from psycopg.types.json import Json

from tests.support.sessions import answer, commit, parameter_type, sqlstate

LONG_FRACTION = Decimal("0." + "1" * 45)


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def one(db, query, *values):
    return db.execute(query, values or None).fetchone()[0]


def test_updates_store_exact_results(db):
    db.execute("CREATE TABLE prices AS SELECT 1000 AS cents, 1234567890.12345678 AS balance")
    db.execute("UPDATE prices SET cents = cents * %s, balance = balance + %s", ["0.4", "1"])
    assert answer(db, "FROM prices") == [(400, Decimal("1234567891.12345678"))]


def test_a_fractional_factor_widens_what_it_is_compared_with(db):
    assert one(db, "SELECT n * %s = %s FROM (SELECT 3 AS n)", "0.5", "1.5") is True
    assert one(db, "SELECT n + %s FROM (SELECT 3 AS n)", "3000000000") == 3000000003


def test_a_time_is_not_rounded_to_the_unit_of_its_column(db):
    db.execute("CREATE TABLE events AS SELECT '2026-01-02 12:00:00'::timestamp(0) AS at_time")
    assert db.execute("DELETE FROM events WHERE at_time >= %s", ["2026-01-02 12:00:00.4"]).rowcount == 0
    assert db.execute("DELETE FROM events WHERE at_time = ANY(%s)", ['{"2026-01-02 12:00:00.4"}']).rowcount == 0
    assert db.execute("DELETE FROM events WHERE at_time >= %s", ["2026-01-02 12:00:00"]).rowcount == 1


@pytest.mark.parametrize(
    "before",
    [
        "/* today's load */",
        '/* " */',
        "/* -- */",
        "/* /* nested */ it's */",
        r"SELECT E'it\'s';",
        "SELECT E'a' -- goes on\n'it\\'s';",
        "SELECT $_$it's$_$;",
        "SELECT 1 AS a$b$;",
        "SELECT\u00a01;",
    ],
)
def test_spaces_in_strings_stay(db, before):
    text = "1\u00a0000\u3000g"
    cursor = db.execute(f"{before} SELECT\u00a0'{text}', $x${text}$x$, $_${text}$_$, E'{text}'")
    while cursor.nextset():
        pass
    assert cursor.fetchone() == (text,) * 4


@pytest.mark.parametrize(
    ("column_type", "value"),
    [
        ("STRUCT(street TEXT, n INTEGER)", {"street": 'Caf\u00e9\n\t"2"\\', "n": None}),
        ("TEXT[][]", [["a\nb", None], []]),
        ("MAP(TEXT, DECIMAL(4, 1))", {"k\n": 1.5, "l": 20}),
        ("STRUCT(s TEXT)[2]", [{"s": "\n"}, {"s": "n"}]),
    ],
)
def test_nested_values_go_back_as_they_arrive(cluster, db, column_type, value):
    db.execute(f"CREATE OR REPLACE TABLE nested (v {column_type})")
    db.execute("INSERT INTO nested VALUES (%s)", [json.dumps(value)])
    db.execute("INSERT INTO nested VALUES (%s)", [Json(value)])
    psycopg.ClientCursor(db).execute("INSERT INTO nested VALUES (%s)", [json.dumps(value)])
    assert db.execute("FROM nested WHERE v = %s", [json.dumps(value)]).fetchall() == [(value,)] * 3


@pytest.mark.parametrize("wrap", [json.dumps, Json])
def test_bytes_in_a_struct_go_back_as_they_arrive(db, wrap):
    db.execute("CREATE OR REPLACE TABLE nested AS SELECT {'b': unhex('00ff5c66')} AS v")
    db.execute("INSERT INTO nested VALUES (%s)", [wrap(one(db, "FROM nested"))])
    assert answer(db, "SELECT v.b FROM nested") == [(b"\0\xff\\f",)] * 2


def test_a_second_cast_leaves_the_first_its_say(db):
    assert one(db, "SELECT %s::VARCHAR[]::JSON[]::VARCHAR", ["1", None]) == "{1,NULL}"


def test_an_array_goes_back_as_it_arrives(db):
    db.execute("CREATE TABLE pairs (v INTEGER[2])")
    db.execute("INSERT INTO pairs VALUES (%s)", ["{1,2}"])
    assert one(db, "FROM pairs") == [1, 2]


def test_a_number_with_an_exponent_is_exact(db):
    balance = Decimal("1234567890.12345678")
    assert one(db, f"SELECT max(n) FROM (VALUES (0E-8), ({balance})) v(n)") == balance
    assert one(db, f"SELECT max(n) FROM (SELECT 0E-8 AS n UNION SELECT {balance})") == balance
    assert one(db, "SELECT 2000000000 * 1e9") == 2 * 10**18
    assert one(db, f"SELECT ARRAY[1E+3, {balance}]") == [1000, balance]
    assert one(db, f"SELECT {balance} IN (0E-8, 1234567890.12345679)") is False
    assert answer(db, "SELECT 1e300, -1e-300, 1.2345678901234567e-07::DOUBLE") == [
        (1e300, -1e-300, 1.2345678901234567e-07)
    ]


def test_bytes_and_empty_lists_in_the_text(db):
    db.execute(r"CREATE TABLE hashes (hash BYTEA, ids INTEGER[]); INSERT INTO hashes VALUES ('\x00FF5C', '{}')")
    assert answer(db, r"FROM hashes WHERE hash = '\x00ff5c' AND NOT 1 = ANY('{}')") == [(b"\0\xff\\", [])]
    assert one(db, r"SELECT hash || '\x00ff' FROM hashes") == b"\0\xff\\\0\xff"
    db.execute(r"ALTER TABLE hashes ADD salt BYTEA DEFAULT '\x00ff'")
    assert one(db, "SELECT salt FROM hashes") == b"\0\xff"
    assert answer(db, r"SELECT CAST('\x00ff' AS bytea), '\x00ff'::BLOB") == [(b"\0\xff", b"\0ff")]


@pytest.mark.parametrize("mark", ["%t", "%b", "inline"])
def test_a_number_of_over_38_digits_is_exact_or_refused(db, mark):
    def ask(query, value):
        return one(db, query.format(value)) if mark == "inline" else one(db, query.format(mark), value)

    for whole in (Decimal(2**127 - 1), Decimal(2**128 - 1), Decimal(-(10**50) - 1)):
        assert ask("SELECT {}", whole) == whole
    assert ask("SELECT {}", Decimal("1.5" + "0" * 50)) == Decimal("1.5")
    assert ask("SELECT 10.25 * {}", Decimal.from_float(0.19)) == Decimal("1.9475")
    for query in ("SELECT {}", "SELECT 1.5 + {}", "SELECT 0.1 < {}"):
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            ask(query, LONG_FRACTION)
    assert ask("SELECT '{}'::DOUBLE" if mark == "inline" else "SELECT {}::DOUBLE", LONG_FRACTION) == float(
        LONG_FRACTION
    )


def test_a_function_refuses_a_fraction_for_a_whole_number(db):
    assert sqlstate(db, "SELECT repeat('a', '1.5')") == "42883"


@pytest.mark.parametrize(
    ("query", "parameter", "result"),
    [
        ("SELECT id FROM described LIMIT $1::INTEGER", "int4", "int8"),
        ("SELECT id = $1::int FROM described", "int4", "bool"),
        ("SELECT sold_at >= $1::date FROM described", "date", "bool"),
        ("SELECT count(*) > $1::integer FROM described", "int4", "bool"),
        ("SELECT id + $1 FROM described", "numeric", "numeric"),
        ("SELECT $1 * id FROM described", "numeric", "numeric"),
        ("SELECT left(name, $1 + 1) FROM described", "numeric", "text"),
        ("SELECT id // $1 FROM described", "numeric", "int8"),
        ("SELECT amount * $1 FROM described", "numeric", "numeric"),
        ("SELECT amount - $1 FROM described", "numeric", "numeric"),
        ("SELECT sold_at + $1 FROM described", "interval", "timestamp"),
        ("SELECT sold_at - $1 FROM described", "timestamp", "interval"),
        ("SELECT sold_at::date - $1 FROM described", "date", "int4"),
        ("SELECT name || $1 FROM described", "text", "text"),
        ("SELECT $1 || name || $1 FROM described", "text", "text"),
        ("FROM generate_series(1, $1)", "int4", "int4"),
        ("SELECT date_trunc($1, sold_at) FROM described", "text", "timestamp"),
        ("SELECT $1::INTEGER IS NULL OR id = $1 FROM described", "int4", "bool"),
        ("SELECT id * $1, amount * $1 FROM described", "numeric", "numeric"),
        ("SELECT TRY_CAST($1 AS INTEGER)", "text", "int4"),
    ],
)
def test_described_types(db, query, parameter, result):
    db.execute("CREATE TABLE IF NOT EXISTS described (id BIGINT, name TEXT, sold_at TIMESTAMP, amount DECIMAL(9, 2))")
    db.pgconn.prepare(b"", query.encode())
    description = db.pgconn.describe_prepared(b"")
    assert parameter_type(db, description.param_type(0)) == parameter
    assert db.adapters.types[description.ftype(0)].name == result


def test_a_parameter_names_a_version_as_a_constant_does(db):
    then = commit(db, "CREATE TABLE past AS SELECT 9007199254740993 AS id, '007' AS code")
    db.execute("CREATE OR REPLACE TABLE past AS SELECT 1.5::DOUBLE AS id, 7 AS code")
    for version in (then, str(then)):
        values = {"then": version, "code": "7"}
        for source in (
            "past AT (VERSION => {})",
            "past AT (VERSION => {} + 0)",
            f"table_changes('past', {then - 1}, {{}})",
        ):
            query = f"SELECT id, code FROM {source.format('%(then)s')}"
            assert db.execute(query, values).fetchall() == [(9007199254740993, "007")]
            assert db.execute(f"{query} WHERE code = %(code)s", values).fetchall() == []
    db.execute("CREATE OR REPLACE TABLE past AS FROM past AT (VERSION => %s)", [then])
    assert answer(db, "FROM past") == [(9007199254740993, "007")]


def test_a_float_in_the_text_stays_a_float(db):
    db.execute("SET dialect = duckdb")
    db.execute("CREATE TABLE scores AS SELECT 0e0 AS score; UPDATE scores SET score = 0.37")
    assert one(db, "SELECT score FROM scores") == 0.37
    assert one(db, "SELECT median(v * 1e0) FROM range(1, 3) r(v)") == 1.5
    assert one(db, "SELECT count(*) FROM range(10, 12) r(v) WHERE v > 1e-30") == 2


def test_a_described_statement_takes_a_fractional_factor(db):
    db.pgconn.prepare(b"s", b"SELECT 1000::BIGINT * $1")
    db.pgconn.describe_prepared(b"s")
    got = [db.pgconn.exec_prepared(b"s", [value]).get_value(0, 0) for value in (b"0.4", b"2", None)]
    assert got == [b"400.0", b"2000", None]


def test_a_pivot_with_any_runs_as_described(db):
    pivot = b"FROM (PIVOT (SELECT 1 i, 'a' x) ON x IN ('a') USING sum(i) FILTER (i = ANY($1)), max(i))"
    db.pgconn.prepare(b"pivot", pivot)
    db.pgconn.describe_prepared(b"pivot")
    assert db.pgconn.exec_prepared(b"pivot", [b"{1}"]).error_message == b""


def test_a_parameter_takes_the_type_of_the_other_branch(db):
    db.execute("CREATE TABLE amounts AS FROM (VALUES (9, 9.50), (100, 100.00)) v(id, m)")
    assert one(db, "SELECT max(m) FROM (SELECT m FROM amounts UNION ALL SELECT %s)", "20") == 100
    assert one(db, "SELECT count(*) FROM (SELECT m FROM amounts EXCEPT SELECT %s)", "9.5") == 1
    crossed = "SELECT %s, 1.5 UNION SELECT %s, NULL UNION SELECT id, %s FROM amounts ORDER BY 1"
    assert db.execute(crossed, ["20", "3", "7"]).fetchall() == [(3, None), (9, 7), (20, 1.5), (100, 7)]
    assert db.execute("SELECT %s UNION SELECT %s ORDER BY 1", ["b", "a"]).fetchall() == [("a",), ("b",)]
    assert db.execute("SELECT %s UNION SELECT 'b' ORDER BY 1", ["a"]).fetchall() == [("a",), ("b",)]
    assert one(db, "SELECT min(m) FROM (SELECT m FROM amounts UNION ALL SELECT %s)", "0.125") == Decimal("0.125")
    assert one(db, "SELECT count(*) FROM (SELECT 0.1::REAL EXCEPT SELECT %s UNION ALL SELECT 1::DOUBLE)", "0.1") == 1


def test_a_selected_parameter_takes_the_type_of_its_column(db):
    db.execute("CREATE TABLE blobs (n INTEGER, b BLOB)")
    for data in (b"C:\\x41b", b"\0\xff"):
        insert = b"INSERT INTO blobs SELECT 1, $1 WHERE NOT EXISTS (FROM blobs WHERE n = 2)"
        assert db.pgconn.exec_params(insert, [data], [0], [1]).command_tuples == 1
        assert one(db, "SELECT count(*) FROM blobs WHERE b = %s", data) == 1


def test_a_parameter_that_is_used_twice_is_one_time(db):
    db.execute("SET TimeZone = 'UTC'; CREATE TABLE moments AS SELECT TIMESTAMP '2026-03-08 01:00' AS t")
    optional = "SELECT count(*) FROM moments WHERE %(from)s::{} IS NULL OR t >= %(from)s"
    assert db.execute(optional.format("timestamptz"), {"from": "2026-03-08 05:00+09"}).fetchone() == (1,)


def test_a_parameter_that_is_also_a_date_keeps_its_time(db):
    db.execute("CREATE TABLE visits (day DATE, seen TIMESTAMP)")
    db.execute("INSERT INTO visits VALUES (%(at)s, %(at)s)", {"at": "2026-03-08 12:30:00"})
    assert one(db, "SELECT seen::TEXT FROM visits") == "2026-03-08 12:30:00"


def test_an_instant_stays_one_beside_a_date_and_wherever_its_cast_stands(db):
    db.execute("SET TimeZone = 'UTC'; CREATE TABLE stamps (z TIMESTAMPTZ, t TIMESTAMP, d DATE)")
    early = {"at": "2026-03-08 05:00+09"}
    for first in ("%(at)s::timestamptz", "%(at)s"):
        db.execute(f"INSERT INTO stamps VALUES ({first}, %(at)s, %(at)s)", early)
    assert answer(db, "SELECT DISTINCT t::TEXT, d::TEXT FROM stamps") == [("2026-03-07 20:00:00", "2026-03-07")]
    for query in (
        "FROM stamps WHERE %(at)s::timestamptz IS NULL OR (d <= %(at)s AND t >= %(at)s)",
        "FROM stamps WHERE z >= %(at)s AND d <= %(at)s AND t >= %(at)s",
        "SELECT %(at)s::timestamptz FROM stamps WHERE d <= %(at)s AND t >= %(at)s",
        "FROM stamps WHERE %(at)s = '' OR z >= %(at)s::timestamptz",
    ):
        assert db.execute(query, early).rowcount == 2
    with pytest.raises(psycopg.errors.DatatypeMismatch):
        db.execute("FROM stamps WHERE %(at)s::timestamptz IS NULL OR t::TIMESTAMP_NS >= %(at)s", early)


@pytest.mark.parametrize("cursor", [psycopg.Cursor, psycopg.ClientCursor], ids=["parameter", "literal"])
@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("age(DATE '2026-01-02', %(at)s)", "1 day 04:00:00"),
        ("age(%(at)s, DATE '2025-12-31')", "20:00:00"),
        ("len(generate_series(DATE '2025-12-30', %(at)s, INTERVAL 1 DAY))", "2"),
        ("age(DATE '2026-01-02', %(local)s)", "17:00:00"),
        ("age(TIMESTAMP '2026-01-02', %(at)s)", "1 day"),
        ("date_diff('hour', DATE '2026-01-01', %(local)s)", "7"),
        ("date_sub('minute', %(local)s, DATE '2026-01-02')", "1020"),
        ("date_diff('day', DATE '2025-12-31', %(at)s)", "1"),
    ],
)
def test_an_offset_counts_where_a_function_takes_a_date_for_a_time(db, cursor, expression, expected):
    db.execute("SET TimeZone = 'Europe/Berlin'")
    values = {"at": "2026-01-01 00:00+05", "local": "2026-01-01 07:00"}
    assert cursor(db).execute(f"SELECT ({expression})::TEXT", values).fetchall() == [(expected,)]


@pytest.mark.parametrize("cursor", [psycopg.Cursor, psycopg.ClientCursor], ids=["parameter", "literal"])
@pytest.mark.parametrize(
    ("expression", "value", "expected"),
    [
        ("TIMESTAMP '2026-01-02 12:00' - %s", "2026-01-01 10:30", "1 day 01:30:00"),
        ("'2026-01-02 12:00:00'::timestamp(0) - %s", "2026-01-02 11:59:59.6", "00:00:00.4"),
        ("TIMESTAMPTZ '2026-01-02 12:00+00' - %s", "2026-01-02 12:00+02", "02:00:00"),
        ("DATE '2026-01-31' - %s", "2026-01-01", "30"),
        ("INTERVAL 2 DAY + %s", "1 hour", "2 days 01:00:00"),
        ("%s - INTERVAL 2 DAY", "3 days", "1 day"),
        ("TIME '12:00' + %s", "1 hour", "13:00:00"),
    ],
)
def test_an_operand_beside_a_time_is_typed_as_in_postgresql(db, cursor, expression, value, expected):
    assert cursor(db).execute(f"SELECT ({expression})::TEXT", [value]).fetchone() == (expected,)


@pytest.mark.parametrize(
    ("condition", "value"),
    [
        ("%(p)s::interval IS NULL OR ts - %(p)s < ts", "1 day"),
        ("ts BETWEEN ts + %(p)s AND ts - %(p)s", "-1 day"),
        ("%(p)s::date IS NULL OR ts - %(p)s > INTERVAL '2 hours'", None),
        ("%(p)s::date IS NULL OR ts - %(p)s > INTERVAL '2 hours'", "2026-03-08 09:00:00"),
    ],
)
def test_a_parameter_keeps_its_earlier_type_beside_a_time(db, condition, value):
    query = f"SELECT count(*) FROM (SELECT TIMESTAMP '2026-03-08 10:00:00' AS ts) WHERE {condition}"
    assert db.execute(query, {"p": value}).fetchone() == (1,)


def test_a_date_less_a_parameter_takes_a_date_or_days_with_a_cast(db):
    assert one(db, "SELECT DATE '2026-01-31' - %s = %s", "2026-01-01", "30") is True
    assert one(db, "SELECT DATE '2026-01-31' - %s::int = %s", "30", "2026-01-01") is True
    with pytest.raises(psycopg.DataError):
        one(db, "SELECT DATE '2026-01-31' - %s", "30")


@pytest.mark.parametrize("unit", [0, 3])
def test_a_coarse_timestamp_meets_an_instant_as_a_fine_one_does(db, unit):
    db.execute(f"""
        SET TimeZone = 'Europe/Berlin';
        CREATE OR REPLACE TABLE clocks WITH (file_rows = 1000) AS
        SELECT fine, fine::timestamp({unit}) AS coarse
        FROM (VALUES (TIMESTAMP '2026-03-29'), ('2026-10-25')) days(day), range(0, 18000, 5) r(n),
             LATERAL (SELECT day + to_seconds(n) AS fine)
        ORDER BY fine""")
    uses = ("{} > %s", "{} <= %s", "{} BETWEEN %s AND now() + INTERVAL 99 YEAR", "{} - %s > INTERVAL 1 HOUR")
    for text in ("2026-03-29 01:15:00.0004Z", "2026-10-25 00:30Z", "2026-10-25 01:30Z"):
        instant = datetime.datetime.fromisoformat(text)
        for use in (*uses, "greatest({}, %s) = fine"):
            query = f"SELECT count(*) FROM clocks WHERE {use}"
            assert one(db, query.format("coarse"), instant) == one(db, query.format("fine"), instant)
