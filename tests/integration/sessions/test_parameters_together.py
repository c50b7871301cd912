"""An untyped parameter gets the type that its own uses need, whatever the statement's others need."""

import pytest
from psycopg.pq import DiagnosticField

from tests.support.sessions import answer, parameter_type

BYTES = b"C:\\x41b"


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("""
            CREATE OR REPLACE TEMP TABLE t AS
            SELECT 1 AS id, DATE '2026-03-09' AS day, TIMESTAMP '2026-03-09 10:00' AS ts,
                25000 AS qty, 1999.99::DECIMAL(10, 2) AS price, NULL::BLOB AS b, 'x' AS s
        """)
        yield connection


def described(db, columns):
    """The parameters' types, or the SQLSTATE."""
    db.pgconn.prepare(b"", f"SELECT {columns} FROM t".encode())
    description = db.pgconn.describe_prepared(b"")
    if description.error_message:
        return description.error_field(DiagnosticField.SQLSTATE).decode()
    names = [parameter_type(db, description.param_type(i)) for i in range(description.nparams)]
    # The look-up of a domain has taken the place of the unnamed statement.
    db.pgconn.prepare(b"", f"SELECT {columns} FROM t".encode())
    db.pgconn.describe_prepared(b"")
    return names


def texts(result):
    assert not result.error_message
    return [result.get_value(0, column).decode() for column in range(result.nfields)]


@pytest.mark.parametrize(
    ("columns", "values", "expected"),
    [
        ("concat($1, '/', day - $2::int)", ["0042", "7"], ["0042/2026-03-02"]),
        ("concat($1, $2 * $3, $4, abs($5))", ["007", "1.5", "2", "north", "1"], ["0073.0north1"]),
        ("concat($1, qty * coalesce($2::numeric, $3))", ["007", "0.1", "2"], ["0072500.0"]),
        ("CASE WHEN $1 >= $2 THEN $1 * $3 ELSE $1 END", ["100", "50", "0.9"], ["90.0"]),
        ("$1 > $2 AND day > DATE '2026-03-20' - $3::int", ["10", "9", "30"], ["f"]),
        ("(SELECT min(v) FROM (SELECT $1 AS v UNION ALL SELECT s WHERE day > day - $2::int))", ["0042", "7"], ["0042"]),
        ("concat(coalesce($1, $2), day - $3::int)", ["0042", "x", "7"], ["00422026-03-02"]),
        ("least($1::int, $2), abs(least($3, $2))", ["10", "9", "2"], ["9", "2"]),
        ("date_part($1, day - $2::int)", ["month", "9"], ["2"]),
        ("format($1, day - $2::int)", ["on %s", "1"], ["on 2026-03-08"]),
        ("$1::timestamp IS NULL, $1 - day", ["2026-03-10 09:30"], ["f", "1 day 09:30:00"]),
        ("$1::date IS NULL, $1 - ts", ["2026-03-10 09:30"], ["f", "14:00:00"]),
        ("(SELECT sum(p) FROM (VALUES ($1::numeric), ($2)) v(p))", ["9.99", "19.99"], ["29.98"]),
        ("id IN (VALUES ($1::int), ($2)), 0.25 < '100'", ["1", "10"], ["t", "t"]),
        ("round(qty * $1, 1), round(price + $2, 1)", [str(1 / 3)] * 2, ["8333.3", "2000.3"]),
        ("hex($1::bytea), hex($2::bytea)", [r"a\x00b", r"\x00\xFF"], ["610062", "00FF"]),
    ],
)
def test_answers(db, columns, values, expected):
    query = f"SELECT {columns} FROM t".encode()
    assert texts(db.pgconn.exec_params(query, [value.encode() for value in values])) == expected


@pytest.mark.parametrize(
    ("columns", "types", "values", "expected"),
    [
        ("sum(qty) // $1", ["numeric"], ["6"], ["4166"]),
        ("qty * $1::int AS units, units // 7", ["int4"], ["2"], ["50000", "7142"]),
        ("list_transform([qty * $1::int], n -> n // 7)", ["int4"], ["2"], ["{7142}"]),
        ("day <= $1, date_diff('day', day, $1), year($1)", ["date"], ["2026-03-11"], ["t", "2", "2026"]),
        ("id - $1, (SELECT median(k - $1) FROM range(2) r(k))", ["numeric"], ["6"], ["-5", "-5.5"]),
        ("round(qty * $1, $2), left(s, $3)", ["numeric", "int4", "int4"], ["0.9", "1", "1"], ["22500.0", "x"]),
        ("qty * $1, qty // $2", ["numeric", "numeric"], ["0.9", "6"], ["22500.0", "4166"]),
    ],
)
def test_each_operand_is_described_by_itself(db, columns, types, values, expected):
    assert described(db, columns) == types
    assert texts(db.pgconn.exec_prepared(b"", [value.encode() for value in values])) == expected


