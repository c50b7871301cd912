"""A parameter with a declared type means what it does in PostgreSQL: each type, in each place, in text and binary."""

import json
from decimal import Decimal

import psycopg
import pytest
from psycopg import pq

from tests.differential.test_parameters import checked, rows

ONE_ID = "00000000-0000-0000-0000-000000000001"
# A column's type, and two of its values.
COLUMNS = {
    "small": ("int2", "7", "2"),
    "qty": ("int4", "25000", "7"),
    "big": ("int8", "5000000000", "7"),
    "price": ("numeric(10, 2)", "1.15", "2.5"),
    "single": ("float4", "0.1", "2.5"),
    "ratio": ("float8", "1.15", "2.5"),
    "flag": ("bool", "true", "false"),
    "name": ("text", "ab", "ab "),
    "label": ("varchar(9)", "ab", "cd"),
    "code": ("char(5)", "ab", "cd"),
    "bytes": ("bytea", r"\x00ff", r"\x41"),
    "d": ("date", "2026-03-09", "2026-03-02"),
    "clock": ("time", "10:00", "08:30:00.5"),
    "ts": ("timestamp", "2026-03-09 10:00", "2026-03-09"),
    "tz": ("timestamptz", "2026-03-09 10:00+01", "2026-03-02 08:30-05"),
    "span": ("interval", "2 days", "3 hours"),
    "id": ("uuid", ONE_ID, ONE_ID.replace("1", "2")),
    "doc": ("jsonb", '{"sku": "a", "n": 1}', "[1.0]"),
}
NUMBERS = ["small", "qty", "big", "price", "ratio"]
TEXTS = ["name", "label", "code"]
# The declared type, a value, and the columns that it meets.
PARAMETERS = [
    ("int2", "7", NUMBERS),
    ("int4", "7", NUMBERS),
    ("int8", "7", NUMBERS),
    ("numeric", "1.15", ["qty", "price", "ratio"]),
    ("float4", "0.1", ["single"]),
    ("float4", "2.5", ["price", "ratio"]),
    ("float8", "1.15", ["qty", "price", "single", "ratio"]),
    ("bool", "true", ["flag"]),
    ("text", "ab", TEXTS),
    ("text", "ab ", ["name", "label"]),
    *((type, value, TEXTS) for type in ("varchar", "bpchar") for value in ("ab", "ab   ")),
    ("bytea", r"\x00ff", ["bytes"]),
    ("date", "2026-03-09", ["d", "ts", "tz"]),
    ("time", "10:00", ["clock"]),
    ("timestamp", "2026-03-09 10:00", ["d", "ts", "tz"]),
    ("timestamptz", "2026-03-09 10:00+01", ["d", "ts", "tz"]),
    ("interval", "48 hours", ["span"]),
    ("uuid", ONE_ID, ["id"]),
    ("jsonb", '{"n":1.0,"sku":"a"}', ["doc"]),
]
# The rows that each finds. {v} is the parameter, and {a} an array of it.
CONDITIONS = [
    "{c} = {v}",
    "{v} <> {c}",
    "{c} IN ({v}, {v})",
    "{c} IN (SELECT {v})",
    "{c} BETWEEN {v} AND {v}",
    "({c}, k) = ({v}, 1)",
    "EXISTS (SELECT 1 FROM (VALUES ({v})) v(x) WHERE x = {c})",
    "EXISTS (WITH w AS (SELECT {v} AS x) SELECT 1 FROM w WHERE {c} = x)",
    "CASE {c} WHEN {v} THEN true END",
    "{c} = coalesce({v}, {v})",
    "{c} = ANY({a})",
    "{c} <> ALL({a})",
    "{c} = ({a})[1]",
    "EXISTS (SELECT 1 FROM unnest({a}) x WHERE x = {c})",
    "EXISTS (SELECT 1 FROM unnest({a}, ARRAY[1]) u(x, n) WHERE {c} = x)",
    "{c} IN (SELECT unnest({a}))",
]
WRITES = [
    "INSERT INTO t (k, {c}) VALUES (3, {v})",
    "INSERT INTO t (k, {c}) SELECT 3, x FROM unnest({a}) x",
    "UPDATE t SET {c} = {v} WHERE k = 2",
    "DELETE FROM t USING (VALUES ({v})) v(x) WHERE {c} = x",
    "MERGE INTO t USING (VALUES ({v})) v(x) ON {c} = x WHEN MATCHED THEN UPDATE SET k = k + 10 "
    "WHEN NOT MATCHED THEN INSERT (k, {c}) VALUES (3, x)",
]
EXPRESSIONS = [
    *((f"{use}, $1::numeric::text", type, value) for type in ("float4", "float8") for value in ("1.15", "2.5", "1e10")
      for use in ("round(price * $1::numeric, 2)", "round($1::numeric)", "price = $1::numeric", "$1::numeric + 0.1")),
    *(("$1::numeric[], ($1::numeric[])[1] + 0.2", type, "{0.1,NULL,2.5}") for type in ("float4[]", "float8[]")),
    ("$1::numeric[]", "float8[]", "{}"),
    ("single = ANY($1), single <> ALL($1), single IN (0.1, 2.5)", "numeric[]", "{0.1,2.5}"),
    ("(SELECT count(*) FROM t WHERE single = ANY($1))", "numeric[]", "{0.1,2.5}"),
    ("16777216::real = ANY($1)", "int8[]", "{16777217,3}"),
    ("""$1 || $1, $1 - 'a', $1 @> '{"a": 1}', md5($1::text), $1 ->> 'b'""", "jsonb", '{"b":1.10,"a":1}'),
    ("($1)['a'], ($1)['b'][1], ($1)['b'][-k], ($1)['b']['0'], ($1)[0], ($1)['a']['c']", "jsonb", '{"a":1,"b":[2,3]}'),
    ("$1, ($1)[1]::text", "jsonb[]", r'{"{\"b\":1,\"a\":1}"}'),
    *(("$1, length($1), $1 || '.', $1::text, concat($1, '.'), $1 LIKE 'ab'", type, "ab  ")
      for type in ("varchar", "bpchar")),
    *(("code = $1::text, code = $1::varchar, name = $1::bpchar", type, "ab ")
      for type in ("text", "varchar", "bpchar")),
    ("code = ANY($1::varchar[]), name = ANY($1::bpchar[]), code = ANY($1::text[])", "text[]", '{"ab "}'),
    ("code = ANY(NULL::varchar[]), name <> ALL(nullif($1, $1)::char(5)[])", "text[]", "{ab}"),
    ("(SELECT count(*) FROM unnest($1::varchar(4)[]) x WHERE x = code)", "text[]", '{"ab "}'),
    ("(SELECT count(*) FROM t u, unnest(ARRAY[u.name]::varchar[]) x WHERE x = t.code AND $1)", "bool", "true"),
    ("code = 'ab '::text, code = lower($1), code IN (SELECT unnest(ARRAY['ab ']::varchar[]))", "text", "AB "),
]  # fmt: skip


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        for db in (varve, postgres):
            db.execute("SET timezone = 'Europe/Berlin'")
            db.execute(f"CREATE TABLE t (k int, {', '.join(f'{name} {it[0]}' for name, it in COLUMNS.items())})")
            for k in (1, 2):
                db.execute(f"INSERT INTO t VALUES ({k}, {', '.join(f"'{it[k]}'" for it in COLUMNS.values())})")
        yield varve, postgres


