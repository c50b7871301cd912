"""Runs of INSERT ... VALUES, whose rows wait for each other."""

import pytest

from tests.support.sessions import rows, sqlstate


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        for table in ("t", "u"):
            connection.execute(f"CREATE OR REPLACE TABLE {table} (n INTEGER NOT NULL, v STRUCT(s TEXT, l INTEGER[]))")
            connection.execute(f"ALTER TABLE {table} SET (auto_compact = false)")
        yield connection


def file_count(db, table):
    return db.execute("SELECT file_count FROM sys.tables WHERE table_name = %s", [table]).fetchone()[0]


def test_a_batch_makes_one_file_for_each_table(db):
    with db.transaction(), db.pipeline():
        for n in range(2200):
            db.execute(f"INSERT INTO {'u' if n % 50 == 0 else 'T'} VALUES (%s, (repeat('x', {n % 30}), [%s]))", [n, n])
    assert rows(db, "(FROM t UNION ALL FROM u)") == [(n, {"s": "x" * (n % 30), "l": [n]}) for n in range(2200)]
    assert (file_count(db, "t"), file_count(db, "u")) == (1, 1)


def test_memory_for_waiting_rows_is_bounded(db):
    db.execute("INSERT INTO t VALUES (1, (repeat('x', 3000000), []));" * 5)
    assert (len(rows(db, "(SELECT n FROM t)")), file_count(db, "t")) == (5, 3)


def test_later_statements_see_the_rows(db):
    db.execute("BEGIN; INSERT INTO t (n) VALUES (1); INSERT INTO t (n) VALUES ((SELECT max(n) + 1 FROM t))")
    db.execute("INSERT INTO t (n) VALUES (3); UPDATE t SET n = n * 10; INSERT INTO t (n) VALUES (4)")
    db.execute("ALTER TABLE t DROP COLUMN v; INSERT INTO t VALUES (5); INSERT INTO u (n) FROM t; COMMIT")
    assert rows(db, "t") == rows(db, "(SELECT n FROM u)") == [(4,), (5,), (10,), (20,), (30,)]


def test_a_bad_row_fails_its_own_statement(db):
    db.execute("BEGIN; INSERT INTO t (n) VALUES (1); SAVEPOINT a")
    for value, code in (("NULL", "23502"), ("'x'", "22P02")):
        db.execute("INSERT INTO t (n) VALUES (2); INSERT INTO u (n) VALUES (2)")
        assert sqlstate(db, f"INSERT INTO t (n) VALUES (3), ({value})") == code
        db.execute("ROLLBACK TO a")
    db.execute("INSERT INTO t (n) VALUES (4); COMMIT; BEGIN; INSERT INTO t (n) VALUES (5); ROLLBACK")
    assert (rows(db, "t"), rows(db, "u")) == ([(1, None), (4, None)], [])
