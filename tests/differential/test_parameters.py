"""Untyped parameters get PostgreSQL's types and answers, except that a number in arithmetic takes a fraction."""

import itertools

import psycopg
import pytest
from psycopg.adapt import Transformer

from tests.support.sessions import parameter_type

SQLSTATE = psycopg.pq.DiagnosticField.SQLSTATE

# Each column's type and value, and another value.
COLUMNS = {
    "small": ("smallint", "7", "2"),
    "qty": ("int", "25000", "7"),
    "big": ("bigint", "5000000000", "3"),
    "price": ("numeric(10, 2)", "1999.99", "2"),
    "ratio": ("float8", "0.25", "2"),
    "s": ("text", "007", "08"),
    "d": ("date", "2026-03-09", "2026-03-02"),
    "ts": ("timestamp", "2026-03-09 10:00", "2026-03-02 08:30"),
    "tz": ("timestamptz", "2026-03-09 10:00+01", "2026-03-02 08:30-05"),
    "span": ("interval", "2 days", "3 hours"),
    "flag": ("boolean", "true", "false"),
    "bytes": ("bytea", r"\x00ff", r"\x41"),
}
NUMBERS = ["small", "qty", "big", "price", "ratio"]
ANY_COLUMN = [
    "{} = $1",
    "$1 < {}",
    "{} BETWEEN $1 AND $2",
    "{} IN ($1, $2)",
    "{} IS DISTINCT FROM $1",
    "({}, 1) > ($1, 0)",
    "coalesce($1, {})",
    "nullif({}, $1)",
    "greatest({}, $1)",
    "CASE WHEN qty > 0 THEN $1 ELSE {} END",
    "CASE {} WHEN $1 THEN 1 ELSE 0 END",
    "$1 IN (SELECT {} FROM t)",
    "(SELECT count(*) FROM (SELECT {} FROM t UNION SELECT $1) u)",
    "EXISTS (SELECT 1 FROM t u WHERE t.{} <> $1)",
    "lag({}, 1, $1) OVER ()",
    "{} = $1 OR $1 IS NULL",
    "coalesce($1, $2, {})",
    "CASE WHEN qty < 0 THEN $1 WHEN qty = 0 THEN {} ELSE $2 END",
]
ARITHMETIC = ["{} + $1", "$1 - {}", "{} * $1", "{} / $1", "{} * coalesce($1, 1)", "{} * nullif($1, 0)", "{} * $1 > $2"]
OTHERS = {
    "$1": ["007"],
    "$1 = $2": ["10", "10.0"],
    "coalesce($1, $2) > coalesce($2, $1), abs($3)": ["10", "9", "1"],
    "d - $1": ["2026-03-02"],
    "ts - $1": ["2026-03-02 08:00"],
    "ts + $1": ["1 day"],
    "d + 7 * $1": ["2"],
    "d - $1::int": ["7"],
    "$1 * span": ["1.5"],
    "d <= $1::date, age($1, d)": ["2026-03-11"],
    "qty * $1 / 9": ["2"],
    "qty % $1": ["7"],
    "qty * $1::int": ["2"],
    "round(price, $1)": ["1"],
    "round(qty * $1 / 3.0, $2)": ["2", "1"],
    "sqrt($1)": ["2.25"],
    "s || $1": ["1"],
    "s LIKE $1": ["0%"],
    "s ~ $1": ["^0+"],
    "replace(s, $1, $2)": ["0", "1"],
    "substr(s, $1, $2)": ["2", "1"],
    "substr(s, $1 + 1)": ["1"],
    "lpad(s, $1, $2)": ["5", "1"],
    "split_part(s, $1, $2)": ["0", "3"],
    "date_trunc($1, ts)": ["month"],
    "date_trunc($1::varchar, ts), date_part($1::text, ts)": ["month"],
    "date_trunc(upper($1::varchar), tz, $2::varchar)": ["month", "UTC"],
    "s ~ $1::varchar, s !~* ($1::text || '$'), regexp_like(s, $1::varchar, $2::varchar)": ["^0+", "i"],
    "tz AT TIME ZONE $1::varchar, to_char(ts, $2::varchar)": ["UTC", "YYYY"],
    "date($1), $2::date": ["2026-01-01T23:30:00.000+00:00"] * 2,
    "to_char(ts, $1)": ["YYYY"],
    "tz AT TIME ZONE $1": ["UTC"],
    "make_date($1, $2, $3)": ["2026", "3", "9"],
    "qty = ANY($1)": ["{1,25000}"],
    "s <> ALL($1)": ["{a,007}"],
    "$1::int[] IS NULL OR qty = ANY($1)": ["{25000}"],
    "qty = ANY($1) OR cardinality($1) = 0": ["{}"],
    "qty = ANY($1), array_position($1, qty)": ["{1,25000}"],
    "(ARRAY[qty, 2])[$1], (ARRAY[qty, 2])[$2:$3]": ["2", "1", "1"],
    "age($1, d), age(ts, $2)": ["2026-03-11 00:00+05", "2026-03-01 12:00"],
    "date_bin($1, ts, $2)": ["1 hour", "2020-01-01 00:30"],
    "(SELECT ts < $1 FROM t WHERE d <= $1)": ["2026-03-09 12:00"],
    "(SELECT price > $1 FROM t WHERE qty > $1)": ["1999.5"],
    "(SELECT (price / $1 + small / $1)::float8 FROM t LIMIT $1)": ["2"],
    "(SELECT ts < $1 AND u.d <= $1 FROM (SELECT d FROM t) u)": ["2026-03-09 12:00"],
    "(SELECT sum(big) > $1 FROM t)": ["1.5"],
    "$1::uuid::text || s": ["00000000-0000-0000-0000-000000000001"],
    """'{"a": 1}'::jsonb || $1""": ['{"b": 1}'],
    "(SELECT percentile_disc($1) WITHIN GROUP (ORDER BY qty) FROM t)": ["0.5"],
    "(SELECT qty FROM t LIMIT $1 - 5 OFFSET 1 / ($2 - 1))": ["6", "3"],
    "(SELECT count(*) FROM generate_series(0, $1 - 1))": ["3"],
    "(SELECT count(*) FROM generate_series(1, $1, $2))": ["3", "2"],
    "(SELECT count(*) FROM generate_series($1, $2, interval '1 day'))": ["2026-01-01", "2026-01-03"],
    "(SELECT count(*) FROM generate_series($1::timestamp, $2::timestamp, $3))": ["2026-01-01", "2026-01-03", "1 day"],
    "array_append(ARRAY[qty], $1), array_prepend($2, ARRAY[d])": ["1", "2026-03-02"],
    "(SELECT age($1, d) FROM t WHERE d <= $1::date)": ["2026-03-11 00:00+05"],
    "NOT $1": ["true"],
    "(SELECT string_agg(s, $1) FROM t)": [","],
    "(SELECT percentile_cont($1) WITHIN GROUP (ORDER BY ratio) FROM t)": ["0.5"],
    "(SELECT sum(qty) FROM t HAVING count(*) >= $1)": ["1"],
    "(SELECT qty FROM t LIMIT $1 OFFSET ($2 - 1) * $1)": ["1", "1"],
    "(SELECT count(*) FROM generate_series(1, $1))": ["3"],
    "ntile($1) OVER ()": ["2"],
    "sum(qty) OVER (ORDER BY d ROWS $1 PRECEDING)": ["2"],
}
# Either holds every value of the other that the statement could take.
AS_GOOD = {"int2": {"int4"}, "int4": {"int8"}, "float8": {"numeric"}, "varchar": {"text"}}