def encoded(postgres, type, text, format):
    """The arguments of exec_params after the statement."""
    result = checked(postgres.pgconn.exec_params(f"SELECT $1::{type}".encode(), [text.encode()], result_format=format))
    return [result.get_value(0, 0) if format else text.encode()], [result.ftype(0)], [format]


def differences(both, forms, type, value, column, run):
    found = []
    for form in forms:
        statement = form.format(c=column, v="$1", a="$1")
        element = value.replace("\\", "\\\\").replace('"', '\\"')
        sent = (f"{type}[]", f'{{"{element}"}}') if "{a}" in form else (type, value)
        for format in pq.Format:
            own, theirs = (run(db, statement, encoded(both[1], *sent, format)) for db in both)
            if own != theirs:
                found.append(f"{statement} in {format.name}: {own} for {theirs}")
    return found


def answer(db, query, parameter):
    result = db.pgconn.exec_params(query.encode(), *parameter)
    return result.error_message or rows(db, result)


CASES = [(type, value, column) for type, value, columns in PARAMETERS for column in columns]


@pytest.mark.parametrize(("type", "value", "column"), CASES)
def test_it_finds_the_same_rows(both, type, value, column):
    queries = [f"SELECT k FROM t WHERE {condition} ORDER BY k" for condition in CONDITIONS]
    assert not differences(both, queries, type, value, column, answer)


