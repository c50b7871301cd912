"""Lists, structs and maps load exactly from PostgreSQL's text, JSON and DuckDB's."""

import csv
import io
import json
import random

import psycopg
import pytest

from tests.integration.loads.test_load_exactly import copy_in, copy_out

CLUSTER_OPTIONS = {"workers": 1}
PAIR = "STRUCT(n INT, s VARCHAR)"
PARTS = [*"[]{}(),:='\"\\ \n\t", "\\x", "00", "ff", "NULL", "null", "é", "a", "1"]
SHAPES = """[s] AS a, [[s, s], NULL, []] AS b, [{t: s}] AS c, {l: [s], n: NULL::INT} AS d, MAP {s: [s]} AS e,
    [[encode(s)]] AS f, {b: unhex('00') || encode(s)} AS g, {j: to_json(s)} AS h, [to_json(s)] AS i,
    MAP {1: to_json([s])} AS j, [[s, s]]::VARCHAR[2][] AS k, MAP {{t: s}: 1} AS l"""


def load_text(loads, type, text):
    loads.create(f"(v {type})")
    with loads.cluster.connect() as db:
        with db.cursor().copy(f"COPY {loads.table} FROM STDIN") as copy:
            copy.write_row([text])
        return json.loads(db.execute(f"SELECT to_json(v)::VARCHAR FROM {loads.table}").fetchone()[0])


@pytest.fixture(scope="module")
def source(cluster):
    chance = random.Random(1)
    texts = ["".join(chance.choices(PARTS, k=chance.randint(0, 6))) for _ in range(5000)]
    texts += [":-} that's it", "]", '}, "a": {', "] it's", "123", "true", '{"a":1}']
    numbered = "SELECT unnest(%s::VARCHAR[]) AS s, unnest(range(%s)) AS n"
    cluster.sql(f"CREATE TABLE source AS SELECT n, {SHAPES} FROM ({numbered})", [texts, len(texts)])
    return cluster.sql("FROM source ORDER BY n")


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(FORMAT binary)"])
def test_what_copy_writes_comes_back(loads, source, options):
    loads.create("AS FROM source LIMIT 0")
    copy_in(loads.cluster, loads.table, options, copy_out(loads.cluster, "source", options))
    assert loads.cluster.sql(f"FROM {loads.table} ORDER BY n") == source


def test_duckdbs_own_text_comes_back(loads, source):
    loads.create("AS FROM source LIMIT 0")
    # DuckDB does not quote the elements of a fixed-size array.
    texts = "(SELECT n, COLUMNS(* EXCLUDE (n))::VARCHAR FROM (SELECT * REPLACE (k::VARCHAR[][] AS k) FROM source))"
    copy_in(loads.cluster, loads.table, "", copy_out(loads.cluster, texts, ""))
    assert loads.cluster.sql(f"FROM {loads.table} ORDER BY n") == source


def test_a_cast_through_text_keeps_quoted_brackets(cluster, source):
    changed = "b::VARCHAR::VARCHAR[][] <> b OR c::VARCHAR::STRUCT(t VARCHAR)[] <> c"
    assert cluster.sql(f"SELECT b FROM source WHERE {changed} LIMIT 5") == []


@pytest.mark.parametrize(
    ("type", "text", "value"),
    [
        (PAIR, "(1,)", {"n": 1, "s": None}),
        (PAIR, '(,"")', {"n": None, "s": ""}),
        (PAIR, "(1,NULL)", {"n": 1, "s": "NULL"}),
        (PAIR, "(1, NULL)", {"n": 1, "s": None}),
        (PAIR, r'(1,"say ""hi"" \\")', {"n": 1, "s": 'say "hi" \\'}),
        (PAIR, "(1,O'Brien's)", {"n": 1, "s": "O'Brien's"}),
        (PAIR + "[]", '{"(1,a)",NULL}', [{"n": 1, "s": "a"}, None]),
        (
            f"STRUCT(p {PAIR}, l INT[], ok BOOLEAN)",
            '("(1,a)","{1,2}",t)',
            {"p": {"n": 1, "s": "a"}, "l": [1, 2], "ok": True},
        ),
        ("VARCHAR[][]", '{{"}",NULL},{"NULL",b}}', [["}", None], ["NULL", "b"]]),
        ("STRUCT(b BLOB)", r'("\\x00ff")', {"b": r"\x00ff"}),
        ("BLOB[]", r'["\\xff00", "\\x4142", "\\x00\\xFF", "\\x"]', [r"\xff00", r"\x4142", r"\x00ff", r"\x"]),
        ("VARCHAR[]", """["it's", 'b']""", ["it's", "b"]),
    ],
)
def test_each_grammar_means_what_its_writer_meant(loads, type, text, value):
    assert load_text(loads, type, text) == value


@pytest.mark.parametrize(
    ("type", "text"),
    [
        ("VARCHAR[]", r'["\ud83d x"]'),
        ("VARCHAR[]", r"['a\nb']"),
        ("VARCHAR[]", "{{a,b},{c,d}}"),
        ("VARCHAR[]", "['a' 'b']"),
        ("BLOB[]", r'["\\x00ff"]'),
        ("JSON", "[1"),
        ("JSON[]", "{a}"),
        ("JSON[]", "[1, a]"),
        ("STRUCT(j JSON, k JSON)", "(1,a)"),
        ("INT[2]", "[1]"),
        ("INT[2]", "{1,2,3}"),
        ("INT[]", "[1.5]"),
        (PAIR, "(1,a,b)"),
        ("MAP(INT, INT)", '{"1": 1, "01": 2}'),
        ("MAP(TEXT, INT)", "{a=1, a=2}"),
        ("MAP(TEXT, INT)", "{NULL=1}"),
    ],
)
def test_any_other_text_is_refused(loads, type, text):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        load_text(loads, type, text)


