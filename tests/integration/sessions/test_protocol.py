"""Exchanges of raw messages get the answers that PostgreSQL gives, with each error in the same place."""

import contextlib

import psycopg
import pytest

from tests.support.sessions import rows
from tests.support.wire import COPY_DONE, FLUSH, SYNC, Wire, bind, describe, execute, message, parse, query

CLUSTER_OPTIONS = {"workers": 1}
INT4, UNKNOWN = 23, 705
COUNT = [query("SELECT count(*) FROM t")]
MISSING = "SELECT n FROM missing"
ADD_COLUMN = [query("ALTER TABLE t ADD note text")]
STAR = [parse("SELECT * FROM t WHERE n = 1", "s"), describe("S", "s"), SYNC]


def run(text, *values, types=()):
    return [parse(text, types=types), bind(*values), execute()]


def named(text, *values):
    """The statement is sent twice, which shows whether its name was kept."""
    return [[parse(text, "s"), bind(*values, statement="s"), describe("P"), execute(), SYNC], [parse("", "s"), SYNC]]


def copy(*rest):
    return [[*run("COPY t FROM STDIN"), SYNC, message(b"d", b"4\n5\n"), COPY_DONE, *rest, SYNC], COUNT]


# Each is a list of turns, and each turn ends with the message that gets a ReadyForQuery.
EXCHANGES = {
    "a list in one parameter": [[*run("DELETE FROM t WHERE n NOT IN ($1)", b"1", b"2", b"3"), SYNC], COUNT],
    "a parameter in quotes": [[*run("DELETE FROM t WHERE n::text <> '$1'", b"1"), SYNC], COUNT],
    "a parameter in a comment": [[*run("DELETE FROM t -- WHERE n = $1", b"1"), SYNC], COUNT],
    "a value for TRUNCATE": [[*run("TRUNCATE t", b"1"), SYNC], COUNT],
    "a value for no statement": [[*run("", b"1"), SYNC]],
    "a surplus for a cursor": [[query("BEGIN")], [*run("DECLARE c CURSOR FOR SELECT $1::int", b"1", b"2"), SYNC]],
    "too few values": [[*run("SELECT $1::int + $2::int", b"1"), SYNC]],
    "a skipped parameter": [[*run("DELETE FROM t WHERE n NOT IN ($1, $3)", b"1", b"2", b"3"), SYNC], COUNT],
    "a skipped one in a known shape": 2 * [[*run("SELECT n FROM t WHERE n = $2", b"1", b"2"), SYNC]],
    "an open type too many": [[*run("DELETE FROM t WHERE n <> $1", b"1", b"2", types=[0, 0]), SYNC], COUNT],
    "an unknown type too many": [[*run("DELETE FROM t", b"1", types=[UNKNOWN]), SYNC], COUNT],
    "a declared type too many": [[*run("SELECT $2::int", b"1", b"2", b"3", types=[INT4, 0, INT4]), SYNC]],
    "a copy": copy(),
    "a copy and an error": copy(*run("INSERT INTO t SELECT n / (n - n) FROM t")),
    "a copy and a rollback": copy(*run("BEGIN"), *run("ROLLBACK")),
    "a copy and a query": copy(*run("SELECT count(*) FROM t")),
    "Parse alone": 2 * [[parse(MISSING, "s"), SYNC]],
    "Parse and Flush": 2 * [[parse(MISSING, "s"), FLUSH, SYNC]],
    "Parse and Describe": 2 * [[parse(MISSING, "s"), describe("S", "s"), SYNC]],
    "Parse and Bind": 2 * [[parse(MISSING, "s"), bind(statement="s"), SYNC]],
    "Parse and a described portal": 2 * [[parse(MISSING, "s"), bind(statement="s"), describe("P"), SYNC]],
    "two Parses": [[parse("SELECT 1", "a"), parse(MISSING, "b"), parse("SELECT 1", "c"), SYNC]],
    "Parse and a simple query": [[parse(MISSING), query("TRUNCATE t"), SYNC], COUNT],
    "Parse with a parameter": 2 * [[parse("SELECT nothing FROM t WHERE n = $1"), SYNC]],
    "Parse with more parameters": [[parse(f"{MISSING} WHERE n IN ($1, $2) AND n < $3::int + 1 LIMIT $4"), SYNC]],
    "Parse of writes": [[parse(text), SYNC] for text in ("INSERT INTO missing VALUES ($1)", "UPDATE t SET no = 1")],
    "Parse of a copy": [[parse(f"COPY ({MISSING}) TO STDOUT"), SYNC]],
    "Parse after its table": [[*run("CREATE TABLE later (n int)"), parse("SELECT n FROM later"), SYNC]],
    "a missing table": named(MISSING),
    "a missing function": named("SELECT nothing(n) FROM t WHERE n = $1", b"1"),
    "a bad value": named("SELECT n FROM t WHERE n = $1", b"x"),
    "a table that exists": 2 * [[parse("CREATE TABLE t AS SELECT 1", "s"), bind(statement="s"), execute(), SYNC]],
    "a stale statement": [STAR, ADD_COLUMN, [bind(statement="s"), execute(), SYNC]],
    "a stale Bind alone": [STAR, ADD_COLUMN, [bind(statement="s"), SYNC]],
    "a stale described portal": [STAR, ADD_COLUMN, [bind(statement="s"), describe("P"), execute(), SYNC]],
    "a dropped table": [STAR, [query("DROP TABLE t")], [bind(statement="s"), execute(), SYNC], [parse("", "s"), SYNC]],
    "a failed transaction": [
        STAR,
        [query(f"BEGIN; {MISSING}")],
        [parse("SELECT 1", "a"), SYNC],
        [bind(statement="s"), SYNC],
        [*run("ROLLBACK"), parse("SELECT 1", "a"), SYNC],
    ],
}


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS n")
        yield connection