@pytest.mark.parametrize(("type", "value", "column"), CASES)
def test_it_writes_the_same_rows(both, type, value, column):
    def write(db, statement, parameter):
        with db.transaction(force_rollback=True):
            error = db.pgconn.exec_params(statement.encode(), *parameter).error_message
            return error or db.execute(f"SELECT k, {column} FROM t ORDER BY k").fetchall()

    assert not differences(both, WRITES, type, value, column, write)


@pytest.mark.parametrize("format", pq.Format)
@pytest.mark.parametrize(("columns", "type", "value"), EXPRESSIONS)
def test_it_gives_the_same_values(both, columns, type, value, format):
    parameter = encoded(both[1], type, value, format)
    own, theirs = (answer(db, f"SELECT {columns} FROM t ORDER BY k", parameter) for db in both)
    assert isinstance(theirs, list)
    assert own == theirs


def test_a_kept_plan_tells_types_with_one_value_apart(both):
    for type in ("text", "varchar", "bpchar") * 2:
        parameter = encoded(both[1], type, "ab ", pq.Format.TEXT)
        own, theirs = (answer(db, "SELECT k FROM t, (VALUES ($1)) v(x) WHERE code = x", parameter) for db in both)
        assert own == theirs


@pytest.mark.parametrize("format", pq.Format)
def test_an_array_that_does_not_start_at_1_is_refused(both, format):
    assert isinstance(answer(both[0], "SELECT ($1)[1]", encoded(both[1], "int[]", "[0:1]={10,20}", format)), bytes)


def test_one_padded_varchar_gives_all_their_type(both):
    query = "SELECT k FROM t JOIN (SELECT $1 UNION ALL SELECT $2 UNION ALL SELECT $3) v(x) ON code = x"
    assert [answer(db, query, ([b"x", b"y", b"ab "], [1043] * 3)) for db in both] == [[(1,)]] * 2


@pytest.mark.parametrize("size", [1, 10_001])
@pytest.mark.parametrize("test", ["= ANY", "<> ALL", "<> ANY", "= ALL", ">= ALL"])
def test_an_untyped_array_of_any_size_takes_the_type_of_its_column(both, test, size):
    sent = [b"{%s}" % b",".join([b'"ab   "'] * size)], [0]
    for column in TEXTS:
        own, theirs = (answer(db, f"SELECT k FROM t WHERE {column} {test}($1) ORDER BY k", sent) for db in both)
        assert own == theirs, column


@pytest.mark.parametrize(
    ("first", "column"),
    [
        ("code = ANY($1)", "name"),
        ("name = ANY($1)", "code"),
        ("label = ANY($1)", "code"),
        ("$1::text[] IS NULL", "code"),
        ("$1::varchar[] IS NULL", "code"),
        ("$1::bpchar[] IS NULL", "name"),
        ("ARRAY[name] && $1", "code"),
        ("$1 @> ARRAY[code]", "name"),
        ("code = ANY(coalesce($1, ARRAY[code]))", "name"),
        ("code IN (SELECT unnest($1::char(5)[]))", "code"),
        ("code LIKE ANY($1)", "code"),
    ],
)
def test_an_untyped_array_keeps_the_type_of_its_first_use(both, first, column):
    query = f"SELECT {first}, {column} <> ALL($1) FROM t ORDER BY k"
    own, theirs = (answer(db, query, ([b'{"ab "}'], [0])) for db in both)
    assert own == theirs


@pytest.mark.parametrize(
    ("statement", "size"),
    [
        ("SELECT k FROM t WHERE code <> ALL($1)", 1),
        ("SELECT k FROM t WHERE code <> ALL($1)", 10_001),
        ("SELECT k FROM t WHERE label = ANY($1) OR code = ANY($1)", 1),
        ("SELECT k FROM t WHERE $1::varchar[] IS NULL OR code = ANY($1)", 1),
        ("SELECT k FROM t WHERE ARRAY[code] && $1", 1),
        ("SELECT k FROM t WHERE EXISTS (SELECT FROM t u WHERE u.k = t.k AND u.code = ANY($1))", 1),
        ("DELETE FROM t WHERE code <> ALL($1)", 1),
        ("MERGE INTO t USING (VALUES (1)) v(x) ON code = ANY($1) WHEN MATCHED THEN UPDATE SET k = 3", 1),
    ],
)
@pytest.mark.parametrize("format", pq.Format)
def test_an_array_that_is_declared_as_it_was_described_finds_its_chars(both, statement, size, format):
    values, answers = "{" + ",".join(['"ab   "'] * size) + "}", []
    for db in both:
        checked(db.pgconn.prepare(b"", statement.encode()))
        described = db.pgconn.describe_prepared(b"").param_type(0)
        sent, _, formats = encoded(both[1], psycopg.postgres.types[described].name + "[]", values, format)
        for declared in (described, 0):
            with db.transaction(force_rollback=True):
                result = checked(db.pgconn.exec_params(statement.encode(), sent, [declared], formats))
                answers.append((described, rows(db, result), db.execute("SELECT k FROM t ORDER BY k").fetchall()))
    assert answers == [answers[-1]] * 4