def cases():
    for forms, columns in ((ANY_COLUMN, COLUMNS), (ARITHMETIC, NUMBERS)):
        for form, column in itertools.product(forms, columns):
            yield form.format(column), [COLUMNS[column][2]] * (2 if "$2" in form else 1)
    yield from OTHERS.items()


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        for db in (varve, postgres):
            db.execute("SET timezone = 'Europe/Berlin'")
            values = ", ".join(f"'{value}'::{type} AS {name}" for name, (type, value, _) in COLUMNS.items())
            db.execute(f"CREATE TABLE t AS SELECT {values}")
        yield varve, postgres


def checked(result):
    assert not result.error_message
    return result


def rows(db, result):
    reader = Transformer(db)
    reader.set_pgresult(checked(result))
    return reader.load_rows(0, result.ntuples, tuple)


def prepare(db, query):
    checked(db.pgconn.prepare(b"", query))
    description = checked(db.pgconn.describe_prepared(b""))
    names = [parameter_type(db, description.param_type(i)) for i in range(description.nparams)]
    # The look-up of a domain has taken the place of the unnamed statement.
    checked(db.pgconn.prepare(b"", query))
    checked(db.pgconn.describe_prepared(b""))
    return names


@pytest.mark.parametrize(("columns", "values"), list(cases()))
def test_types_and_answers_are_postgresql_s(both, columns, values):
    varve, postgres = both
    query, sent = f"SELECT {columns} FROM t".encode(), [value.encode() for value in values]
    theirs = prepare(postgres, query)
    expected = rows(postgres, postgres.pgconn.exec_prepared(b"", sent))
    computes = any(f" {operator} " in columns for operator in "+-*/%")
    computes |= any(takes_numeric in columns for takes_numeric in ("greatest", "generate_series", "[$"))
    for own, their in zip(prepare(varve, query), theirs, strict=True):
        is_uncut = computes and their.startswith("int") and own == "numeric"
        assert own == their or own in AS_GOOD.get(their, ()) or is_uncut
    assert rows(varve, varve.pgconn.exec_prepared(b"", sent)) == expected
    undescribed = rows(varve, varve.pgconn.exec_params(query, sent))
    assert undescribed == expected
    assert list(map(type, undescribed[0])) == list(map(type, expected[0]))


