"""What drivers send besides plain statements means the same as in PostgreSQL."""

import contextlib
import itertools
import struct

import psycopg
import pytest


@pytest.fixture
def both(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        yield varve, postgres


def answer(connection, statement, values, types=None):
    result = connection.pgconn.exec_params(statement.encode(), [value and value.encode() for value in values], types)
    assert not result.error_message
    return [result.get_value(row, 0) for row in range(result.ntuples)]


@pytest.mark.parametrize(
    ("statement", "values"),
    [
        ("SELECT sum(i) / count(*) FROM generate_series(1, $1) i", ["4"]),
        ("SELECT sum(i) / count(*) FROM generate_series($1, length('four')) i", ["1"]),
        ("SELECT sum(i) / count(*) FROM generate_series($1::int, $2) i", ["1", "4"]),
        ("SELECT sum(i) / count(*) FROM generate_series(1, $1, $2) i", ["4", "1"]),
        ("SELECT sum(i) / count(*) FROM (SELECT generate_series(1, $1) AS i) s", ["4"]),
        ("SELECT i FROM generate_series(3000000000, $1) i", ["3000000001"]),
        ("SELECT format($1, 'a'::bytea)", ["%s"]),
        ("SELECT concat_ws($1, 'b', 'a'::bytea)", [","]),
        ("SELECT concat_ws($1, 'b', ARRAY[1, 2])", [","]),
        ("SELECT 1999 * $1 / $2", ["19", "100"]),
        ("SELECT (7 + $1 + $2) / $3", ["1", "1", "2"]),
        ("SELECT (row_number() OVER () + $1) / $2", ["2", "2"]),
        ("SELECT greatest(7 - $1, $2) / 2", ["2", "0"]),
        ("SELECT $1 / nullif(2, $2)", ["7", "0"]),
        ("SELECT CASE WHEN true THEN 7 * $1 ELSE $2 END / 2", ["1", "0"]),
        ("SELECT (2.5 * $1 / $2)::float8", ["1", "2"]),
        ("SELECT round($1, $2)", ["1.005", "2"]),
        ("SELECT trunc($1, $2)", ["0.29", "2"]),
        ("SELECT round($1, 2)", ["1.005"]),
        ("SELECT power(1.1::real, $1)", ["2.1"]),
        ("SELECT array_prepend($1, ARRAY['US'::char(4)])", ["a"]),
        ("SELECT array_prepend($1, ARRAY['1'::jsonb])", ["{}"]),
        ("SELECT jsonb_extract_path_text($1, 'a')", ['{"a": 1}']),
        ("SELECT log($1, $2)::int", ["2", "8"]),
        ("SELECT $1 || 'a'::bytea", ["b"]),
        ("SELECT $1 || ARRAY[1]", ["{2}"]),
    ],
)
def test_untyped_parameters(both, statement, values):
    own, expected = (answer(db, statement, values) for db in both)
    assert own == expected


@pytest.mark.parametrize(
    ("rows", "values"),
    [
        ("jsonb_array_elements($1::jsonb)", ["[5]"]),
        ("jsonb_array_elements_text($1::jsonb -> 'items')", ['{"items": ["a"]}']),
        ("json_array_elements($1)", ["[5]"]),
        ("jsonb_object_keys($1::jsonb)", ['{"k": 1}']),
        ("jsonb_each($1::jsonb)", ['{"k": 1}']),
        ("unnest($1::text[]::date[]) WITH ORDINALITY", ["{2024-01-01}"]),
        ("unnest($1::text[]::date[], $2::int[])", ["{2024-01-01}", "{1,2}"]),
        ("generate_series(date '2024-01-03' - ($1 || ' days')::interval, '2024-01-03', '1 day')", ["2"]),
        ("regexp_split_to_table($1, $2, $3)", ["aXb", "x", "i"]),
        ("generate_series(0::bigint, $1, $2 - 1)", ["4", "3"]),
        ("generate_series(0, $1, $2 - 1)", ["4", "3"]),
        ("generate_series($1, $2 + 1)", ["1", "2"]),
        ("(SELECT generate_series(0, $1, $2 - 1)) s", ["4", "3"]),
        ("(SELECT generate_series($1::int, extract(day FROM date '2024-01-03'))::int) s", ["1"]),
        (
            "(SELECT percentile_cont(0.5 + $1::float8) WITHIN GROUP (ORDER BY n) FROM generate_series(0, 4) n) s",
            ["0.25"],
        ),
        (
            "(SELECT percentile_disc(2 * $1::float8) WITHIN GROUP (ORDER BY n DESC) FROM generate_series(0, 4) n) s",
            ["0.125"],
        ),
    ],
)
def test_a_function_in_from_is_described_without_values(both, rows, values):
    answers = []
    for db in both:
        assert not db.pgconn.prepare(b"rows", f"SELECT * FROM {rows}".encode()).error_message
        described = db.pgconn.describe_prepared(b"rows")
        result = db.pgconn.exec_prepared(b"rows", [value.encode() for value in values])
        assert not described.error_message + result.error_message
        answers.append((described.ftype(0), [result.get_value(row, 0) for row in range(result.ntuples)]))
    assert answers[0] == answers[1]


@pytest.mark.parametrize(
    "value",
    [
        "coalesce(amount + $1, qty) / 2 > 1",
        "coalesce(round(amount, $1), qty) / 2 > 1",
        "coalesce(upper($1), code)",
        "coalesce(qty::text || $1, code)",
        "coalesce($1, code)",
        "coalesce((ARRAY[code])[$1], code)",
    ],
)
def test_a_null_operand_leaves_a_call_its_type(both, value):
    query = f"SELECT {value} FROM (SELECT 1.25::numeric(12, 2) AS amount, 3 AS qty, 'US'::char(4) AS code) t"
    own, theirs = ([answer(db, query, [None]), answer(db, query.replace("$1", "NULL"), [])] for db in both)
    assert own == theirs


def test_a_binary_null_gets_the_types_that_another_parse_described(both):
    query = b"SELECT cents + coalesce($1, 0) FROM (SELECT 1999::bigint AS cents) t"
    for db in both:
        db.pgconn.prepare(b"", query)
        described = db.pgconn.describe_prepared(b"").ftype(0)
        result = db.pgconn.exec_params(query, [None], [0], [psycopg.pq.Format.BINARY])
        assert (result.ftype(0), result.get_value(0, 0)) == (described, b"1999")


@pytest.mark.parametrize(
    "value", ["(id / $1) & 255", "(id + $1) >> 1", "gcd(id - $1, 4)", "(k + $1) >> 1", "sum((id + $1) & 7)"]
)
def test_a_function_of_integers_is_described_with_their_width(both, value):
    answers = []
    for db in both:
        db.pgconn.prepare(b"", f"SELECT {value} FROM (SELECT 1000::bigint AS id, 7 AS k) t".encode())
        described = db.pgconn.describe_prepared(b"").ftype(0)
        result = db.pgconn.exec_prepared(b"", [b"2"])
        assert not result.error_message
        answers.append((described, result.get_value(0, 0)))
    assert answers[0] == answers[1]


def refusal(connection, statement, values, types=None):
    result = connection.pgconn.exec_params(statement.encode(), [value and value.encode() for value in values], types)
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)


