"""A view in PostgreSQL's dialect keeps its tables. cases/views.sql has what PostgreSQL itself can be asked."""

import pytest

from tests.support.sessions import answer, rows, sqlstate

SWAP = "ALTER TABLE s.t RENAME TO old; CREATE TABLE s.t AS SELECT 2 AS a"


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s")
        db.execute("CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS SELECT t.a FROM t")
        yield db


def version(db):
    return answer(db, "SELECT max(version) FROM sys.history")[0][0]


def test_it_follows_a_replacement_and_a_restore_and_has_its_past(db):
    past = {}
    for statement, value in (
        ("SELECT 1", 1),
        (SWAP, 1),
        ("CREATE OR REPLACE TABLE old AS SELECT a + 2 AS a FROM v", 3),
        ("ALTER TABLE old RENAME TO older", 3),
        ("CREATE OR REPLACE TABLE older CLONE t", 2),
    ):
        db.execute(statement)
        assert rows(db, "v") == [(value,)]
        past[version(db)] = [(value,)]
    db.execute("DELETE FROM older")
    db.execute(f"RESTORE TABLE older TO VERSION {max(past)}")
    assert rows(db, "v") == [(2,)]
    assert {at: rows(db, f"v AT (VERSION => {at})") for at in past} == past


def test_it_waits_for_its_dropped_table(db):
    db.execute("DROP TABLE t")
    db.execute("CREATE TABLE t AS SELECT 2 AS a")
    assert sqlstate(db, "FROM v") == "42P01"
    db.execute("ALTER TABLE t RENAME TO other")
    db.execute("UNDROP TABLE t")
    assert rows(db, "v") == [(1,)]


def test_a_view_in_duckdbs_dialect_follows_the_name(db):
    db.execute("SET dialect = duckdb; CREATE VIEW named AS FROM t; SET dialect = postgres")
    db.execute(SWAP)
    db.execute("DROP TABLE old CASCADE")
    assert rows(db, "named") == [(2,)]
    assert not answer(db, "FROM pg_depend WHERE refobjid = 't'::regclass")


def test_a_rename_reaches_views_that_its_writer_cannot_see(cluster, db):
    db.execute("CREATE USER ada PASSWORD 'l0velace'; GRANT ADMIN ON SCHEMA s TO ada")
    db.execute("CREATE TEMP VIEW own AS FROM t; CREATE VIEW public.closed AS FROM t")
    with cluster.connect(user="ada", password="l0velace") as ada:
        ada.execute(f"BEGIN; {SWAP}")
        db.execute("CREATE VIEW late AS FROM t")
        ada.execute("COMMIT")
    assert [rows(db, view) for view in ("own", "public.closed", "late")] == [[(1,)]] * 3


def test_a_view_that_commits_after_a_swap_reads_no_other_table(cluster, db):
    db.execute("BEGIN; CREATE VIEW late AS FROM t")
    with cluster.connect() as other:
        other.execute(SWAP)
    assert sqlstate(db, "COMMIT") == "40001"


def test_its_definition_shows_the_new_name(db):
    db.execute('CREATE VIEW w AS SELECT t.a, u.* EXCLUDE (a), 7 b FROM s . "t" /* "c" */, (SELECT *, 5 c FROM t x) u')
    db.execute('ALTER TABLE t RENAME TO "Old one"; CREATE TABLE t AS SELECT 2 AS a')
    [(shown,)] = answer(db, "SELECT pg_get_viewdef('w'::regclass)")
    assert answer(db, shown) == [(1, 5, 7)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="770: a view follows the names of columns")
def test_it_follows_a_renamed_column(db):
    db.execute("ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD a INT")
    assert rows(db, "v") == [(1,)]
