"""Just past each limit of docs/limits.md on statements and transactions, a refusal that leaves the session usable."""

import psycopg
import pytest

from tests.support.sessions import rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
MIB = 1 << 20


def listed(pattern, count):
    return ", ".join(pattern.format(i) for i in range(count))


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS x")
        yield connection


PAST_A_LIMIT = {
    "text": (lambda: "SELECT 1" + " " * 16 * MIB, "54000"),
    "tokens": (lambda: "SELECT 1" + ",1" * 1_000_000, "54001"),
    "parameters": (lambda: "SELECT $65536", "54000"),
    "parentheses": (lambda: "SELECT " + "(" * 100_000 + "1" + ")" * 100_000, "54001"),
    "operators": (lambda: "SELECT x" + "+x" * 1001 + " FROM t", "54001"),
    "subqueries": (lambda: "FROM (" * 1001 + "FROM t" + ")" * 1001, "54001"),
    "result columns": (lambda: "SELECT 1" + ",1" * 32_767, "54011"),
    "added columns": (lambda: f"CREATE TABLE wide ({listed('c{} INT', 1600)}); ALTER TABLE wide ADD n INT", "54011"),
    "table columns": (lambda: f"CREATE TABLE wide ({listed('c{} INT', 1601)})", "54011"),
    "name": (lambda: f"CREATE TABLE {'n' * 256} (x INT)", "54000"),
    "view": (lambda: f"CREATE VIEW v AS SELECT '{'a' * MIB}' AS x", "54000"),
    "user name": (lambda: f"CREATE USER {'n' * 256} PASSWORD 'p'", "54000"),
    "warehouses": (lambda: "".join(f"CREATE WAREHOUSE w{i};" for i in range(256)), "54000"),
    "request_id": (lambda: f"SET request_id = '{'r' * 256}'; TRUNCATE t", "54000"),
}


@pytest.mark.parametrize("limit", PAST_A_LIMIT)
def test_a_statement_past_a_limit_is_refused(db, limit):
    make, code = PAST_A_LIMIT[limit]
    assert sqlstate(db, make()) == code
    assert rows(db, "t") == [(1,)]


def test_too_long_a_message_ends_only_its_own_connection(cluster, db):
    with cluster.connect() as other, pytest.raises(psycopg.OperationalError):
        other.execute("SELECT %b", [bytes(64 * MIB)])
    assert rows(db, "t") == [(1,)]


def test_too_long_a_row_is_refused(db):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded), db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("0" * 3 * MIB + "\n")
    assert rows(db, "t") == [(1,)]


def test_a_transaction_makes_at_most_100_000_changes(db):
    db.execute("BEGIN;" + "TRUNCATE t;" * 100_000 + "SAVEPOINT full_")
    assert sqlstate(db, "TRUNCATE t") == "54000"
    db.execute("ROLLBACK TO full_; COMMIT")
    assert rows(db, "t") == []


def test_a_transaction_has_at_most_128_mib_of_metadata(db):
    view = f"CREATE OR REPLACE VIEW v AS SELECT '{'a' * (MIB - 1000)}' AS x"
    db.execute("BEGIN")
    for _ in range(128):
        db.execute(view)
    assert sqlstate(db, view) == "54000"
    db.execute("ROLLBACK")
    assert sqlstate(db, "FROM v") == "42P01"