def described_types(connection, statement):
    connection.pgconn.prepare(b"", statement.encode())
    return [connection.pgconn.describe_prepared(b"").param_type(0)]


@pytest.mark.parametrize("value", [None, "2"])
@pytest.mark.parametrize(
    "statement",
    ["SELECT qty / coalesce($1, 2) FROM halved", "UPDATE halved SET qty = (qty + coalesce($1, 2)) / 2"],
)
def test_a_parameter_that_repeats_its_description_divides_integers(both, statement, value):
    answers = []
    for db in both:
        db.execute("CREATE TEMP TABLE halved AS SELECT 3 AS qty")
        answers.append(answer(db, statement, [value], described_types(db, statement)))
        answers[-1] += answer(db, "SELECT qty FROM halved", [])
    assert answers[0] == answers[1]


def test_a_parameter_that_repeats_its_description_may_still_have_a_fraction(both):
    query = "SELECT (qty / $1)::float8 FROM (SELECT 3 AS qty) t"
    assert answer(both[0], query, ["2.5"], described_types(both[0], query)) == [b"1.2"]
    both[0].execute("CREATE TEMP TABLE halved AS SELECT 3 AS qty")
    update = "UPDATE halved SET qty = qty / coalesce($1, 2)"
    answer(both[0], update, ["0.5"], described_types(both[0], update))
    assert answer(both[0], "SELECT qty FROM halved", []) == [b"6"]