@pytest.mark.parametrize("column", NUMBERS[:3])
@pytest.mark.parametrize(
    "form", [*ARITHMETIC, "{} * CASE WHEN flag THEN $1 ELSE 1 END", "least({}, $1)", "power({}, $1)"]
)
def test_a_fraction_in_arithmetic_is_not_cut(both, form, column):
    varve, postgres = both
    query = f"SELECT {form.format(column)} FROM t"
    [(expected,)] = postgres.execute(query.replace("$1", "0.5").replace("$2", "0.5")).fetchall()
    types = prepare(varve, query.encode())
    assert set(types) <= {"numeric", "float8"}
    [(answer,)] = rows(varve, varve.pgconn.exec_prepared(b"", [b"0.5"] * len(types)))
    assert float(answer) == pytest.approx(float(expected))


@pytest.mark.parametrize(
    ("dialect", "columns", "value", "text"),
    [("postgres", "(7 + $1) / 2", b"2", b"4"), ("duckdb", "nullif($1, '')::numeric", b"7.5", b"7.5")],
)
def test_a_result_that_was_described_as_numeric_has_its_own_digits(cluster, dialect, columns, value, text):
    with cluster.connect(options=f"-c dialect={dialect}") as db:
        prepare(db, f"SELECT {columns}".encode())
        assert checked(db.pgconn.exec_prepared(b"", [value])).get_value(0, 0) == text


@pytest.mark.parametrize("call", ["round", "floor", "ceil", "trunc", "sign", "sqrt", "ln", "abs"])
@pytest.mark.parametrize("form", ["{}(qty * $1)", "{}(big * 1000003 * $1)", "(ARRAY[{}(qty * $1)])[1:1]"])
def test_a_whole_value_gives_the_type_that_was_described(both, call, form):
    query = f"SELECT {form.format(call)} FROM t".encode()
    answers = []
    for db in both:
        prepare(db, query)
        [(value,)] = rows(db, db.pgconn.exec_prepared(b"", [b"2"]))
        answers.append(float(value[0] if isinstance(value, list) else value))
    assert answers[0] == answers[1]