@pytest.mark.parametrize(
    "query",
    [
        "SELECT array_agg(DISTINCT name = ANY($2)) FROM t WHERE code = ANY($1)",
        "SELECT string_agg(DISTINCT (name = ANY($2))::text, ',') FROM t WHERE code = ANY($1)",
        "SELECT grouping(name = ANY($2)) FROM t WHERE code = ANY($1) GROUP BY ROLLUP (name = ANY($2))",
        "SELECT count(*) FROM t WHERE code = ANY($1) GROUP BY name = ANY($2) HAVING name = ANY($2)",
    ],
)
def test_arrays_get_their_kinds_where_expressions_must_be_alike(cluster, both, query):
    with cluster.connect() as db:
        checked(db.pgconn.prepare(b"", query.encode()))
        described = checked(db.pgconn.describe_prepared(b""))
    assert [described.param_type(i) for i in range(described.nparams)] == [1014, 1009]


def test_thousands_of_untyped_arrays_get_their_kinds_together(cluster, both):
    """One binding for each would take many minutes."""
    choices = " ".join(f"WHEN k = {i} THEN ${i}" for i in range(4, 3004))
    query = f"""SELECT code = ANY($1), name = ANY($2), $3::varchar[] IS NULL, CASE {choices} ELSE ARRAY[code] END
        FROM t"""
    with cluster.connect(options="-c statement_timeout=60000") as db:
        checked(db.pgconn.prepare(b"", query.encode()))
        described = checked(db.pgconn.describe_prepared(b""))
    assert [described.param_type(i) for i in range(described.nparams)] == [1014, 1009, 1015] + [1014] * 3000


@pytest.mark.parametrize("array", ["$1", "$1::text[]"])
@pytest.mark.parametrize(("test", "size"), [(">= ALL", 1), ("= ANY", 1), ("<> ALL", 10_001)])
def test_a_declared_text_array_keeps_its_spaces_beside_a_char(both, array, test, size):
    sent = [b"{%s}" % b",".join([b'"ab "'] * size)], [1009]
    own, theirs = (answer(db, f"SELECT k FROM t WHERE code {test}({array}) ORDER BY k", sent) for db in both)
    assert own == theirs


@pytest.mark.parametrize("key", ["'n/a'", "'n/a'::varchar"])
def test_a_constant_declared_as_varchar_matches_its_rollup_key(both, key):
    query = f"SELECT coalesce(label, 'n/a'::varchar) FROM t GROUP BY ROLLUP (coalesce(label, {key})) ORDER BY 1"
    own, theirs = (db.execute(query).fetchall() for db in both)
    assert own == theirs


def test_a_varchar_array_keeps_its_type_through_a_computation(both):
    own, theirs = (answer(db, "SELECT k FROM t WHERE code = ANY($1 || '{}')", ([b'{"ab "}'], [1015])) for db in both)
    assert own == theirs


@pytest.mark.parametrize("format", pq.Format)
def test_in_duckdbs_dialect_a_jsonb_is_json(cluster, both, format):
    with cluster.connect(options="-c dialect=duckdb") as db:
        query = "SELECT to_json($1), json_object('k', $1), ($1).a, $1 IN (SELECT doc FROM t)"
        document = {"sku": "a", "n": 1, "a": 2}
        sent = encoded(both[1], "jsonb", json.dumps(document), format)
        assert answer(db, query, sent) == [(document, {"k": document}, 2, False)]
        sent = encoded(both[1], "jsonb[]", r'{"{\"sku\":\"a\",\"n\":1}"}', format)
        assert answer(db, "SELECT k FROM t JOIN unnest($1) u(x) ON x = doc", sent) == [(1,)]


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("missing", ["NaN", "Infinity"])
def test_one_nan_does_not_make_an_array_of_numerics_floats(cluster, placeholder, missing):
    query = f"SELECT 1800000000000000002 = ANY({placeholder})"
    with cluster.connect() as db:
        assert db.execute(query, [[Decimal(missing)]]).fetchall() == [(False,)]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="NaN or infinity"):
            db.execute(query, [[Decimal(1800000000000000001), Decimal(missing)]])
