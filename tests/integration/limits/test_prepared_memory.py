"""What idle connections keep prepared leaves room for everybody's statements."""

import contextlib
import os
import socket
import struct

import psycopg
import pytest

from tools.node_memory import private_bytes

FLAG_MB = 256
CLUSTER_OPTIONS = {"workers": 1, "coordinator_memory": f"{FLAG_MB}MB"}


def prepare(db, name, sql):
    """Gives the SQLSTATE of a refusal."""
    return db.pgconn.prepare(name.encode(), sql.encode()).error_field(psycopg.pq.DiagnosticField.SQLSTATE)


def test_statements_whose_trees_have_no_room_still_run(cluster):
    cluster.sql("CREATE TABLE t AS SELECT range AS id FROM range(1000)")
    with cluster.connect() as db:
        for n in range(1900):
            numbers = ",".join(map(str, range(n, n + 1500)))
            assert prepare(db, f"s{n}", f"SELECT count(*) FROM t WHERE id IN ({numbers}) OR id = $1") is None
        assert private_bytes(cluster.node("coordinator-0").pid) < FLAG_MB << 20
        assert cluster.sql("SELECT sum(id) FROM t") == [(499500,)]
        for n in (1, 900, 1899, 900):
            assert db.pgconn.describe_prepared(f"s{n}".encode()).nfields == 1
            assert int(db.pgconn.exec_prepared(f"s{n}".encode(), [b"0"]).get_value(0, 0)) == max(1000 - n, 0) + 1


def test_whoever_keeps_too_much_text_is_refused_and_others_are_not(cluster):
    with contextlib.closing(cluster.connect()) as greedy, cluster.connect() as modest:
        assert {prepare(greedy, f"s{n}", f"SELECT {n} -- {'x' * 1_000_000}") for n in range(60)} == {None, b"53200"}
        assert prepare(modest, "small", "SELECT 1") is None


def test_idle_cursors_share_one_bound(cluster):
    """Each connection stays within its own limits."""
    codes = set()
    with contextlib.ExitStack() as stack:
        for db in [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(4)]:
            db.execute("BEGIN")
            for n in range(90):
                sql = f"DECLARE c{n} CURSOR FOR SELECT 1 WHERE $1::text IS NOT NULL".encode()
                db.pgconn.exec_(b"SAVEPOINT s")
                code = db.pgconn.exec_params(sql, [b"x" * 1_000_000]).error_field(psycopg.pq.DiagnosticField.SQLSTATE)
                codes.add(code)
                if code:
                    db.pgconn.exec_(b"ROLLBACK TO s")
                    assert b"too many cursors" in db.pgconn.exec_params(sql, [b"x" * 1_000_000]).error_message
                    break
        with cluster.connect() as modest, modest.transaction():
            modest.execute("DECLARE small CURSOR FOR SELECT 1")
    assert codes == {None, b"53200"}


def test_idle_unnamed_statements_leave_room(make_cluster):
    own = make_cluster(**CLUSTER_OPTIONS)
    numbers = ",".join(map(str, range(12_000)))
    with contextlib.ExitStack() as stack:
        for n in range(150):
            db = stack.enter_context(contextlib.closing(own.connect()))
            assert prepare(db, "", f"SELECT $1::int IN ({numbers}, {n})") is None
        assert private_bytes(own.node("coordinator-0").pid) < FLAG_MB << 20
        # Its tree has had no room, so it is parsed again.
        assert [db.pgconn.exec_prepared(b"", [value]).get_value(0, 0) for value in (b"5", b"-5")] == [b"t", b"f"]


def test_idle_transactions_do_not_keep_their_last_parameters(make_cluster):
    own = make_cluster(**CLUSTER_OPTIONS)
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            db = stack.enter_context(contextlib.closing(own.connect(autocommit=False)))
            assert db.execute("SELECT length(%s)", ["x" * 4_000_000]).fetchone() == (4_000_000,)
        assert private_bytes(own.node("coordinator-0").pid) < FLAG_MB << 20


def test_cursors_over_long_texts_are_not_refused(cluster):
    with cluster.connect() as db, db.transaction():
        for name in ("simple", "extended"):
            sql = f"DECLARE {name} CURSOR FOR SELECT length('{'x' * 1_000_000}')"
            db.execute(sql, binary=name == "extended")
            assert db.execute(f"FETCH ALL FROM {name}").fetchall() == [(1_000_000,)]


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def parse(sql):
    return message(b"P", b"\0" + sql + b"\0\0\0")


LONG = b"x" * 4_000_000
UNFINISHED = {
    "statement": parse(b"SELECT 1 -- " + LONG) + message(b"S"),
    "portal": parse(b"SELECT $1::text")
    + message(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, len(LONG)) + LONG + b"\0\0")
    + message(b"H"),
    "message": parse(LONG + LONG)[:-1],
}


@pytest.mark.parametrize("kind", UNFINISHED)
def test_what_idle_clients_leave_unfinished_is_bounded(make_cluster, kind):
    own = make_cluster(**CLUSTER_OPTIONS)
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            db = stack.enter_context(contextlib.closing(own.connect()))
            with socket.socket(fileno=os.dup(db.fileno())) as link, contextlib.suppress(ConnectionError):
                link.settimeout(60)
                link.sendall(UNFINISHED[kind])
                if kind != "message":
                    link.recv(1)
        assert private_bytes(own.node("coordinator-0").pid) < FLAG_MB * 3 // 4 << 20
        with own.connect() as modest:
            assert prepare(modest, "", f"SELECT 7 -- {'x' * 100_000}") is None
            assert modest.pgconn.exec_prepared(b"", []).get_value(0, 0) == b"7"


def test_a_long_parameter_is_refused_before_it_is_copied(make_cluster):
    """The message and two copies of it are more than the flag."""
    value = b"x" * ((64 << 20) - 1000)
    bind = message(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, len(value)) + value + b"\0\0")
    own = make_cluster(workers=1, coordinator_memory="192MB")
    with contextlib.closing(own.connect()) as db, socket.socket(fileno=os.dup(db.fileno())) as link:
        link.settimeout(60)
        link.sendall(parse(b"SELECT $1::text") + bind + bind + message(b"S"))
        replies = b""
        while not replies.endswith(message(b"Z", b"I")) and (more := link.recv(4096)):
            replies += more
    assert replies.count(message(b"2")) < 2
    assert b"C53200" in replies
