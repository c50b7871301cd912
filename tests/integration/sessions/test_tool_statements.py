"""What SQLAlchemy 1.4, dbt, ADBC and ODBC send, with PostgreSQL's answers."""

import select

import psycopg
import pytest

from tests.support.sessions import sqlstate


def test_queries_of_the_catalogs(cluster):
    assert cluster.sql("SELECT 1 FROM pg_index ix LEFT JOIN pg_attribute a ON a.attnum = ANY(ix.indkey)") == []
    joined = "FROM pg_database d LEFT JOIN pg_type t ON t.oid = ANY([d.oid + 11, NULL]) AND typlen > 0"
    assert cluster.sql(f"SELECT typname {joined}") == [("bool",)]
    assert cluster.sql("SELECT count(*) FROM pg_type WHERE typreceive != 0") == cluster.sql(
        "SELECT count(*) FROM pg_type"
    )
    cluster.sql("CREATE TABLE t (a INT); CREATE VIEW v AS FROM t; ALTER TABLE v RENAME TO w")
    assert cluster.sql("SELECT column_name FROM varve.information_schema.columns WHERE table_name = 'w'") == [("a",)]


def test_grants_and_activity_show_what_the_user_may_see(cluster):
    cluster.sql("CREATE TABLE open (a INT); CREATE TABLE closed (a INT); CREATE USER ada PASSWORD 'l0velace'")
    cluster.sql("GRANT READ ON open TO ada")
    grants = (
        "SELECT grantee, table_name, privilege_type FROM information_schema.role_table_grants WHERE grantee <> grantor"
    )
    activity = "SELECT pid, usename, state, query FROM pg_stat_activity"
    with cluster.connect() as admin, cluster.connect(user="ada", password="l0velace") as ada:
        assert admin.execute(grants).fetchall() == ada.execute(grants).fetchall() == [("ada", "open", "SELECT")]
        admin.execute("DECLARE c CURSOR WITH HOLD FOR FROM range(10)")
        assert ada.execute(activity).fetchall() == [(ada.info.backend_pid, "ada", "active", activity)]


def test_common_settings(cluster):
    with cluster.connect() as db:
        db.execute("SET DateStyle = 'ISO, DMY'; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0")
        assert db.info.parameter_status("DateStyle") == "ISO, DMY"
        with pytest.raises(psycopg.DataError):
            db.execute("SELECT '01/02/26'::date")


def test_a_cursor_with_hold_outlives_a_commit_but_not_its_own_rollback(cluster):
    cluster.sql("CREATE TABLE held AS SELECT i FROM range(5) r(i)")
    declare = "DECLARE {} CURSOR WITH HOLD FOR FROM held ORDER BY i"
    with cluster.connect() as db:
        db.execute(f"BEGIN; INSERT INTO held VALUES (5); {declare.format('kept')}; MOVE 1 IN kept; COMMIT")
        db.execute(declare.format("alone"))
        db.execute(f"BEGIN; {declare.format('undone')}; ROLLBACK")
        db.execute("DELETE FROM held")
        with pytest.raises(psycopg.errors.InvalidCursorName):
            db.execute("FETCH undone")
        assert db.execute("FETCH ALL kept").fetchall() == [(i,) for i in range(1, 6)]
        assert db.execute("FETCH 2 alone").fetchall() == [(0,), (1,)]
        db.execute("DISCARD ALL")
        with pytest.raises(psycopg.errors.InvalidCursorName):
            db.execute("FETCH alone")


@pytest.mark.parametrize("savepoint", ["", "SAVEPOINT s"])
@pytest.mark.parametrize("conflicts", [False, True])
def test_a_cursor_with_hold_ends_with_a_commit_that_fails(cluster, savepoint, conflicts):
    cluster.sql("CREATE OR REPLACE TABLE one AS SELECT 1 AS v")
    with cluster.connect() as db:
        db.execute("DECLARE earlier CURSOR WITH HOLD FOR FROM one")
        db.execute(f"BEGIN; UPDATE one SET v = 99; DECLARE undone CURSOR WITH HOLD FOR FROM one; {savepoint}")
        if conflicts:
            cluster.sql("UPDATE one SET v = 2")
            assert sqlstate(db, "COMMIT") == "40001"
        else:
            assert sqlstate(db, "FROM missing") == "42P01"
            assert db.execute("COMMIT").statusmessage == "ROLLBACK"
        assert sqlstate(db, "FETCH undone") == "34000"
        assert db.execute("FETCH earlier").fetchall() == [(1,)]


def test_a_plan_starts_with_the_cost_that_superset_looks_for(cluster):
    cluster.sql("CREATE TABLE costly WITH (file_rows = 500, cluster_by = 'i') AS FROM range(1000) r(i)")
    assert cluster.sql("EXPLAIN SELECT sum(i) FROM costly")[0][0].endswith("(cost=0.00..10.00)")
    assert cluster.sql("EXPLAIN SELECT sum(i) FROM costly WHERE i < 9")[0][0].endswith("(cost=0.00..5.00)")


def test_the_steps_of_an_incremental_model(cluster):
    with cluster.connect() as db:
        db.execute("""BEGIN; CREATE TABLE "varve"."public"."m__dbt_tmp" AS (SELECT 1 AS id, 'old' AS v);
                      ALTER TABLE "varve"."public"."m__dbt_tmp" RENAME TO "m";
                      COMMENT ON TABLE "varve"."public"."m" IS $dbt_comment$A model$dbt_comment$;
                      COMMIT; DROP TABLE IF EXISTS "varve"."public"."m__dbt_backup" CASCADE""")
        db.execute("""CREATE TEMPORARY TABLE "m__dbt_tmp1" AS (SELECT i AS id, 'new' AS v FROM range(1, 3) r(i))""")
        columns = "SELECT column_name FROM INFORMATION_SCHEMA.columns WHERE table_name = 'm__dbt_tmp1' ORDER BY 1"
        assert db.execute(columns).fetchall() == [("id",), ("v",)]
        db.execute("""BEGIN; DELETE FROM "varve"."public"."m" WHERE (id) IN (SELECT (id) FROM "m__dbt_tmp1");
                      INSERT INTO "varve"."public"."m" ("id", "v") (SELECT "id", "v" FROM "m__dbt_tmp1"); COMMIT""")
    assert cluster.sql("SELECT *, obj_description('m'::regclass) FROM m ORDER BY id") == [
        (1, "new", "A model"),
        (2, "new", "A model"),
    ]


def test_a_session_limits_its_own_idle_transactions(cluster):
    """slonik sets the limit as it connects."""
    with cluster.connect(options="-c idle_in_transaction_session_timeout=200") as idle:
        db = cluster.connect()
        db.execute("SET idle_in_transaction_session_timeout = 200; BEGIN")
        assert select.select([db.fileno()], [], [], 60)[0]
        with pytest.raises(psycopg.Error, match="left open for 200ms"):
            db.execute("SELECT 1")
        assert idle.execute("SELECT 1").fetchall() == [(1,)]


def test_a_column_is_widened_as_knex_does_it(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE names (c varchar(2))")
        db.execute('alter table "names" alter column "c" type varchar(40) using ("c"::varchar(40))')
        db.execute("INSERT INTO names VALUES ('longer')")
        assert sqlstate(db, "ALTER TABLE names ALTER c TYPE text USING (c::text || 'x')") == "0A000"
