"""What a pooler or a driver does to one connection: it shares statements, sets settings back, and sends batches."""

import contextlib
import os
import socket
import struct

import pytest

from tests.support.sessions import answer, rows, sqlstate
from tests.support.wire import message

CLUSTER_OPTIONS = {"workers": 1}


SYNC, EXECUTE = message(b"S"), message(b"E", bytes(5))
DESCRIBE_STATEMENT, DESCRIBE_PORTAL = message(b"D", b"Sshared\0"), message(b"D", b"P\0")


def parse(text):
    return message(b"P", f"shared\0{text}\0\0\0".encode())


def bind(*values):
    """In binary, both ways."""
    sized = b"".join(struct.pack("!i", len(value)) + value for value in values)
    return message(b"B", b"\0shared\0" + struct.pack("!hhh", 1, 1, len(values)) + sized + struct.pack("!hh", 1, 1))


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 100::bigint AS n")
        yield connection


@pytest.fixture
def send(cluster):
    """Sends messages at once, and gives the SQLSTATEs of their answers."""

    def exchange(*messages):
        wire.sendall(b"".join(messages))
        codes, awaited = [], sum(each[:1] in b"SQ" for each in messages)
        while awaited:
            kind, size = struct.unpack("!ci", answers.read(5))
            fields = answers.read(size - 4).split(b"\0")
            codes += [field[1:].decode() for field in fields if kind == b"E" and field.startswith(b"C")]
            awaited -= kind == b"Z"
        return codes

    with contextlib.ExitStack() as stack:
        session = stack.enter_context(contextlib.closing(cluster.connect(sslmode="disable")))
        wire = stack.enter_context(socket.socket(fileno=os.dup(session.pgconn.socket)))
        wire.settimeout(120)
        answers = stack.enter_context(wire.makefile("rb"))
        yield exchange


@pytest.mark.parametrize(
    "described", [[DESCRIBE_STATEMENT, bind()], [bind(), DESCRIBE_PORTAL]], ids=["asyncpg", "JDBC"]
)
def test_one_clients_new_description_does_not_count_for_another(db, send, described):
    assert send(parse("FROM t"), *described, EXECUTE, SYNC) == send(bind(), EXECUTE, SYNC) == []
    db.execute("CREATE OR REPLACE TABLE t AS SELECT n::float8 AS n FROM t")
    for _ in range(2):
        assert send(bind(), EXECUTE, SYNC) == ["0A000"]
        assert send(*described, EXECUTE, SYNC) == []


def test_a_shared_statement_keeps_its_parameters_first_types(db, send):
    assert send(parse("INSERT INTO t VALUES ($1)"), DESCRIBE_STATEMENT, SYNC) == []
    db.execute("CREATE OR REPLACE TABLE t AS SELECT n::float8 AS n FROM t")
    assert send(DESCRIBE_STATEMENT, SYNC) == send(bind(struct.pack("!q", 250)), EXECUTE, SYNC) == []
    assert rows(db, "t") == [(100,), (250,)]


def test_the_repeat_of_a_batch_of_simple_queries_doubles_no_row(db, send):
    """As JDBC sends one in its simple mode, outside BEGIN."""
    batch = [message(b"Q", f"INSERT INTO t VALUES ({n})\0".encode()) for n in range(3)]
    for codes in ([], ["25P01"] * 2):
        send(message(b"Q", b"SET request_id = 'batch'\0"))
        assert send(*batch) == codes
    assert rows(db, "t") == [(0,), (1,), (2,), (100,)]


def test_set_config_confirms_an_empty_search_path(db):
    db.execute("SET search_path = ''; SELECT pg_catalog.set_config('search_path', '', false)")
    assert answer(db, "SELECT current_schema()") == [(None,)]


@pytest.mark.parametrize("path", ['"$user", public', '"a-b"', '"default"', '"a,b", z', '"say ""hi""", "1st"'])
def test_the_search_path_is_reported_as_set_reads_it(db, path):
    db.execute(f"SET search_path = {path}")
    assert answer(db, "SHOW search_path") == [(path,)]
    assert db.info.parameter_status("search_path") == path


def test_a_schema_with_a_comma_is_one_item_of_the_path(db):
    db.execute('CREATE SCHEMA "a,b"; CREATE TABLE "a,b".t AS SELECT 1; SET search_path = "a,b", public')
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize(("path", "current"), [("missing, public", "public"), ("missing", None), ("''", None)])
def test_the_current_schema_is_the_first_that_exists(db, path, current):
    db.execute(f"SET search_path = {path}")
    assert answer(db, "SELECT current_schema()") == [(current,)]


@pytest.mark.parametrize("reset", ["RESET app.tenant", "SET app.tenant TO DEFAULT"])
def test_a_setting_of_the_users_own_can_be_reset(db, reset):
    db.execute("SET app.tenant = 'north'")
    db.execute(reset)
    assert answer(db, "SHOW app.tenant") == [("",)]
    assert sqlstate(db, "RESET no_such_setting") == "42704"


def test_a_pool_resets_a_connection_but_for_its_prepared_statements(db):
    db.pgconn.prepare(b"kept", b"SELECT n FROM t")
    db.execute("CREATE TEMP TABLE t AS SELECT 1 AS n; SET app.tenant = 'first'")
    assert sqlstate(db, "DISCARD TEMP; FROM missing") == "42P01"
    assert rows(db, "t") == [(1,)]
    db.execute(
        "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all();"
        "DISCARD SEQUENCES; DISCARD PLANS; DISCARD TEMP"
    )
    assert db.pgconn.exec_prepared(b"kept", None).get_value(0, 0) == b"100"
    db.execute("CREATE TEMP TABLE t AS SELECT 2 AS n")
    assert rows(db, "t") == [(2,)]


def test_the_session_authorization_can_only_be_the_logins(db):
    db.execute(f"SET SESSION AUTHORIZATION {db.info.user}; RESET SESSION AUTHORIZATION")
    assert sqlstate(db, "SET SESSION AUTHORIZATION ada") == "22023"