@pytest.mark.parametrize("form", ["qty * {} // 7", "(SELECT n // 7 FROM (SELECT qty * {} AS n))"])
@pytest.mark.parametrize("value", ["2", "0.9"])
def test_a_factor_that_reaches_a_whole_division_acts_as_it_is_written(db, form, value):
    [(expected,)] = answer(db, f"SELECT ({form.format(value)})::text FROM t")
    assert described(db, f"({form.format('$1')})::text") == ["numeric"]
    assert texts(db.pgconn.exec_prepared(b"", [value.encode()])) == [expected]


@pytest.mark.parametrize(
    ("columns", "type"),
    [
        ("qty * coalesce($1, 1)", "numeric"),
        ("(SELECT max(x // 2) FROM (SELECT id - $1 AS x FROM t WHERE id >= $1::int))", "numeric"),
        ("(SELECT age($1, day) FROM t WHERE day <= $1::date)", "timestamptz"),
    ],
)
def test_a_description_fits_the_values_that_the_statement_takes(db, columns, type):
    assert described(db, columns) == [type]


def rounded_products(count):
    return ", ".join(f"round(qty * ${2 * i + 1}, ${2 * i + 2})" for i in range(count))


def test_no_factor_is_left_whole_among_many(db):
    assert described(db, rounded_products(40)) == ["numeric", "int4"] * 40
    assert (
        described(db, ", ".join(f"qty * ${2 * i + 1}, day + 7 * ${2 * i + 2}" for i in range(40))) == ["numeric"] * 80
    )


def test_many_whole_operands_are_described(db):
    branches = [f"SELECT ${3 * i + 1}, qty * ${3 * i + 2}, round(price, ${3 * i + 3}) FROM t" for i in range(30)]
    assert described(db, f"(SELECT count(*) FROM ({' UNION ALL '.join(branches)}))") == ["text", "numeric", "int4"] * 30


@pytest.mark.parametrize(("sent", "is_binary"), [(BYTES, 1), (b"\\x" + BYTES.hex().encode(), 0)])
@pytest.mark.parametrize(
    "write",
    [
        "MERGE INTO t USING (VALUES (1, $1)) v(id, b) ON t.id = v.id WHEN MATCHED THEN UPDATE SET b = v.b",
        "UPDATE t SET b = v.b FROM (VALUES (2, NULL), (1, $1)) v(id, b) WHERE t.id = v.id",
        "UPDATE t SET b = (SELECT $1)",
        "WITH v AS MATERIALIZED (SELECT $1 AS b) INSERT INTO t (b) SELECT b FROM v",
    ],
)
def test_bytes_pass_through_a_subquery(db, write, sent, is_binary):
    assert db.pgconn.exec_params(write.encode(), [sent], [0], [is_binary]).command_tuples == 1
    assert answer(db, "SELECT b FROM t WHERE b IS NOT NULL") == [(BYTES,)]


def test_what_is_also_stored_as_text_stays_text(db):
    db.execute("UPDATE t SET b = v.p, s = v.p FROM (VALUES (%s)) v(p)", ["\\x41"])
    assert answer(db, "SELECT b, s FROM t") == [(b"A", "\\x41")]


def test_a_number_that_is_also_stored_as_text_keeps_its_zeros(db):
    db.execute("INSERT INTO t (id, s) VALUES (%(code)s, %(code)s)", {"code": "007"})
    assert answer(db, "SELECT s FROM t WHERE id = 7") == [("007",)]
    assert texts(db.pgconn.exec_params(b"SELECT make_date(2026, $1, $2) + $3", [b"03", b"09", b"01"])) == ["2026-03-10"]


@pytest.mark.parametrize(("column", "value"), [("id", "+7"), ("price", "1e2"), ("day", "2026-3-1")])
def test_what_is_inserted_twice_is_stored_as_the_text_that_was_sent(db, column, value):
    db.execute(f"INSERT INTO t ({column}, s) VALUES (%(value)s, %(value)s)", {"value": value})
    assert answer(db, f"SELECT s FROM t WHERE {column} = '{value}'") == [(value,)]