@pytest.mark.parametrize(
    ("columns", "values"),
    [
        ("sum(qty) OVER (ORDER BY ts RANGE $1 PRECEDING)", ["1 day"]),
        ("width_bucket(price, $1, $2, 10)", ["0", "5000.5"]),
        ("sum(qty) OVER (ORDER BY d DESC RANGE BETWEEN $1 PRECEDING AND $2 FOLLOWING)", ["1 day", "2 days"]),
        (
            "sum(qty) OVER (ORDER BY price RANGE $1 PRECEDING), sum(qty) OVER (ORDER BY qty RANGE $2 PRECEDING)",
            ["1.5", "2"],
        ),
        ("width_bucket(qty, $1, $2, $3)", ["0.5", "50000", "10"]),
        ("s LIKE ANY($1)", ["{0%}"]),
        ("s NOT ILIKE ALL($1), s ~ ANY($2)", ["{a%,b%}", "{^0}"]),
    ],
)
def test_uses_that_are_rewritten_need_no_cast(both, columns, values):
    test_types_and_answers_are_postgresql_s(both, columns, values)


def test_a_cast_serves_those_uses(both):
    columns = """sum(qty) OVER (ORDER BY ts RANGE $1::interval PRECEDING),
        width_bucket(price, $2::numeric, $3::numeric, 10), s LIKE ANY($4::text[])"""
    test_types_and_answers_are_postgresql_s(both, columns, ["1 day", "0", "5000.5", "{0%}"])


MEETINGS = [
    *ANY_COLUMN,
    "$1 <> {}",
    "$1 IN ({}, NULL)",
    "({}, 1) = ($1, 1)",
    "({}, 1) IN (($1, 1), ($1, 2))",
    "(SELECT count(*) FROM t JOIN t u ON u.{} = $1)",
    "(SELECT count(DISTINCT v) FROM (VALUES ({}), ($1)) r(v))",
]
# Text is left out, since each use reads it like a string literal.
FIRST_USES = [column for column in COLUMNS if column != "s"]


@pytest.mark.parametrize("form", MEETINGS)
def test_two_uses_give_postgresql_s_rows_or_an_error(both, form):
    varve, postgres = both
    wrong, answered = [], 0
    for first, second in itertools.product(FIRST_USES, COLUMNS):
        query = f"SELECT {first} = $1, {form.format(second).replace('$2', '$1')} FROM t".encode()
        sent = [COLUMNS[first][2].encode()]
        theirs = postgres.pgconn.exec_params(query, sent)
        if theirs.error_message:  # Where no one type fits, each use may still read the value as if it were in quotes.
            theirs = postgres.pgconn.exec_(query.replace(b"$1", b"'%b'" % sent[0]))
        varve.pgconn.prepare(b"", query)
        varve.pgconn.describe_prepared(b"")
        for own in (varve.pgconn.exec_prepared(b"", sent), varve.pgconn.exec_params(query, sent)):
            if own.error_message and (theirs.error_message or first != second):
                continue
            answered += 1
            if own.error_message or theirs.error_message or rows(varve, own) != rows(postgres, theirs):
                wrong.append((first, second))
    assert not wrong
    assert answered > 2 * len(FIRST_USES)


@pytest.mark.parametrize(
    ("statement", "value"),
    [
        ("SELECT count(*) FROM t WHERE qty = $1 OR s = $1", "7"),
        ("SELECT count(*) FROM t WHERE qty = $1::int OR s = $1", "7"),
        ("SELECT count(*) FROM t WHERE qty + $1 < 0 OR s = $1", "7"),
        ("SELECT count(*) FROM t WHERE qty = ANY($1) OR s = ANY($1)", "{7}"),
        ("SELECT s = $1 FROM t WHERE qty > $1", "7"),
        ("UPDATE t SET qty = 0 WHERE qty = $1 OR s = $1", "7"),
        ("DELETE FROM t WHERE qty = $1 OR s = $1", "7"),
    ],
)
def test_uses_that_disagree_are_refused(both, statement, value):
    codes = [db.pgconn.exec_params(statement.encode(), [value.encode()]).error_field(SQLSTATE) for db in both]
    assert codes == [b"42P08", b"42883"]


@pytest.mark.parametrize(
    "columns", ["qty = $1, s = $1::text", "qty = $1, $1 = '7', $1 IN ('7', '8')", "qty = $1, s::int = $1, s || $1"]
)
def test_a_cast_or_a_literal_makes_uses_agree(both, columns):
    test_types_and_answers_are_postgresql_s(both, columns, ["7"])