@pytest.mark.parametrize("value", [None, "2"])
@pytest.mark.parametrize(
    "result",
    [
        "qty * $1",
        "qty / 2 + $1",
        "price / coalesce($1, 2)",
        "qty / coalesce($1::int, 2)",
        "qty / coalesce($1::numeric, 2)",
        "qty * $1 / 4.0",
    ],
)
def test_a_parameter_that_is_declared_as_it_was_described_is_otherwise_taken(both, result, value):
    query = f"SELECT ({result})::float8 FROM (SELECT 3 AS qty, 1.5 AS price) t"
    varve, postgres = (answer(db, query, [value], described_types(db, query)) for db in both)
    assert varve == postgres


@pytest.mark.parametrize("value", [None, "2"])
def test_a_parameter_that_repeats_another_connection_s_description_keeps_no_fraction(cluster, both, value):
    """A pooler may give a client's next statement to another connection than the one that described it."""
    query = "SELECT (qty / coalesce($1, 2))::float8 FROM (SELECT 3 AS qty) t"
    with cluster.connect() as describer:
        types = described_types(describer, query)
    assert answer(both[0], query, [value], types) == [b"1"]


def test_a_numeric_that_was_never_described_keeps_the_fraction(both):
    query = "SELECT (qty / coalesce($1, 2))::float8 FROM (SELECT 3 AS qty) t"
    for db in both:
        assert answer(db, query, [None]) == [b"1"]
        assert answer(db, query, ["2"], [psycopg.postgres.types["numeric"].oid]) == [b"1.5"]


PADDED_ROW = """(SELECT 'ab'::char(4) AS c, '{x}'::text[] AS a, '{"ab": 1}'::jsonb AS j) t"""


@pytest.mark.parametrize("use", ["j ?| $1", "j ?& $1", "j #> $1", "j - $1::text[]", "j ?| ARRAY[c]"])
def test_an_array_of_chars_loses_its_spaces_as_keys_of_json(both, use):
    query = f"SELECT later FROM (SELECT c = ANY($1), {use} AS later FROM {PADDED_ROW}) uses"
    varve, postgres = (answer(db, query, ['{"ab "}']) for db in both)
    assert varve == postgres


def test_trailing_spaces_are_refused_in_an_array_whose_first_use_is_unclear(both):
    query = f"SELECT count(*), array_agg(DISTINCT a && $1) FROM {PADDED_ROW} WHERE c = ANY($1)"
    assert refusal(both[0], query, ['{"ab "}']) == b"42P18"
    for statement, value in [(query, "{ab}"), (query.replace("$1", "$1::text[]"), '{"ab "}')]:
        varve, postgres = (answer(db, statement, [value]) for db in both)
        assert varve == postgres