@pytest.mark.parametrize("shape", ["v", "{'l': v}", "[v, NULL]"])
def test_duckdb_s_lists_of_json_keep_their_elements(loads, shape):
    elements = ['"12"', '"true"', "null", None, '{"k": [1, "],\\""]}']
    loads.create(f"AS SELECT {shape} AS v FROM (SELECT []::JSON[] AS v) LIMIT 0")
    listed = ", ".join(f"'{element}'::JSON" if element else "NULL" for element in elements)
    [(text,)] = loads.cluster.sql(f"SELECT {shape}::VARCHAR FROM (SELECT [{listed}] AS v)")
    with loads.cluster.connect() as db, db.cursor().copy(f"COPY {loads.table} FROM STDIN") as copy:
        copy.write_row([text])
    assert loads.cluster.sql(f"SELECT v::VARCHAR FROM {loads.table}") == [(text,)]


JSON_VALUES = [
    None,
    "null",
    " null",
    "[NaN]",
    '"null"',
    '{"k": 1, "a:b": ["]}", null]}',
    " \t1\t ",
    "[1,\n 2.50]\n",
    '"\\u00e9\\/"',
]
JSON_SHAPES = """{j: j, 'a"b': n, z: '\\x00ff'::BLOB} AS a, MAP {'k:': j, 'l': NULL} AS b, [[j, j], NULL, []] AS c,
    [j, j] AS d, [{l: [j], t: j::VARCHAR}, NULL] AS e, [[j, NULL]]::JSON[2][] AS f, if(n = 1, NULL, {j: j}) AS g,
    MAP {coalesce(j, '0'): 1} AS h, MAP {{j: j}: j} AS i, {j: j, x: 'nan'::DOUBLE} AS k"""


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(FORMAT binary)"])
def test_json_in_nested_values_comes_back_as_it_was_spelled(loads, options):
    loads.create("(n INT, j JSON)")
    with loads.cluster.connect() as db:
        db.cursor().executemany(f"INSERT INTO {loads.table} VALUES (%s, %s::TEXT)", [*enumerate(JSON_VALUES)])
    loads.cluster.sql(f"INSERT INTO {loads.table} SELECT n + 10 * i, j FROM {loads.table}, range(1, 300) r(i)")
    loads.create(f"AS SELECT n, {JSON_SHAPES} FROM {loads.table}")
    before = loads.texts()
    data = copy_out(loads.cluster, loads.table, options)
    loads.create(f"AS FROM {loads.table} LIMIT 0")
    copy_in(loads.cluster, loads.table, options, data)
    assert loads.texts() == before


def test_other_readers_and_writers_of_json_mean_the_same(loads):
    loads.create("(n INT, v STRUCT(j JSON))")
    values = [{"j": None}, {"j": {"k": [1, None]}}]
    with loads.cluster.connect() as db, db.cursor().copy(f"COPY {loads.table} FROM STDIN") as copy:
        for indent in [None, 2, "\t"]:
            copy.write_row([0, json.dumps(values[0], indent=indent)])
        copy.write_row([1, json.dumps(values[1])])
    assert loads.texts() == ["0|{'j': NULL}"] * 3 + ["""1|{'j': '{"k": [1, null]}'}"""]
    loads.cluster.sql(f"INSERT INTO {loads.table} VALUES (2, {{j: 'null'}})")
    exported = csv.reader(io.StringIO(copy_out(loads.cluster, loads.table, "CSV").decode()))
    assert [json.loads(text) for _, text in exported] == [values[0]] * 3 + [values[1], values[0]]


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(FORMAT binary)"])
@pytest.mark.parametrize("shape", ["j", "{j: j}", "[j]"])
def test_json_that_is_too_deep_to_compute_with_comes_back(loads, shape, options):
    deep = "json_array((repeat('[', 1000) || repeat(']', 1000))::JSON)"
    loads.create(f"AS SELECT 1 AS n, {shape} AS v FROM (SELECT {deep} AS j)")
    before = loads.texts()
    copy_in(loads.cluster, loads.table, options, copy_out(loads.cluster, loads.table, options))
    assert loads.texts() == before * 2


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(FORMAT binary)"])
def test_fixed_size_arrays_in_a_map_s_keys_come_back(loads, source, options):
    texts = "SELECT n, a[1] AS s FROM source WHERE n % 5 = 0"
    shapes = """MAP {[s, NULL]::TEXT[2]: [s]::TEXT[1]} AS a, [MAP {{b: [encode(s)]::BLOB[1]}: 1}, NULL] AS b,
        if(n = 5, NULL, MAP {[to_json(s), NULL, 'null'::JSON, ' 1'::JSON]::JSON[4]: 1}) AS c"""
    rows = f"(SELECT n, {shapes} FROM ({texts}))"
    loads.create(f"AS FROM {rows} LIMIT 0")
    copy_in(loads.cluster, loads.table, options, copy_out(loads.cluster, rows, options))
    assert loads.cluster.sql(f"SELECT n FROM (FROM {rows} EXCEPT FROM {loads.table}) LIMIT 5") == []
