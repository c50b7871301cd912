"""Every way of writing to varchar(n) and char(n) keeps to their lengths."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.cluster import CommandError
from tests.support.sessions import rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute(
            "CREATE OR REPLACE TABLE k (code char(3), label varchar(3)); INSERT INTO k VALUES ('a', 'b')"
        )
        yield connection


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("INSERT INTO k VALUES ('abcd', 'b')", "22001"),
        ("INSERT INTO k SELECT 'a', i FROM range(1001) t(i)", "22001"),
        ("UPDATE k SET label = label || 'cde'", "22001"),
        ("MERGE INTO k USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT (label) VALUES ('äöüß')", "22001"),
        ("ALTER TABLE k ADD COLUMN more varchar(1) DEFAULT 'ab'", "22001"),
        ("ALTER TABLE k ALTER COLUMN label TYPE varchar(2)", "0A000"),
        ("ALTER TABLE k ALTER COLUMN label TYPE char(5)", "0A000"),
        ("SET dialect = duckdb; INSERT INTO k VALUES ('abcd', 'b')", "22001"),
    ],
)
def test_what_would_not_fit_is_refused(db, statement, code):
    assert sqlstate(db, statement) == code
    assert rows(db, "k") == [("a  ", "b")]


def test_loads_keep_to_the_lengths(cluster, db, tmp_path):
    def copy(line):
        with db.cursor().copy("COPY k FROM STDIN") as stream:
            stream.write(line)

    def load(code, label):
        pq.write_table(pa.table({"code": [code], "label": [label]}), tmp_path / "k.parquet")
        cluster.load("k", tmp_path / "k.parquet")

    copy("a     \tb     \n")
    load("a ", "b  ")
    with pytest.raises(psycopg.errors.StringDataRightTruncation):
        copy("a\tlong\n")
    with pytest.raises(CommandError, match="too long"):
        load("long", "b")
    assert rows(db, "k WHERE code = 'a'") == [("a  ", "b"), ("a  ", "b  "), ("a  ", "b  ")]


def test_a_kept_plan_ignores_the_padding_that_a_client_sends_back(db):
    for code in ("a", "a", "a  ", "a ", "a"):
        assert db.execute("SELECT code, count(*) FROM k WHERE code = %s GROUP BY 1", [code]).fetchall() == [("a  ", 1)]


def test_an_array_column_refuses_a_long_element(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE tagged (tags varchar(3)[]); INSERT INTO tagged VALUES ('{abc}')")
        for change in ("INSERT INTO tagged VALUES ('{a,abcd}')", "UPDATE tagged SET tags = tags || 'abcd'::text"):
            with pytest.raises(psycopg.errors.StringDataRightTruncation):
                db.execute(change)
        with pytest.raises(psycopg.DataError), db.cursor().copy("COPY tagged FROM STDIN") as copy:
            copy.write("{a,abcd}\n")
        assert db.execute("SELECT tags FROM tagged").fetchall() == [(["abc"],)]


def test_a_load_may_leave_out_an_array_column(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE posts (id int, tags varchar(3)[])")
        for source, text in [("(id) FROM STDIN", "1\n"), ("FROM STDIN (FORMAT json)", '{"id": 2}\n')]:
            with db.cursor().copy(f"COPY posts {source}") as copy:
                copy.write(text)
        assert rows(db, "posts") == [(1, None), (2, None)]


def test_a_char_without_a_length_keeps_each_padding_and_ignores_it_in_policies(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE own (id int, code bpchar) WITH (cluster_by = 'code')")
        with db.cursor().copy("COPY own FROM STDIN") as copy:
            copy.write("1\ta  \n2\ta\n3\tb \n")
        db.execute("INSERT INTO own VALUES (%s, %s)", [4, "a "])
        db.execute("UPDATE own SET id = id + 10 WHERE code = %s", ["b"])
        db.execute("CREATE INDEX ON own (id)")
        db.execute("OPTIMIZE own")
        assert rows(db, "own") == [(1, "a  "), (2, "a"), (4, "a "), (13, "b ")]
        assert rows(db, "own WHERE id = 4") == [(4, "a ")]
        assert db.execute("SELECT count(*), count(DISTINCT code) FROM own WHERE code <= 'a'").fetchall() == [(3, 1)]
        db.execute("CREATE USER clerk PASSWORD 'pw'; GRANT READ ON own TO clerk")
        db.execute("ALTER TABLE own ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON own USING (code <> 'a')")
    with cluster.connect(user="clerk", password="pw") as clerk:
        assert rows(clerk, "own") == [(13, "b ")]


@pytest.fixture
def old_arrays(db):
    """A column of char(3)[] as 0.3.0 stored it: a text[] whose elements have their padding."""
    db.execute("""CREATE OR REPLACE TABLE old (codes text[]); INSERT INTO old VALUES ('{"a  "}'), ('{"b  "}')""")
    return db


@pytest.mark.parametrize(
    "condition",
    [
        *(f"codes {operator} ARRAY[code]" for operator in ["@>", "<@", "&&", "=", "<=", "IS NOT DISTINCT FROM"]),
        "ARRAY[code] @> codes",
        "codes IN (SELECT array_agg(code) FROM k)",
        "codes IN (ARRAY[code], ARRAY[code, code])",
    ],
)
def test_an_old_array_of_chars_matches_one_of_its_values(old_arrays, condition):
    assert old_arrays.execute(f"SELECT codes FROM old, k WHERE {condition}").fetchall() == [(["a  "],)]
    old_arrays.execute("INSERT INTO old SELECT array_agg(code)::text[] FROM k")
    assert old_arrays.execute(f"DELETE FROM old WHERE NOT EXISTS (SELECT 1 FROM k WHERE {condition})").rowcount == 1


def test_a_repeated_parameter_before_a_list_of_chars_is_a_char(db):
    query = "SELECT count(*) FROM k WHERE %(v)s IN ((SELECT min(code) FROM k), 'z'::char(3)) AND %(v)s <> ''"
    assert db.execute(query, {"v": "a  "}).fetchall() == [(1,)]