def outcomes(both, statement, value):
    """PostgreSQL's rows and then Varve's, or None for an error. A write's are those that it leaves."""
    for db in reversed(both):
        with db.transaction(force_rollback=True):
            result = db.pgconn.exec_params(statement.encode(), [value.encode()])
            if not result.error_message and not statement.startswith("SELECT"):
                result = db.pgconn.exec_(b"SELECT * FROM t ORDER BY small")
            yield None if result.error_message else rows(db, result)


@pytest.mark.parametrize(
    "form",
    [
        "SELECT {} FROM t WHERE {} >= $1",
        "SELECT {} FROM t GROUP BY 1 HAVING max({}) >= $1",
        "SELECT (SELECT {} FROM t WHERE EXISTS (SELECT FROM t u WHERE u.{} >= $1))",
        "SELECT {} FROM (SELECT * FROM t WHERE {} >= $1) u",
        "SELECT {0} FROM t WHERE {1} >= $1 GROUP BY {0} ORDER BY {0}",
        "SELECT count(*), max(({})::text) FROM t GROUP BY {} >= $1",
        "SELECT max(({})::text) FILTER (WHERE {} >= $1) FROM t",
        "SELECT (SELECT ({})::text || (u.{} >= $1)::text FROM (SELECT * FROM t) u) FROM t",
        "WITH u AS (SELECT * FROM t WHERE {1} >= $1) SELECT {0} FROM u",
        "SELECT max(({})::text) OVER (PARTITION BY {} >= $1) FROM t",
        "INSERT INTO t (s) SELECT ({})::text FROM t WHERE {} >= $1",
        "UPDATE t SET s = (SELECT ({})::text FROM t WHERE {} >= $1)",
    ],
)
def test_columns_type_a_parameter_after_from_and_before_conditions(both, form):
    numbers, times = [*NUMBERS[:4], "ratio * 9", "qty::real"], ["d", "ts", "tz"]
    for columns, compared, value in [
        (["small / $1", "trunc(abs($1) / 4 * 10)"], numbers, "2"),
        (["0.1::real = $1", "0.1::float8 = $1", "price > $1"], numbers, "0.1"),
        (["$1 - d", "ts - $1", "tz - $1", "$1 AT TIME ZONE 'UTC'"], times, "2026-03-02 08:30-05"),
    ]:
        for statement in itertools.starmap(form.format, itertools.product(columns, compared)):
            expected, got = outcomes(both, statement, value)
            assert expected in (got, None), statement


@pytest.mark.parametrize(
    ("statement", "value"),
    [
        ("UPDATE t SET s = jsonb_build_object('month', $1)::text WHERE small = $1", "07"),
        ("UPDATE t SET price = $1 / 4 WHERE price > $1", "02"),
        ("UPDATE t SET s = $1 WHERE small = $1", "07"),
        ("DELETE FROM t WHERE small = $1 AND 'm7' <> 'm' || $1", "07"),
        ("SELECT d = $1, to_jsonb($1), ts > $1 FROM t", "2026-03-09T12:00:00.000+00:00"),
        ("SELECT CASE WHEN d > $1 THEN age(d, $1) END FROM t", "2026-03-08 00:00+05"),
        ("DELETE FROM t WHERE d <= $1 AND ts <= $1", "2026-03-09 12:00"),
    ],
)
def test_a_values_spelling_does_not_change_its_type(both, statement, value):
    expected, got = outcomes(both, statement, value)
    assert got == expected is not None


@pytest.mark.parametrize("write", ["UPDATE t SET {} = $1, {} = {}", "INSERT INTO t ({}, {}) VALUES ($1, {})"])
@pytest.mark.parametrize(
    ("first", "second", "use"),
    [
        *[("qty", "s", use) for use in ("$1", "$1::text", "'m' || $1")],
        *[("d", "ts", use) for use in ("$1", "$1::timestamp", "least($1, localtimestamp)")],
        ("d", "tz", "coalesce($1, now())"),
    ],
)
def test_a_column_that_types_a_parameter_cuts_it_for_no_other(both, write, first, second, use):
    statement, value = write.format(first, second, use), COLUMNS[second][2]
    expected, _ = outcomes(both, statement.replace("$1", f"'{value}'", 1), value)
    assert list(outcomes(both, statement, value)) == [None, expected]
    assert expected