def test_having_takes_no_alias_for_a_column_in_a_respelled_key(both):
    query = "SELECT i / 2 AS i FROM (VALUES (2), (4)) t(i) GROUP BY i / 2 HAVING i::int / 2 >= 1 ORDER BY 1"
    varve, postgres = (answer(db, query, []) for db in both)
    assert varve == postgres
    assert answer(both[0], "SELECT sum(i) AS i FROM (VALUES (2), (4)) t(i) GROUP BY i / 2 HAVING i > 3", []) == [b"4"]


def test_a_made_column_has_its_precision_beside_an_idle_cast_of_a_sort_key(both):
    for db in both:
        db.execute("""CREATE TEMP TABLE made AS SELECT z::timestamptz(0) AS z, array_agg(DISTINCT d::date ORDER BY d)
            FROM (SELECT NULL::timestamptz AS z, NULL::date AS d) t GROUP BY 1""")
        db.execute("INSERT INTO made (z) VALUES ('2024-05-05 10:11:12.9')")
    varve, postgres = (answer(db, "SELECT max(z) = '2024-05-05 10:11:13' FROM made", []) for db in both)
    assert varve == postgres


@pytest.mark.parametrize("kind", ["json", "jsonb"])
def test_the_length_of_a_json_array_takes_only_an_array(both, kind):
    for db in both:
        db.pgconn.prepare(b"length", f"SELECT {kind}_array_length($1)".encode())
        assert db.pgconn.describe_prepared(b"length").param_type(0) == psycopg.postgres.types[kind].oid
        assert db.pgconn.exec_prepared(b"length", [b" [7, []]"]).get_value(0, 0) == b"2"
        assert db.pgconn.exec_prepared(b"length", [None]).get_value(0, 0) is None
        for document in ("7", "{}", "null"):
            with pytest.raises(psycopg.errors.InvalidParameterValue):
                db.execute(f"SELECT {kind}_array_length(d) FROM (VALUES ('{document}'::{kind})) v(d)")


def test_a_parameter_that_is_rounded_by_a_column_is_no_integer(both):
    result = both[0].pgconn.exec_params(b"SELECT i / round($1, i) FROM (SELECT 7 AS i) t", [b"10"])
    assert b"must be a constant" in result.error_message


def test_a_second_parameter_in_arithmetic_keeps_its_fraction_too(both):
    assert float(*answer(both[0], "SELECT 10 * $1 / $2", ["1", "0.8"])) == 12.5


@pytest.mark.parametrize(
    ("statement", "kind", "value"),
    [
        ("UPDATE beside SET doc = jsonb_build_object('tags', tags, 'items', $1)", "jsonb", '[1, {"z": 1}]'),
        ("UPDATE beside SET doc = jsonb_build_array(tags, $1)", "json", "{}"),
        ("UPDATE beside SET doc = $1, spelled = $1", "json", '{"b":1,"a":2}'),
        ("SELECT to_jsonb(ROW(tags, $1)) FROM beside", "jsonb", "[1]"),
        ("SELECT $1 #> ARRAY['0']", "jsonb", "[2.50]"),
        ("SELECT $1 - tags FROM beside", "jsonb", '["x", 1]'),
        ("SELECT $1 ?| tags FROM beside", "jsonb", '{"x": 1}'),
        ("SELECT coalesce($1, code) LIKE 'US' FROM beside", "varchar", None),
        ("SELECT CASE WHEN true THEN code ELSE $1 END FROM beside", "varchar", "a"),
        ("SELECT $1 UNION ALL SELECT code FROM beside ORDER BY 1", "varchar", "a"),
        ("SELECT coalesce($1, 'US'::char(4))", "varchar", None),
    ],
)
def test_a_declared_type_holds_beside_a_column(both, statement, kind, value):
    answers = []
    for db in both:
        db.execute("CREATE TEMP TABLE beside (tags text[], code char(4), doc jsonb, spelled json)")
        db.execute("INSERT INTO beside VALUES ('{x}', 'US', NULL, NULL)")
        given = answer(db, statement, [value], [psycopg.postgres.types[kind].oid])
        answers.append((given, answer(db, "SELECT concat(doc, spelled) FROM beside", [])))
    assert answers[0] == answers[1]


