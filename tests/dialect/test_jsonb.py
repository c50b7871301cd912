"""Each way into a jsonb column gives the value PostgreSQL's spelling, and refuses what is no JSON."""

import psycopg
import pytest
from psycopg.types.json import Json, Jsonb

WRITTEN = '{"bb":1e1,"c":[1,2],"bb":1.50}'
STORED = '{"c": [1, 2], "bb": 1.50}'


@pytest.fixture
def documents(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE documents (d jsonb)")
        yield connection


def texts(connection):
    return [text for (text,) in connection.execute("SELECT d::text FROM documents")]


@pytest.mark.parametrize("mark", ["%t", "%b"])
@pytest.mark.parametrize("value", [WRITTEN, Json(WRITTEN, str), Jsonb(WRITTEN, str)], ids=type)
def test_parameter(documents, mark, value):
    documents.execute(f"INSERT INTO documents VALUES ({mark})", [value])
    assert texts(documents) == [STORED]
    found = documents.execute(f"SELECT d FROM documents WHERE {mark} = d AND d @> {mark}", [value] * 2, binary=True)
    assert found.fetchall() == [({"c": [1, 2], "bb": 1.5},)]
    assert found.description[0].type_display == "jsonb"


def test_keys_as_parameters(documents):
    documents.execute(f"INSERT INTO documents VALUES ('{WRITTEN}')")
    query = "SELECT d -> %s ->> %s, d #>> %s, d ? %s FROM documents"
    assert documents.execute(query, ["c", 1, ["c", "0"], "bb"]).fetchall() == [("2", "1", True)]


@pytest.mark.parametrize("format", ["text", "binary"])
def test_copy(documents, format):
    with documents.cursor().copy(f"COPY documents FROM STDIN (FORMAT {format})") as copy:
        copy.write_row([Jsonb(WRITTEN, str)])
    with (
        pytest.raises(psycopg.DataError),
        documents.cursor().copy(f"COPY documents FROM STDIN (FORMAT {format})") as copy,
    ):
        copy.write_row([Jsonb("[1,]", str)])
    assert texts(documents) == [STORED]
    with documents.cursor().copy(f"COPY documents TO STDOUT (FORMAT {format})") as copy:
        copy.set_types(["jsonb"])
        assert list(copy.rows()) == [({"c": [1, 2], "bb": 1.5},)]


@pytest.mark.parametrize(
    "value",
    ["'{'", "'NaN'", "''", r"""'"\u0000"'""", "current_date", "['a']", "repeat('[', 99999) || repeat(']', 99999)"],
)
def test_bad_value(documents, value):
    with pytest.raises(psycopg.Error) as refusal:
        documents.execute(f"INSERT INTO documents SELECT {value}")
    assert refusal.value.sqlstate in ("22P02", "22P05", "42846", "54001")
    assert texts(documents) == []


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("{'d': j}", {"d": {"paid": True}}),
        ("MAP {'d': j}", {"d": {"paid": True}}),
        ("to_json(t)", {"j": {"paid": True}}),
        ("json_object('d', j)", {"d": {"paid": True}}),
        ("json_group_array(j)", [{"paid": True}]),
        ("json_group_object('d', j)", {"d": {"paid": True}}),
    ],
)
def test_jsonb_inside_other_json_is_no_string(cluster, dialect, value, expected):
    with cluster.connect(options=f"-c dialect={dialect}") as db:
        assert db.execute(f"""SELECT {value} FROM (SELECT '{{"paid": true}}'::jsonb AS j) t""").fetchone() == (
            expected,
        )
