"""RESTORE, CLONE and UNDROP."""

import itertools

import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import commit, rows, sqlstate, version

CLUSTER_OPTIONS = {"coordinators": 2}
numbers = itertools.count()


@pytest.fixture
def db(cluster):
    """A connection whose default schema is its own, with a table t that holds 1."""
    schema = f"s{next(numbers)}"
    with cluster.connect(options=f"-c search_path={schema}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1)")
        yield connection


def data_objects(cluster):
    return cluster.status()["store"]["data_objects"]


def test_restore_brings_back_rows_and_columns_as_a_new_version(cluster, db):
    good = version(db)
    db.execute("TRUNCATE t; ALTER TABLE t ADD c TEXT")
    bad = commit(db, "INSERT INTO t VALUES (2, 'x'), (3, 'y')")
    files = data_objects(cluster)
    assert db.execute("RESTORE TABLE t TO VERSION %s", [good]).statusmessage == "RESTORE"
    history = f"SELECT operation, rows_added, rows_removed FROM sys.history WHERE version = {version(db)}"
    assert db.execute(history).fetchall() == [("RESTORE", 1, 2)]
    assert rows(db, "t") == [(1,)]
    db.execute("ALTER TABLE t ADD c INTEGER")
    assert rows(db, "t") == [(1, None)]
    db.execute(f"RESTORE TABLE t TO TIMESTAMP (SELECT committed_at FROM sys.history WHERE version = {bad})")
    assert rows(db, "t") == [(2, "x"), (3, "y")]
    assert data_objects(cluster) == files


def test_restore_reaches_past_a_rename_and_a_replacement(db):
    first = version(db)
    db.execute("CREATE OR REPLACE TABLE t AS SELECT 'other' AS s")
    second = version(db)
    db.execute(f"RESTORE TABLE t TO VERSION {first}")
    assert rows(db, "t") == [(1,)]
    db.execute("ALTER TABLE t RENAME TO u")
    db.execute(f"RESTORE TABLE u TO VERSION {second}")
    assert rows(db, "u") == [("other",)]


def test_a_clone_and_its_source_go_their_own_ways(cluster, db):
    first = version(db)
    db.execute("INSERT INTO t VALUES (2)")
    files = data_objects(cluster)
    db.execute(f"CREATE TABLE past CLONE t AT (VERSION => {first}); CREATE TABLE present CLONE t")
    assert data_objects(cluster) == files
    db.execute("INSERT INTO past VALUES (7); TRUNCATE t; CREATE TABLE IF NOT EXISTS past CLONE t")
    assert [rows(db, name) for name in ("past", "present", "t")] == [[(1,), (7,)], [(1,), (2,)], []]
    db.execute("TRUNCATE t; CREATE OR REPLACE TABLE t CLONE past")
    assert rows(db, "t") == [(1,), (7,)]


def test_undrop_brings_back_the_tables_of_a_name_latest_first(db):
    db.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    assert sqlstate(db, "UNDROP TABLE t") == "42P07"
    db.execute("DROP TABLE t")
    db.execute("UNDROP TABLE t")
    db.execute("ALTER TABLE t RENAME TO second")
    db.execute("CREATE VIEW t AS SELECT 3")
    db.execute("DROP VIEW t")
    db.execute("UNDROP TABLE t")
    assert (rows(db, "t"), rows(db, "second")) == ([(1,)], [(2,)])


def test_repairs_inside_a_transaction_see_its_writes_and_make_one_version(db):
    first = version(db)
    with db.transaction():
        db.execute("INSERT INTO t VALUES (2)")
        db.execute("CREATE TABLE c CLONE t")
        db.execute(f"RESTORE TABLE t TO VERSION {first}")
        db.execute("INSERT INTO t SELECT max(n) + 1 FROM c")
        assert (rows(db, "t"), rows(db, "c")) == ([(1,), (3,)], [(1,), (2,)])
    assert version(db) == first + 1
    assert (rows(db, "t"), rows(db, "c")) == ([(1,), (3,)], [(1,), (2,)])


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("RESTORE TABLE t TO VERSION 99999999", "22023"),
        ("RESTORE TABLE t TO VERSION -1", "22023"),
        ("RESTORE TABLE t TO VERSION 0", "42P01"),
        ("RESTORE TABLE t TO TIMESTAMP '2999-01-01'", "22023"),
        ("RESTORE TABLE t", "42601"),
        ("RESTORE TABLE missing TO VERSION 1", "42P01"),
        ("CREATE TABLE t CLONE t", "42P07"),
        ("CREATE TABLE c CLONE t AT (VERSION => 0)", "42P01"),
        ("CREATE TABLE c CLONE t AT (VERSION => NULL)", "22023"),
        ("CREATE VIEW v AS SELECT 1; CREATE TABLE c CLONE v", "42809"),
        ("UNDROP TABLE missing", "42P01"),
        ("DROP TABLE t; UNDROP TABLE t", "0A000"),
    ],
)
def test_an_impossible_repair_changes_nothing(db, statement, code):
    before = version(db)
    assert sqlstate(db, statement) == code
    assert (rows(db, "t"), version(db)) == ([(1,)], before)


def test_collection_spares_what_clones_and_restores_share(make_cluster):
    cluster = make_cluster(gc_interval="200ms")
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (n INTEGER) WITH (auto_compact = false); INSERT INTO t VALUES (1)")
        db.execute("CREATE TABLE c CLONE t; ALTER TABLE t RENAME TO u")
        good = commit(db, "INSERT INTO u VALUES (2)")
        db.execute("TRUNCATE u")
        bad = commit(db, "INSERT INTO u VALUES (3)")
        db.execute(f"RESTORE TABLE u TO VERSION {good}")
        db.execute("ALTER TABLE u SET (retention = '0s')")
        wait_until(lambda: data_objects(cluster) == 2, "the file of the bad load to go")
        assert sqlstate(db, f"RESTORE TABLE u TO VERSION {bad}") == "72000"
        assert sqlstate(db, f"CREATE TABLE d CLONE u AT (VERSION => {bad})") == "72000"
    cluster.empty_caches()
    with cluster.connect() as db:
        assert rows(db, "u") == [(1,), (2,)]
        db.execute("DROP TABLE u")
        wait_until(lambda: data_objects(cluster) == 1, "the dropped table's own file to go")
        assert sqlstate(db, "UNDROP TABLE u") == "72000"
    cluster.empty_caches()
    assert cluster.sql("FROM c") == [(1,)]