def test_a_binary_infinite_interval_is_refused(both):
    infinity = struct.pack("!qii", 2**63 - 1, 2**31 - 1, 2**31 - 1)
    result = both[0].pgconn.exec_params(b"SELECT $1", [infinity], [psycopg.postgres.types["interval"].oid], [1])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"0A000"


@pytest.mark.parametrize(
    "statement",
    [
        *(
            f"SELECT {test} FROM padded ORDER BY i"
            for test in [
                "$1 BETWEEN c AND x",
                "$1 BETWEEN x AND c",
                "$1 NOT BETWEEN c AND v",
                "$1 BETWEEN v AND c",
                "$1 BETWEEN 'a' AND c",
                "$1 BETWEEN c AND 'ab'",
                "c = $1 AND x = $1",
                "x = $1 OR c = $1",
                "c IN ($1, 'z') AND length($1) = 2",
                "x = $1 AND x LIKE $1 || '%'",
                "EXISTS (SELECT 1 FROM padded p WHERE p.c = $1 AND padded.x = $1)",
            ]
        ),
        "SELECT count(*) FROM padded a JOIN padded b ON a.c = $1 AND b.x = $1",
        "SELECT c = $1 FROM padded GROUP BY c = $1 ORDER BY 1",
        "UPDATE padded SET x = $1 WHERE c = $1",
        "DELETE FROM padded WHERE v = $1 OR c = $1",
    ],
)
def test_the_first_use_of_a_text_decides_whether_its_spaces_count(both, statement):
    answers = []
    for db in both:
        db.execute("CREATE TEMP TABLE padded (i int, c char(4), v varchar(5), x text)")
        db.execute("INSERT INTO padded VALUES (1, 'ab', 'ab', 'ab'), (2, 'ab', 'ab ', 'ab '), (3, 'a', 'a', 'b')")
        answers.append((answer(db, statement, ["ab "]), answer(db, "SELECT x FROM padded ORDER BY i", [])))
    assert answers[0] == answers[1]


@pytest.mark.parametrize("stored", ["ab", "ab "])
def test_a_parameter_that_first_meets_a_char_ignores_stored_spaces(both, stored):
    rows = f"SELECT 'x'::char(4) AS c, '{stored}'::varchar(5) AS v"
    own, expected = (answer(db, f"SELECT v FROM ({rows}) t WHERE c = $1 OR v = $1", ["ab"]) for db in both)
    assert own == expected


@pytest.mark.parametrize("sent", ["ab", "ab "])
def test_a_parameter_that_is_first_chosen_beside_a_char_loses_its_spaces(both, sent):
    statement = "SELECT coalesce($1, c) || coalesce($1, x) FROM (SELECT 'x'::char(4) AS c, 'x'::text AS x) t"
    own, expected = (answer(db, statement, [sent]) for db in both)
    assert own == expected


LATER_USES = ["c = $1", "v = $1", "x = $1", "coalesce($1, c)", "coalesce($1, x)", "v IN ($1, 'z')", "$1 || '|'"]
FIRST_USES = [
    *LATER_USES,
    *("coalesce($1, v)", "nullif(c, $1)", "CASE WHEN i = 1 THEN $1 ELSE c END", "ARRAY[$1, c]", "rtrim($1, 'b')"),
    *("c LIKE $1", "$1::text", "$1::char(4)", "$1 IN (SELECT c FROM padded)", "lag(c, 1, $1) OVER (ORDER BY i)"),
    "(SELECT min(c) FROM (SELECT c FROM padded UNION SELECT $1) u)",
]


