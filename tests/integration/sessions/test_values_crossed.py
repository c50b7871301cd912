"""Every operator, with every column type, and a value in each form that drivers send: the exact result, or an error."""

import datetime
import itertools
import json
import operator
import re
import uuid
from decimal import Decimal
from fractions import Fraction

import psycopg
import pytest
from psycopg import pq

NUMERIC, TEXT, TIMESTAMP, TIME, DATE, BYTEA, UUID, JSON, BOOL, INTERVAL = (
    1700,
    25,
    1114,
    1083,
    1082,
    17,
    2950,
    114,
    16,
    1186,
)

COMPARISONS = {
    "{c} = {v}": operator.eq,
    "{v} = {c}": operator.eq,
    "{c} <> {v}": operator.ne,
    "{c} < {v}": operator.lt,
    "{c} <= {v}": operator.le,
    "{c} > {v}": operator.gt,
    "{c} >= {v}": operator.ge,
    "{v} < {c}": operator.gt,
    "{c} IS DISTINCT FROM {v}": operator.ne,
    "{c} IS NOT DISTINCT FROM {v}": operator.eq,
    "{c} IN ({v})": operator.eq,
    "{c} NOT IN ({v}, {v})": operator.ne,
    "{v} IN ({c}, {c})": operator.eq,
    "{v} IN (SELECT {c})": operator.eq,
    "{c} BETWEEN {v} AND {v}": operator.eq,
    "{v} BETWEEN {c} AND {c}": operator.eq,
    "CASE {c} WHEN {v} THEN true ELSE false END": operator.eq,
    "nullif({c}, {v}) IS NULL": operator.eq,
    "nullif({v}, {c}) IS NULL": operator.eq,
    "list_contains([{c}], {v})": operator.eq,
    "list_position([{c}], {v}) IS NOT NULL": operator.eq,
    "[{c}] = [{v}]": operator.eq,
    "({c}, 1) = ({v}, 1)": operator.eq,
    "{c} = ANY([{v}])": operator.eq,
    "map_contains(MAP {{{c}: 1}}, {v})": operator.eq,
    "greatest({c}, {v}) = {c}": operator.ge,
    "least({c}, {v}) = {c}": operator.le,
    "coalesce({v}, {c}) = {c}": operator.eq,
    "CASE WHEN {c} IS NULL THEN {c} ELSE {v} END = {c}": operator.eq,
    "list_append([{c}], {v})[2] = {c}": operator.eq,
    "lead({c}, 1, {v}) OVER () = {c}": operator.eq,
}


def remainder(left, right):
    return left - right * int(left / right)


ARITHMETIC = {
    "{c} + {v}": operator.add,
    "{v} + {c}": operator.add,
    "{c} - {v}": operator.sub,
    "{v} - {c}": lambda c, v: v - c,
    "{c} * {v}": operator.mul,
    "{v} * {c}": operator.mul,
    "sum({c}) * {v}": operator.mul,
    "sum({c}) + {v}": operator.add,
    "{c} % {v}": remainder,
    "{v} % {c}": lambda c, v: remainder(v, c),
}
# These round, or cut whole numbers, so they are held against the same value as a typed constant.
DIVISIONS = ["{c} / {v}", "{v} / {c}", "{c} // {v}", "{v} // {c}", "{c} ^ {v}"]