@pytest.fixture
def wire(cluster):
    with contextlib.closing(Wire(cluster.connect(sslmode="disable"))) as wire:
        yield wire


@pytest.mark.parametrize("name", EXCHANGES)
def test_the_answers_are_those_of_postgresql(wire, postgres_dsn, name):
    def hear(server):
        setup = "DROP TABLE IF EXISTS later; DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT generate_series(1, 3) n"
        assert server.say(query(setup)) == "C C C Z"
        return [server.say(*turn) for turn in EXCHANGES[name]]

    with contextlib.closing(Wire(psycopg.connect(postgres_dsn))) as reference:
        assert hear(wire) == hear(reference)


def test_a_copy_is_committed_by_the_sync_after_its_data(db, wire):
    assert wire.say(*run("COPY t FROM STDIN"), SYNC, until="G") == "1 2 G"
    assert wire.say(message(b"d", b"2\n"), COPY_DONE, FLUSH, until="C") == "C"
    assert rows(db, "t") == [(1,)]
    assert wire.say(SYNC) == "Z"
    assert rows(db, "t") == [(1,), (2,)]


@pytest.mark.parametrize(("columns", "answer", "kept"), [("n int", "Z", [(2,)]), ("m int", "E(40001) Z", [])])
def test_a_copy_that_is_overtaken_before_its_sync_starts_over(db, wire, columns, answer, kept):
    wire.say(*run("COPY t FROM STDIN"), SYNC, message(b"d", b"2\n"), COPY_DONE, FLUSH, until="C")
    db.execute(f"CREATE OR REPLACE TABLE t ({columns})")
    assert wire.say(SYNC) == answer
    assert rows(db, "t") == kept


def test_a_statement_whose_table_depends_on_a_parameter_can_be_prepared(db, wire):
    version = db.info.parameter_status("varve.version").encode()
    db.execute("DROP TABLE t")
    assert wire.say(parse("SELECT n FROM t AT (VERSION => $1)", "s"), SYNC) == "1 Z"
    assert wire.say(bind(version, statement="s"), execute(), SYNC) == "2 D(1) C Z"


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ("SELECT n FROM query_table($1)", b"t"),
        ("""SELECT a FROM (SELECT unnest(from_json('{"a": 1}', $1)))""", b'{"a": "int"}'),
    ],
)
def test_a_statement_whose_names_depend_on_a_parameter_can_be_prepared(db, wire, text, value):
    assert wire.say(parse(text, "s"), SYNC) == "1 Z"
    assert wire.say(bind(value, statement="s"), execute(), SYNC) == "2 D(1) C Z"


def test_a_repeat_can_prepare_a_write_whose_table_its_first_try_dropped(db, wire):
    db.execute("CREATE OR REPLACE TABLE staged AS SELECT 2 AS n")
    for _ in range(2):
        wire.say(query("BEGIN; SET LOCAL request_id = 'prepared'"))
        assert wire.say(parse("INSERT INTO t SELECT * FROM staged"), SYNC) == "1 Z"
        assert wire.say(bind(), execute(), *run("DROP TABLE staged"), *run("COMMIT"), SYNC) == "2 C 1 2 C 1 2 C Z"
    assert rows(db, "t") == [(1,), (2,)]