@pytest.mark.parametrize("sent", ["ab", "ab ", None])
def test_any_first_use_of_a_text_decides_for_the_others(both, sent):
    for db in both:
        db.execute("CREATE TEMP TABLE padded (i int, c char(4), v varchar(5), x text)")
        db.execute("INSERT INTO padded VALUES (1, 'ab', 'ab', 'ab'), (2, 'ab', 'ab ', 'ab '), (3, 'a', 'a', 'b')")
    for first, later in itertools.product(FIRST_USES, LATER_USES):
        statement = f"SELECT later FROM (SELECT i, {first}, {later} AS later FROM padded) uses ORDER BY i"
        own, expected = (answer(db, statement, [sent]) for db in both)
        assert own == expected, statement


def test_a_parameter_may_name_a_zone_twice_beside_a_char(both):
    statement = "SELECT (timestamp '2024-02-02' AT TIME ZONE $1) AT TIME ZONE $1, 'x'::char(4)"
    own, expected = (answer(db, statement, ["Europe/Berlin"]) for db in both)
    assert own == expected


def test_discard_all_outlasts_the_rest_of_its_pipeline(both):
    for db in both:
        db.execute("SET app.tenant = 'earlier'")
        with contextlib.suppress(psycopg.errors.UndefinedTable), db.pipeline():
            db.execute("DISCARD ALL")
            db.execute("SELECT * FROM missing")
        assert not db.execute("SELECT current_setting('app.tenant', true)").fetchone()[0]


@pytest.mark.parametrize("source", ["texts", "(SELECT ARRAY[v[1]], t::varchar[], v::text[], c FROM texts)"])
def test_a_binary_copy_names_the_type_of_its_arrays_of_text(both, source):
    copies = []
    for db in both:
        db.execute("CREATE TEMP TABLE texts (t text[], v varchar[], n varchar(3)[], c char(2)[])")
        db.execute("INSERT INTO texts VALUES ('{a}', '{b,NULL}', '{}', '{d}')")
        for _ in range(3):
            with db.cursor().copy(f"COPY {source} TO STDOUT (FORMAT binary)") as copy:
                copies.append(b"".join(copy))
    assert copies == copies[-1:] * 6


@pytest.mark.parametrize(
    ("statement", "value", "type"),
    [
        ("SELECT $1::date", "20240131", 0),
        ("SELECT $1", "20240131", 1082),
        ("SELECT date '2024-01-31' = $1", "20240131", 0),
        ("SELECT $1::date[]", "{20240131,2024-02-01}", 0),
    ],
)
def test_a_date_needs_no_hyphens(both, statement, value, type):
    own, theirs = (answer(db, statement, [value], [type]) for db in both)
    assert own == theirs


@pytest.mark.parametrize("name", ["timezone", "DateStyle", "INTERVALSTYLE", "Search_Path"])
def test_show_spells_its_column_as_postgres_does(both, name):
    names = set()
    for db in both:
        db.pgconn.prepare(b"", f"SHOW {name}".encode())
        names |= {db.pgconn.describe_prepared(b"").fname(0), db.pgconn.exec_prepared(b"", []).fname(0)}
    assert len(names) == 1


@pytest.mark.xfail(strict=True, raises=psycopg.errors.FeatureNotSupported, reason="bug 4423")
def test_set_config_changes_the_zone(both):
    for db in both:
        db.execute("SELECT set_config('TimeZone', 'Europe/Berlin', false)")
        assert db.info.parameter_status("TimeZone") == "Europe/Berlin"


@pytest.mark.parametrize("time", ["seen", "(SELECT seen)"])
def test_a_cast_unit_is_described_beside_a_subquery(both, time):
    statement = f"SELECT date_trunc($1::text, {time}) FROM (SELECT timestamp '2024-03-10' AS seen) t"
    for db in both:
        assert not db.pgconn.prepare(b"", statement.encode()).error_message
        assert not db.pgconn.describe_prepared(b"").error_message
        assert db.pgconn.exec_prepared(b"", [b"month"]).get_value(0, 0) == b"2024-03-01 00:00:00"
