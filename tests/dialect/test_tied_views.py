"""A view in PostgreSQL's dialect keeps its tables and columns. cases/views.sql has what PostgreSQL can be asked."""

import random

import pytest

from tests.support.sessions import answer, rows, sqlstate

DROP_UNDER_VIEWS = "SET dialect = duckdb; DROP TABLE t; SET dialect = postgres"
SWAP = "ALTER TABLE s.t RENAME TO old; CREATE TABLE s.t AS SELECT 2 AS a"
SWAP_COLUMNS = "ALTER TABLE s.t RENAME a TO c; ALTER TABLE s.t RENAME b TO a; ALTER TABLE s.t RENAME c TO b"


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
    assert sqlstate(db, "DROP TABLE t") == "2BP01"
    db.execute(DROP_UNDER_VIEWS)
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


@pytest.mark.parametrize(
    "capture",
    [
        "ALTER TABLE t DROP a; ALTER TABLE t ADD a INT",
        "ALTER TABLE t DROP a, ADD a INT",
        "ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS b; ALTER TABLE t RENAME b TO a",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS b; ALTER TABLE t ADD a INT",
    ],
)
def test_no_column_takes_the_place_of_a_dropped_one(db, capture):
    db.execute(
        "ALTER TABLE t ADD b INT DEFAULT 2; CREATE VIEW other AS SELECT b FROM t; CREATE TEMP VIEW own AS FROM t"
    )
    before = version(db)
    db.execute(capture)
    assert sqlstate(db, "FROM v") == "42703"
    assert rows(db, "other") == [(2,)]
    db.execute(f"RESTORE TABLE t TO VERSION {before}")
    assert [rows(db, view) for view in ("v", "other", "own")] == [[(1,)], [(2,)], [(1, 2)]]


def test_its_columns_outlast_restores_replacements_and_undrop(db):
    db.execute("ALTER TABLE t ADD b INT DEFAULT 2")
    versions = [version(db)]
    db.execute(f"{SWAP_COLUMNS}; CREATE VIEW young AS SELECT b FROM t; RESTORE TABLE t TO VERSION {versions[0]}")
    assert rows(db, "young") == [(1,)]
    rng = random.Random(770)
    for _ in range(40):
        restore = f"RESTORE TABLE t TO VERSION {rng.choice(versions)}"
        steps = rng.choice(
            [SWAP_COLUMNS, restore, "CREATE OR REPLACE TABLE t AS FROM t", f"{DROP_UNDER_VIEWS};UNDROP TABLE t"]
        )
        for statement in steps.split(";"):
            db.execute(statement)
        assert rows(db, "v") == [(1,)], steps
        versions.append(version(db))
    assert all(rows(db, f"v AT (VERSION => {at})") == [(1,)] for at in versions)


def test_a_view_and_a_swap_of_columns_commit_in_either_order(cluster, db):
    db.execute("ALTER TABLE t ADD b INT DEFAULT 2")
    with cluster.connect() as other:
        other.execute(f"BEGIN; {SWAP_COLUMNS}")
        db.execute("CREATE VIEW early AS SELECT a FROM t")
        db.execute("BEGIN; CREATE VIEW late AS SELECT a FROM t")
        other.execute("COMMIT")
    assert sqlstate(db, "COMMIT") == "40001"
    assert rows(db, "early") == [(1,)]


def test_its_definition_shows_renamed_columns(db):
    db.execute(f"ALTER TABLE t ADD b INT DEFAULT 2; CREATE VIEW w AS SELECT t.a, u.b FROM t, t u; {SWAP_COLUMNS}")
    [(shown,)] = answer(db, "SELECT pg_get_viewdef('w'::regclass)")
    assert answer(db, shown) == rows(db, "w") == [(1, 2)]


def test_a_view_in_duckdbs_dialect_follows_a_columns_name(db):
    db.execute("SET dialect = duckdb; CREATE VIEW named AS SELECT a FROM t; SET dialect = postgres")
    db.execute("ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD a INT DEFAULT 2")
    assert (rows(db, "v"), rows(db, "named")) == ([(1,)], [(2,)])
