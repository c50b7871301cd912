"""Tables that belong to one session."""

import pytest

from tests.support.sessions import answer, sqlstate
from tools.local_cluster import wait_until


@pytest.fixture(scope="module")
def connect(cluster):
    cluster.sql("CREATE USER ada PASSWORD 'pw'; CREATE TABLE t AS SELECT 0 AS n; GRANT READ ON t TO ada")
    return lambda: cluster.connect(user="ada", password="pw")


def temporary_tables(cluster):
    return cluster.sql("SELECT table_name FROM sys.tables WHERE table_name LIKE 'pg_temp%%'")


def test_each_session_sees_its_own_before_any_other(cluster, connect):
    with connect() as one, connect() as other, connect() as third:
        one.execute("CREATE TEMP TABLE t AS SELECT n + 1 AS n FROM t")
        other.execute("CREATE TEMPORARY TABLE t (n INT); INSERT INTO t VALUES (1); UPDATE pg_temp.t SET n = 2")
        assert [answer(db, "SELECT sum(n) FROM t") for db in (one, other, third)] == [[(1,)], [(2,)], [(0,)]]
        assert answer(one, "SELECT (FROM public.t), (FROM pg_temp.t), current_schema()") == [(0, 1, "public")]
        listed = "SELECT relpersistence FROM pg_class WHERE relname = 't' ORDER BY 1"
        assert (answer(one, listed), answer(third, listed)) == ([("p",), ("t",)], [("p",)])
        for (name,) in temporary_tables(cluster):
            assert sqlstate(third, f"FROM {name}") in ("3F000", "42P01")
            assert sqlstate(third, f"DROP TABLE {name}") == "42501"
        assert sqlstate(one, "CREATE TABLE lasting (n INT)") == "42501"
        assert sqlstate(one, "ALTER TABLE t SET SCHEMA public") == "0A000"
        assert sqlstate(one, "CREATE SCHEMA pg_temp") == "42501"
        one.execute("DROP TABLE t")
        other.execute("DISCARD ALL")
        assert [answer(db, "SELECT sum(n) FROM t") for db in (one, other)] == [[(0,)], [(0,)]]


def test_they_follow_transactions_and_end_with_the_session(cluster, connect):
    with connect() as staying:
        staying.execute("BEGIN; CREATE TEMP TABLE undone (n INT); ROLLBACK")
        assert sqlstate(staying, "FROM undone") == "42P01"
        staying.execute("CREATE TEMP TABLE kept AS SELECT 1")
        with connect() as leaving:
            leaving.execute("CREATE TEMP TABLE gone AS SELECT 1")
        wait_until(lambda: len(temporary_tables(cluster)) == 1, "the cleanup")
        assert answer(staying, "FROM kept") == [(1,)]


def test_a_view_of_one_is_temporary_too(cluster):
    with cluster.connect() as own, cluster.connect() as other:
        own.execute("CREATE TEMP TABLE staged AS SELECT 1 AS n; CREATE VIEW shared AS SELECT 0 AS n")
        own.execute("CREATE VIEW seen AS FROM staged; CREATE VIEW above AS FROM query('FROM seen')")
        own.execute("CREATE OR REPLACE VIEW seen AS SELECT n + 1 AS n FROM staged")
        assert answer(own, "FROM above") == [(2,)]
        assert sqlstate(own, "CREATE VIEW public.seen AS FROM staged") == "42P16"
        assert sqlstate(own, "CREATE OR REPLACE VIEW shared AS FROM staged") == "42P16"
        other.execute("CREATE VIEW seen AS FROM shared; CREATE VIEW above AS FROM seen")
        own.execute("DROP VIEW above")
        assert answer(other, "FROM above") == [(0,)]
    wait_until(lambda: not temporary_tables(cluster), "the cleanup")


def test_a_repeated_request_does_not_stand_for_another_sessions_table(connect):
    statement = "SET request_id = 'temporary'; CREATE TEMP TABLE t AS SELECT 5 AS n"
    with connect() as first, connect() as second:
        first.execute(statement)
        assert sqlstate(second, statement) == "22023"


@pytest.mark.parametrize(
    ("path", "found"), [("paths", 2), ("pg_temp, paths", 2), ("paths, pg_temp", 1), ("public, pg_temp, paths", 2)]
)
def test_pg_temp_counts_where_the_search_path_has_it(cluster, path, found):
    cluster.sql("DROP SCHEMA IF EXISTS paths CASCADE; CREATE SCHEMA paths; CREATE TABLE paths.twin AS SELECT 1 AS n")
    with cluster.connect() as db:
        db.execute("CREATE TEMP TABLE twin AS SELECT 2 AS n")
        db.execute(f"SET search_path = {path}")
        assert db.execute("SELECT n FROM twin").fetchall() == [(found,)]
        same = f"SELECT 'twin'::regclass = '{'paths' if found == 1 else 'pg_temp'}.twin'::regclass"
        assert db.execute(same).fetchall() == [(True,)]
        db.execute("INSERT INTO twin VALUES (10); UPDATE twin SET n = n + 100 WHERE n = 10")
        sums = "SELECT (SELECT sum(n) FROM paths.twin), (SELECT sum(n) FROM pg_temp.twin)"
        assert db.execute(sums).fetchall() == [(111, 2) if found == 1 else (1, 112)]
        db.execute("DROP TABLE twin")
        assert db.execute("SELECT n FROM twin").fetchall() == [(3 - found,)]


@pytest.mark.parametrize("create", ["TABLE made AS SELECT 1 AS n", "VIEW made AS SELECT 1 AS n"])
@pytest.mark.parametrize(
    ("path", "lasts"), [("pg_temp, paths", False), ("missing, pg_temp, paths", False), ("paths, pg_temp", True)]
)
def test_a_new_object_is_temporary_if_pg_temp_comes_first(cluster, create, path, lasts):
    cluster.sql("DROP SCHEMA IF EXISTS paths CASCADE; CREATE SCHEMA paths")
    with cluster.connect() as db:
        db.execute(f"SET search_path = {path}; CREATE {create}")
        assert db.execute(f"FROM {'paths' if lasts else 'pg_temp'}.made").fetchall() == [(1,)]
    assert cluster.sql("SELECT count(*) FROM information_schema.tables WHERE table_schema = 'paths'") == [(int(lasts),)]
