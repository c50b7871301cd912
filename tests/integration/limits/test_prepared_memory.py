"""What idle connections keep prepared leaves room for everybody's statements."""

import contextlib

import psycopg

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
