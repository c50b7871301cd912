"""A transaction that asks for READ COMMITTED sees each acknowledged write, until it first writes itself."""

import contextlib

import psycopg
import pytest

from tests.support.sessions import answer, commit, rows, sqlstate
from tests.support.wire import FLUSH, SYNC, Wire, bind, describe, execute, parse, query

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "1s"}
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


@pytest.fixture
def other(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS n; CREATE OR REPLACE TABLE own (n int)")
        yield connection


@pytest.fixture
def db(cluster, other):
    with cluster.connect() as connection:
        yield connection


def count(db):
    return answer(db, "SELECT count(*) FROM t")[0][0]


def sees_new_rows(db, other):
    before = count(db)
    other.execute("INSERT INTO t VALUES (2)")
    return count(db) == before + 1


def level(db):
    shown = answer(db, "SHOW transaction_isolation")
    assert shown == answer(db, "SELECT current_setting('transaction_isolation')")
    return shown[0][0]


@pytest.mark.parametrize(
    "statements",
    [
        [BEGIN],
        ["START TRANSACTION READ ONLY, ISOLATION LEVEL READ COMMITTED"],
        ["BEGIN ISOLATION LEVEL READ UNCOMMITTED"],
        ["BEGIN", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY"],
        ["BEGIN", "SET LOCAL TRANSACTION ISOLATION LEVEL READ COMMITTED"],
        ["BEGIN", "SET transaction_isolation = 'Read Committed'"],
        ["BEGIN", "FROM t", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"],
        ["BEGIN", "SAVEPOINT a", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "ROLLBACK TO a"],
        [f"FROM t; {BEGIN}"],
        [BEGIN, "RESET ALL", "SET default_transaction_isolation = 'repeatable read'"],
    ],
    ids="; ".join,
)
def test_one_transaction_asks_for_it(db, other, statements):
    for statement in statements:
        db.execute(statement)
    assert level(db) == ("read uncommitted" if "UNCOMMITTED" in statements[0] else "read committed")
    assert sees_new_rows(db, other)
    db.execute("COMMIT; BEGIN")
    assert level(db) == "repeatable read"
    assert not sees_new_rows(db, other)


@pytest.mark.parametrize(
    "statement",
    [
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE",
        "SET default_transaction_isolation = 'read committed'",
    ],
)
def test_a_sessions_default_is_for_later_transactions(db, other, statement):
    db.execute(f"BEGIN; {statement}")
    assert not sees_new_rows(db, other)
    db.execute("COMMIT; BEGIN")
    assert sees_new_rows(db, other)
    db.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert not sees_new_rows(db, other)
    db.execute("COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
    assert not sees_new_rows(db, other)
    db.execute("COMMIT")
    assert level(db) == "read committed"


@pytest.mark.parametrize("holder", ["USER ada", "ROLE readers", "DATABASE varve"])
def test_a_stored_default(cluster, other, holder):
    other.execute("CREATE USER IF NOT EXISTS ada PASSWORD 'l0velace'; CREATE ROLE IF NOT EXISTS readers")
    other.execute("GRANT readers TO ada; GRANT READ ON t TO ada")
    other.execute(f"ALTER {holder} SET default_transaction_isolation = 'read committed'")
    with cluster.connect(user="ada", password="l0velace") as ada:
        other.execute(f"ALTER {holder} RESET default_transaction_isolation")
        ada.execute("DISCARD ALL")
        ada.execute("BEGIN")
        assert sees_new_rows(ada, other)
        other.execute("REVOKE READ ON t FROM ada")
        assert sqlstate(ada, "FROM t").startswith("42")


def test_a_connection_string_or_a_driver_asks_for_it(cluster, db, other):
    with cluster.connect(options=r"-c default_transaction_isolation=read\ committed") as own, own.transaction():
        assert sees_new_rows(own, other)
    db.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
    with db.transaction():
        assert all(sees_new_rows(db, other) for _ in range(5))  # The driver prepares the query on the way.


def test_it_is_too_late_for_one_version_after_a_query(db, other):
    db.execute(f"{BEGIN}; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    assert not sees_new_rows(db, other)
    db.execute(f"COMMIT; {BEGIN} READ ONLY; FROM t; SAVEPOINT a")
    assert sqlstate(db, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ") == "25001"
    db.execute("ROLLBACK TO a; RELEASE a")
    assert sees_new_rows(db, other)
    assert sqlstate(db, "SET TRANSACTION READ WRITE") == "25001"


def test_the_first_write_fixes_the_version_even_if_it_is_taken_back(db, other):
    db.execute(f"{BEGIN}; FROM t; SAVEPOINT a")
    other.execute("INSERT INTO t VALUES (2)")
    db.execute("INSERT INTO own FROM t")
    assert rows(db, "own") == [(1,), (2,)]
    assert not sees_new_rows(db, other)
    db.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; ROLLBACK TO a")
    assert not sees_new_rows(db, other)
    db.execute("INSERT INTO own VALUES (7); COMMIT")
    assert rows(db, "own") == [(7,)]


def test_only_reads_from_the_first_write_on_can_conflict(db, other):
    db.execute(f"{BEGIN}; FROM t")
    other.execute("UPDATE t SET n = n + 10")
    db.execute("UPDATE t SET n = n + 100; COMMIT")
    assert rows(db, "t") == [(111,)]
    db.execute(f"{BEGIN}; UPDATE t SET n = n + 100")
    other.execute("UPDATE t SET n = n + 10")
    assert sqlstate(db, "COMMIT") == "40001"
    assert rows(db, "t") == [(121,)]


def test_it_pins_only_what_its_cursors_read(db, other):
    other.execute("CREATE OR REPLACE TABLE t WITH (retention = '0s') AS SELECT generate_series(1, 3) AS n")
    db.execute(f"{BEGIN}; DECLARE c CURSOR FOR FROM t ORDER BY n")
    opened = int(db.info.parameter_status("varve.version"))
    assert answer(db, "FETCH 1 FROM c") == [(1,)]
    other.execute("DELETE FROM t")
    assert count(db) == 0
    assert answer(other, f"SELECT count(*) > 0 FROM sys.pins WHERE version = {opened}") == [(True,)]
    db.execute("INSERT INTO t VALUES (9)")
    assert answer(db, "FETCH ALL FROM c") == [(2,), (3,)]
    db.execute("CLOSE c")
    assert answer(other, f"SELECT count(*) FROM sys.pins WHERE version = {opened}") == [(0,)]


@pytest.mark.parametrize("ending", [[], [describe("P", "p")]], ids=["asyncpg", "pg-cursor"])
def test_a_portal_sees_no_write_after_its_bind(cluster, other, ending):
    with contextlib.closing(Wire(cluster.connect(sslmode="disable"))) as wire:
        wire.say(query(BEGIN))
        wire.say(parse("SELECT count(*) FROM t"), bind(portal="p"), *ending, SYNC)
        other.execute("INSERT INTO t VALUES (2)")
        assert wire.say(query("SELECT count(*) FROM t")) == "T D(2) C Z"
        assert wire.say(execute("p"), SYNC) == "D(1) C Z"


def test_the_statements_before_a_sync_follow_the_default(cluster, other):
    with contextlib.closing(Wire(cluster.connect(sslmode="disable"))) as wire:
        wire.say(query("SET default_transaction_isolation = 'read committed'"))
        for expected in (1, 2):
            heard = wire.say(parse("SELECT count(*) FROM t"), bind(), execute(), FLUSH, until="C")
            assert heard == f"1 2 D({expected}) C"
            other.execute("INSERT INTO t VALUES (2)")


def test_versions_and_tables_that_are_newer_than_the_transaction(db, other):
    began = answer(db.execute(BEGIN).connection, "SELECT now()")
    version = commit(other, "CREATE OR REPLACE TABLE fresh AS SELECT 1 AS n")
    assert int(answer(db, "SHOW varve.version")[0][0]) >= version
    db.execute(f"SET LOCAL as_of = {version}")
    other.execute("INSERT INTO fresh VALUES (2)")
    assert rows(db, "fresh") == [(1,)]
    db.execute("RESET as_of")
    assert rows(db, "fresh") == [(1,), (2,)]
    assert answer(db, "SELECT now()") == began


def test_a_request_that_was_committed_meanwhile_is_a_repeat(db, other):
    db.execute(f"{BEGIN}; SET LOCAL request_id = 'meanwhile'; FROM t")
    other.execute("SET request_id = 'meanwhile'")
    other.execute("INSERT INTO t VALUES (2)")
    assert db.execute("INSERT INTO t VALUES (2)").rowcount == 0
    db.execute("COMMIT")
    assert rows(db, "t") == [(1,), (2,)]
