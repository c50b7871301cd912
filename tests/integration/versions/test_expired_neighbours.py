"""A table that has left retention does not stand in the way of one that has not."""

import contextlib
import itertools
import time
from functools import partial

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer, commit, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "200ms"}
BRIEF = "WITH (retention = '0s')"
numbers = itertools.count()


@pytest.fixture
def db(cluster):
    schema = f"s{next(numbers)}"
    with cluster.connect(options=f"-c search_path={schema}") as db:
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t AS SELECT 1 AS x")
        db.schema = schema
        yield db


def has_expired(db, past):
    try:
        rows(db, past)
    except psycopg.Error as error:
        return error.sqlstate == "72000"
    return False


def await_collection(db):
    """Of all that has no retention, and was replaced before."""
    for _ in range(4):  # Each takes a round, and collection is up to three behind.
        made = commit(db, f"CREATE TABLE probe {BRIEF} AS SELECT 1 AS x")
        db.execute("DROP TABLE probe")
        wait_until(partial(has_expired, db, f"probe AT (VERSION => {made})"), "a round of collection")


def test_lists_of_the_past_leave_out_expired_tables(cluster, db):
    with cluster.connect() as other:
        other.execute("CREATE TEMP TABLE hush (x INT)")
        then = commit(db, f"CREATE TABLE brief {BRIEF} AS SELECT 1 AS x")
        other.execute("DROP TABLE hush")
    db.execute("DROP TABLE brief")
    await_collection(db)
    db.execute(f"SET as_of = {then}")
    assert answer(db, "SHOW TABLES") == [("t",)]
    assert answer(db, f"SELECT table_name FROM sys.tables WHERE table_name LIKE '{db.schema}.%'") == [
        (f"{db.schema}.t",)
    ]
    assert answer(db, "SELECT relname FROM pg_class WHERE oid = 't'::regclass") == [("t",)]
    assert sqlstate(db, "FROM brief") == "72000"


def test_a_missing_table_is_missing_though_its_namesake_has_expired(db):
    then = commit(db, f"CREATE TABLE u {BRIEF} AS SELECT 1 AS x")
    db.execute("INSERT INTO u VALUES (2)")
    await_collection(db)
    assert sqlstate(db, f"FROM public.u AT (VERSION => {then})") == "42P01"
    assert sqlstate(db, f"FROM u AT (VERSION => {then})") == "72000"


@pytest.mark.parametrize(
    "between",
    [
        [f"CREATE TABLE t {BRIEF} AS SELECT 2 AS x", "ALTER TABLE t RENAME TO scratch", "DROP TABLE scratch"],
        [f"CREATE TABLE t {BRIEF} AS SELECT 2 AS x", "DROP TABLE t"],
        ["CREATE TEMP TABLE t AS SELECT 2 AS x", "DROP TABLE t"],
    ],
)
def test_undrop_passes_over_expired_tables(db, between):
    for statement in ["DROP TABLE t", *between]:
        db.execute(statement)
    await_collection(db)
    db.execute("UNDROP TABLE t")
    assert rows(db, "t") == [(1,)]


@pytest.mark.parametrize("name", ["t", "backup"])
def test_a_table_that_one_transaction_renamed_and_dropped_comes_back(db, name):
    db.execute("ALTER TABLE t RENAME TO backup; DROP TABLE backup")
    db.execute(f"UNDROP TABLE {name}")
    assert rows(db, name) == [(1,)]


def test_a_second_undrop_in_a_transaction_gives_the_earlier_table(db):
    db.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS x")
    db.execute("DROP TABLE t")
    db.execute("UNDROP TABLE t; ALTER TABLE t RENAME TO later; UNDROP TABLE t")
    assert rows(db, "t, later") == [(1, 2)]


def test_grants_on_the_past_outlast_the_tables_in_between(cluster, db):
    then = commit(db, f"CREATE USER ada PASSWORD 'p'; GRANT READ ON SCHEMA {db.schema} TO ada")
    for _ in range(2):
        db.execute(f"CREATE OR REPLACE TABLE t {BRIEF} AS SELECT 2 AS x")
    past = f"FROM {db.schema}.t AT (VERSION => {then})"
    with cluster.connect(user="ada", password="p") as ada:
        await_collection(db)
        assert answer(ada, past) == [(1,)]
        db.execute("ALTER TABLE t SET SCHEMA public; DROP TABLE public.t")
        await_collection(db)
        assert sqlstate(ada, past) == "42501"


def test_many_forgotten_names_hide_no_other_table(cluster, db):
    then = commit(db, "INSERT INTO t VALUES (2)")
    with cluster.connect() as other:
        for batch in range(11):
            names = [f"n{batch}_{n}" for n in range(1000)]
            other.execute("; ".join(f"CREATE TEMP TABLE {name} (x INT)" for name in names))
            other.execute("; ".join(f"DROP TABLE {name}" for name in names))
    await_collection(db)
    db.execute(f"CREATE TEMP TABLE own (x INT); SET search_path = public, {db.schema}")
    assert rows(db, f"t AT (VERSION => {then})") == [(1,), (2,)]
    db.execute(f"SET as_of = {then}")
    assert ("t",) in answer(db, "SELECT table_name FROM information_schema.tables")


def test_a_transaction_whose_lease_was_closed_lists_all_its_tables_or_none(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2, retention="1s", gc_interval="200ms", lease_timeout="2s")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE kept WITH (retention = '1d') AS FROM t")

    def listing(db, query):
        try:
            return db.execute(query).fetchall()
        except psycopg.Error as error:
            return error.sqlstate

    with contextlib.closing(cluster.connect()) as db, cluster.connect(1) as other:
        db.execute("BEGIN; SELECT 1")
        cluster.pause("coordinator-0")
        other.execute("DELETE FROM t")
        time.sleep(8)  # Its lease closes, and the version expires.
        cluster.resume("coordinator-0")
        time.sleep(1)
        assert listing(db, "SELECT count(*) FROM sys.tables") in ([(2,)], "72000")


def test_a_refusal_names_the_oldest_readable_version(db):
    then = commit(db, f"CREATE TABLE named {BRIEF} AS SELECT 1 AS x")
    oldest = commit(db, "INSERT INTO named VALUES (2)")
    await_collection(db)
    with pytest.raises(psycopg.Error, match=rf"the oldest readable version is {oldest}\b"):
        db.execute(f"FROM named AT (VERSION => {then})")
