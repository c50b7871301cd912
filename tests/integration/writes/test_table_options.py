"""Options, clones and names at their edges."""

import pytest

from tests.support.sessions import answer, rows, sqlstate
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "1s", "retention": "7d"}


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS n")
        yield connection


def retention(db, pattern):
    return answer(db, f"SELECT retention FROM sys.tables WHERE table_name LIKE '{pattern}'")


@pytest.mark.parametrize("option", ["retention = 30", "retention = '0.5'", f"file_rows = {2**64 - 1}"])
def test_an_unclear_or_endless_option_is_refused(db, option):
    assert sqlstate(db, f"ALTER TABLE t SET ({option})") == "22023"
    assert sqlstate(db, f"CREATE TABLE u (n INT) WITH ({option})") == "22023"


def test_a_retention_flag_needs_its_unit(make_cluster):
    refused = make_cluster(start=False).varve("up", "--retention", "30", check=False)
    assert refused.returncode != 0
    assert "is not a duration" in refused.stderr


@pytest.mark.parametrize("before", ["DROP TABLE t", "SELECT 1", "ALTER TABLE t SET (retention = '3d')"])
def test_a_clone_of_a_temporary_table_keeps_a_past(db, before):
    expected = retention(db, "t")
    db.execute(before)
    expected = retention(db, "t") or expected
    db.execute("CREATE TEMP TABLE trial AS SELECT 2 AS n")
    db.execute("CREATE OR REPLACE TABLE t CLONE trial")
    assert (retention(db, "t"), rows(db, "t")) == (expected, [(2,)])


def test_a_temporary_table_gets_no_past(db):
    db.execute("CREATE TEMP TABLE plain (n INT); CREATE TABLE pg_temp.copied CLONE t")
    assert sqlstate(db, "ALTER TABLE copied SET (retention = '1d')") == "0A000"
    db.execute("ALTER TABLE copied RESET (retention)")
    assert retention(db, "pg_temp%.copied") == retention(db, "pg_temp%.plain")


def test_nothing_of_an_ended_session_stays_in_retention(cluster, db):
    with cluster.connect() as session:
        session.execute("CREATE TEMP TABLE scratch (n INT)")
    kept = "SELECT count(*) FROM sys.history WHERE table_name LIKE 'pg_temp%' AND readable"
    wait_until(lambda: answer(db, kept) == [(0,)], "the session's schema to be forgotten")


def test_a_changed_table_may_replace_itself_by_its_clone(db):
    db.execute("INSERT INTO t VALUES (2); CREATE OR REPLACE TABLE t CLONE t")
    assert rows(db, "t") == [(1,), (2,)]
    db.execute("ALTER TABLE t RENAME TO aside; COMMIT; UNDROP TABLE t")
    assert rows(db, "t") == [(1,)]


def test_a_replaced_table_keeps_keys_with_commas_and_quotes(db):
    db.execute("""CREATE OR REPLACE TABLE t AS SELECT 1 AS a, 2 AS b; ALTER TABLE t SET (cluster_by = 'a, "b"')""")
    db.execute('ALTER TABLE t RENAME a TO "x, y"; ALTER TABLE t RENAME b TO """z"""')
    keys = "SELECT cluster_by FROM sys.tables WHERE table_name = 't'"
    before = answer(db, keys)
    db.execute("CREATE OR REPLACE TABLE t AS FROM t")
    assert answer(db, keys) == before


@pytest.mark.parametrize("statement", ["RESTORE TABLE t TO VERSION {}", "CREATE TABLE u CLONE t AT (VERSION => {})"])
@pytest.mark.parametrize("versions", ["unnest([]::INT[])", "unnest([1, 2])"])
def test_a_version_is_one_value(db, statement, versions):
    assert sqlstate(db, statement.format(versions)) == "22023"


@pytest.mark.parametrize("statement", ["DELETE FROM users", "INSERT INTO users VALUES ('a', true)", "TRUNCATE users"])
def test_a_write_does_not_pass_over_a_system_table_on_the_path(db, statement):
    db.execute("CREATE OR REPLACE TABLE users AS SELECT 1 AS n; SET search_path = sys, public")
    assert sqlstate(db, statement) == "42501"
    db.execute("INSERT INTO t VALUES (2)")
    assert rows(db, "public.users") == [(1,)]


@pytest.mark.parametrize(
    ("kind", "constant"),
    [
        ("DOUBLE", "0.1::REAL"),
        ("INT", "2.5::DOUBLE"),
        ("INT", "5::VARBIT"),
        ("INT", "true"),
        ("TEXT", "1.50"),
        ("DATE", "'2026-01-02'"),
        ("BLOB", r"'\x00a'::BLOB"),
        ("BIGINT", "-3"),
        ("INT", "NULL"),
    ],
)
def test_set_default_casts_as_create_table_does(db, kind, constant):
    db.execute(f"CREATE OR REPLACE TABLE t (n INT, created {kind} DEFAULT {constant}, altered {kind})")
    db.execute(f"ALTER TABLE t ALTER altered SET DEFAULT {constant}; INSERT INTO t (n) VALUES (1)")
    ((_, created, altered),) = rows(db, "t")
    assert altered == created