INTEGERS = [sign + name for sign in ("", "U") for name in ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT")]
FRACTIONS = ["2", "1.5", "2.4", "0.19", "15E-1", "2.000000000000000001"]
NUMBERS = [
    *((name, "2", FRACTIONS) for name in INTEGERS),
    ("DECIMAL(4, 1)", "1.5", [*FRACTIONS, "1.54"]),
    ("DECIMAL(18, 8)", "1234567890.12345678", ["1", "0.2", "1E-8", "1234567890.123456784"]),
    ("DECIMAL(38, 10)", "1234567890123456789.0000000001", ["1", "0.2", "1234567890123456789.00000000014"]),
    ("BIGNUM", "2", ["2", "1.5", "2.25"]),
    ("REAL", "2", ["2", "1.5", "2.25"]),
    ("DOUBLE", "2", ["2", "1.5", "2.25"]),
]
NOON = "2026-01-02 12:00:00"
TIMESTAMPS = ["TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMPTZ"]
INSTANTS = [NOON, NOON + ".4", NOON + ".0004", "2026-01-02 11:59:59.9996"]
ONE_ID = "00000000-0000-0000-0000-000000000001"


def struct_of(text):
    return tuple(json.loads(text, parse_float=Decimal).values())


# The column's type and value, the OID of a typed parameter, the values, and how Python reads them all.
OTHERS = [
    *((name, NOON, TIMESTAMP, INSTANTS, datetime.datetime.fromisoformat) for name in TIMESTAMPS),
    ("DATE", "2026-01-02", DATE, ["2026-01-02", "2026-01-03"], datetime.date.fromisoformat),
    ("TIME", "12:00:00", TIME, ["12:00:00", "12:00:00.4"], datetime.time.fromisoformat),
    ("INTERVAL", "2 seconds", INTERVAL, ["2 seconds", "2.4 seconds"], lambda text: Decimal(text.split()[0])),
    ("BOOLEAN", "true", BOOL, ["true", "false"], json.loads),
    ("UUID", ONE_ID, UUID, [ONE_ID, ONE_ID.replace("1", "2")], uuid.UUID),
    ("VARCHAR", "007", TEXT, ["007", "7", "007 ", "0\u00a07"], str),
    ("BLOB", r"\x00ff5c", BYTEA, [r"\x00FF5C", r"\x00ff5c", r"\x00ff"], lambda text: bytes.fromhex(text[2:])),
    ("DECIMAL(4, 1)[]", "[1.5]", JSON, ["[1.5]", "[1.54]"], lambda text: json.loads(text, parse_float=Decimal)),
    ("INTEGER[]", "[2]", JSON, ["[2]", "[1.5]"], json.loads),
    ("STRUCT(d DECIMAL(4, 1))", '{"d": 1.5}', JSON, ['{"d": 1.5}', '{"d": 1.54}'], struct_of),
    ("STRUCT(s TEXT)", r'{"s": "a\nb"}', JSON, [r'{"s": "a\nb"}', r'{"s": "a\u000ab"}', '{"s": "anb"}'], struct_of),
]


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def forms(value, oid):
    """By name: how the statement spells the value, and the OID of its parameter, if it has one."""
    spelled = {"untyped": ("$1", 0), "text": ("$1", TEXT), "quoted": (f"'{value}'", None)}
    return spelled | ({"typed": ("$1", oid)} if oid else {}) | ({"bare": (value, None)} if oid == NUMERIC else {})


def ask(db, expression, column, value, form):
    """The result's text, or None after an error."""
    spelled, oid = form
    sql = f"SELECT {expression.format(c='c', v=spelled)} FROM (SELECT {column} AS c)"
    result = db.pgconn.exec_params(sql.encode(), *(([], []) if oid is None else ([value.encode()], [oid])))
    if result.status == pq.ExecStatus.TUPLES_OK:
        return (result.get_value(0, 0) or b"NULL").decode()
    state = result.error_field(pq.DiagnosticField.SQLSTATE).decode()
    assert state[:2] in ("22", "42", "0A"), (sql, psycopg.errors.error_from_result(result))
    return None


def cross(db, column, oid, values, expressions, is_right):
    """Fails for a wrong answer, and for a form of the value that is mostly refused."""
    wrong, answered = [], {}
    for value in values:
        for name, form in forms(value, oid).items():
            for expression in expressions:
                # A list of its own has no use to go by, so a value declared as JSON stays JSON there.
                if form[1] == JSON and ("[{v}]" in expression or "list_append" in expression):
                    continue
                got = ask(db, expression, column, value, form)
                answered.setdefault(name, []).append(got is not None)
                if got is not None and not is_right(expression, value, got):
                    wrong.append(f"{expression} with {name} {value}: {got}")
    assert not wrong, "\n".join(wrong)
    return {name: sum(each) / len(each) for name, each in answered.items()}


def compare(db, column_type, own, oid, values, read):
    def is_right(expression, value, got):
        return got == "ft"[COMPARISONS[expression](read(own), read(value))]

    stored = f"'{own}'::bytea" if oid == BYTEA else f"'{own}'::{'JSON::' * (oid == JSON)}{column_type}"
    answered = cross(db, stored, oid, values, COMPARISONS, is_right)
    assert min(answered["untyped"], answered["quoted"]) > 0.2


@pytest.mark.parametrize(("column_type", "own", "values"), NUMBERS, ids=[each[0] for each in NUMBERS])
def test_numbers_compare_exactly(db, column_type, own, values):
    compare(db, column_type, own, NUMERIC, values, Decimal)


@pytest.mark.parametrize(("column_type", "own", "oid", "values", "read"), OTHERS, ids=[each[0] for each in OTHERS])
def test_other_values_compare_exactly(db, column_type, own, oid, values, read):
    compare(db, column_type, own, oid, values, read)


@pytest.mark.parametrize(("column_type", "own", "values"), NUMBERS, ids=[each[0] for each in NUMBERS])
def test_arithmetic_is_exact(db, column_type, own, values):
    column = f"'{own}'::{column_type}"

    def is_right(expression, value, got):
        if expression in ARITHMETIC:
            return Fraction(got) == ARITHMETIC[expression](Fraction(own), Fraction(value))
        constant = ask(db, expression, column, value, (f"{Decimal(value):f}", None))
        # As in PostgreSQL, a real beside an untyped value stays a real, but beside a number it becomes a double.
        tolerance = 1e-7 if column_type == "REAL" else 1e-15
        return constant is not None and float(got) == pytest.approx(float(constant), rel=tolerance)

    assert min(cross(db, column, NUMERIC, values, [*ARITHMETIC, *DIVISIONS], is_right).values()) > 0.5


# The rest is held against the same value as a typed constant. A column's type and value, and values to send.
LIKE_CONSTANTS = [
    *((name, "6", ["3", "1.5"]) for name in (*INTEGERS, "BIGNUM", "DECIMAL(4, 1)", "REAL", "DOUBLE")),
    *((name, NOON, [*INSTANTS[:3], "1 day 00:00:00.0004"]) for name in TIMESTAMPS),
    ("DATE", "2026-01-02", ["2026-01-02", "2025-12-03", "3", "1.5"]),
    ("TIME", "12:00:00", ["12:00:00", "12:00:00.4"]),
    ("TIME_NS", "12:00:00", ["12:00:00", "12:00:00.000000004"]),
    ("TIMETZ", "12:00:00+02", ["12:00:00+02", "12:00:00.4+02", "12:00:00+03"]),
    ("INTERVAL", "2 seconds", ["2 seconds", "2.4 seconds"]),
    ("BOOLEAN", "true", ["true", "false"]),
    ("UUID", ONE_ID, [ONE_ID]),
    ("VARCHAR", "007", ["007", "7", "0%", "0.7"]),
    ("ENUM('a', 'b')", "b", ["a", "b"]),
    ("VARBIT", "0110", ["0110", "0011"]),
    ("BLOB", "ab", ["ab", "b"]),
    ("JSON", '{"a": 1}', ['{"a": 1}', '{"a": 2}']),
    ("DECIMAL(4, 1)[]", "[1.5]", ["[1.5]", "[2.5]"]),
    ("INTEGER[2]", "[1, 2]", ["[1, 2]", "[1, 3]"]),
    ("DOUBLE[]", "[1.5]", ["[1.5]", "[1.54]"]),
    ("MAP(TEXT, INTEGER)", "{a=1}", ["{a=1}", "{a=2}"]),
    ("STRUCT(n INTEGER)", "{n: 1}", ["{n: 1}", "{n: 2}"]),
]
OPERATORS = "+ - * / // % ^ ** & | << >> || && @> <@ <-> <=> ^@ ~ !~ ~~ ~~* ~~~ AND OR = <> < <= > >="


def constant_of(value, column_type, expression):
    """Of the type that the value's use gives it."""
    joins_text = "||" in expression and not column_type.endswith("]")
    if joins_text or column_type.startswith(("VARCHAR", "ENUM")):
        return f"'{value}'::VARCHAR"
    if re.fullmatch(r"[\d.]+", value) and (column_type != "VARBIT" or "<<" in expression or ">>" in expression):
        # As in PostgreSQL, a real takes a real, and the power of an integer is a float.
        if " ^ " in expression and column_type in set(INTEGERS) - {"UBIGINT", "HUGEINT"}:
            return f"{value}::DOUBLE"
        return f"{value}::REAL" if column_type == "REAL" else value
    if "day" in value or (column_type == "TIME" and " + " in expression):
        return f"'{value}'::INTERVAL"
    return f"'{value}'::{'TIMESTAMP' if column_type in ('TIMESTAMP_S', 'TIMESTAMP_MS') else column_type}"


@pytest.mark.parametrize(("column_type", "own", "values"), LIKE_CONSTANTS, ids=[each[0] for each in LIKE_CONSTANTS])
def test_every_operator_takes_a_value_as_it_takes_a_constant(db, column_type, own, values):
    column = f"'{own}'::{column_type}"

    def is_right(expression, value, got):
        constants = [constant_of(value, column_type, expression)]
        if (
            column_type == "BIGNUM" and " ^ " in expression
        ):  # An untyped parameter is a numeric there, and text a float.
            constants.append(f"{value}::DOUBLE")
        return got in [ask(db, expression, column, value, (constant, None)) for constant in constants]

    # Bytes are joined with bytes, which test_bytes_and_empty_lists_in_the_text covers.
    signs = [sign for sign in OPERATORS.split() if (sign, column_type) != ("||", "BLOB")]
    expressions = [order % sign for sign in signs for order in ("{c} %s {v}", "{v} %s {c}")]
    assert cross(db, column, None, values, expressions, is_right)["untyped"] > 0
    if column_type == "TIME_NS":  # No parameter's type has nanoseconds.
        return
    for value, expression in itertools.product(values, expressions):
        constant = re.sub(r"^\d+$", r"\g<0>::INTEGER", constant_of(value, column_type, expression))
        got = ask(db, expression, column, value, ("$1", db.pgconn.exec_(f"SELECT {constant}".encode()).ftype(0)))
        assert got is None or got == ask(db, expression, column, value, (constant, None)), (expression, value)
