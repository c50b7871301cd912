"""Defaults and limits of users and roles."""

import psycopg
import pytest

from tests.support.sessions import answer, commit, sqlstate

SLOW = "SELECT count(*) FROM range(100000000000) r(i) WHERE i % 7 = 9"


@pytest.fixture
def log_in(cluster):
    cluster.sql("DROP USER IF EXISTS ada; DROP ROLE IF EXISTS near; DROP ROLE IF EXISTS far")
    cluster.sql("CREATE USER ada PASSWORD 'pw'; CREATE ROLE near; CREATE ROLE far")
    cluster.sql("GRANT far TO near; GRANT near TO ada")
    return lambda **options: cluster.connect(user="ada", password="pw", **options)


def test_the_nearest_default_counts(cluster, log_in):
    for holder, zone in ("far", "Asia/Tokyo"), ("near", "Europe/Oslo"), ("ada", "America/Lima"):
        cluster.sql(f"ALTER ROLE {holder} SET timezone = '{zone}'")
        with log_in() as ada:
            assert answer(ada, "SHOW timezone") == [(zone,)]


def test_a_user_cannot_lift_a_limit(cluster, log_in):
    cluster.sql("ALTER ROLE far SET max_statement_timeout = '2s'; ALTER USER ada SET max_statements = 3")
    with log_in() as ada:
        for statement in [
            "SET max_statement_timeout = 0",
            "ALTER USER ada SET max_statement_timeout = 0",
            "ALTER USER ada RESET max_statements",
            "ALTER USER ada RESET ALL",
        ]:
            assert sqlstate(ada, statement) == "42501", statement
        ada.execute("RESET ALL; SET statement_timeout = '1h'")
        assert sqlstate(ada, SLOW) == "57014"
    with pytest.raises(psycopg.OperationalError, match="is a limit"):
        log_in(options="-c max_statements=0")
    with cluster.connect() as admin:
        assert sqlstate(admin, "ALTER USER ada SET max_statements = -1") == "22023"


def test_statements_at_once(cluster, log_in):
    cluster.sql("CREATE TABLE t AS FROM range(9); GRANT WRITE ON t TO far; ALTER ROLE far SET max_statements = 2")
    with log_in() as first, log_in(application_name="portal") as second:
        first.execute("BEGIN; DECLARE a CURSOR FOR FROM t")
        assert len(answer(second, "FROM t")) == 9
        first.execute("DECLARE b CURSOR FOR FROM t")
        assert sqlstate(second, "FROM t") == sqlstate(second, "DELETE FROM t") == "53000"
        for disguised in "FROM t, sys.users", "FROM query_table('t')", SLOW:
            assert sqlstate(second, disguised) == "53000", disguised
        assert len(cluster.sql("FROM t")) == 9
        refused = "SELECT DISTINCT application_name FROM sys.queries WHERE sqlstate = '53000'"
        assert answer(second, refused) == [("portal",)]
        first.execute("ROLLBACK")
        assert len(answer(second, "FROM t")) == 9


def test_a_user_may_be_allowed_to_create_schemas(cluster, log_in):
    may = "SELECT has_database_privilege('varve', 'CREATE'), pg_has_role('varve', 'member')"
    with log_in() as ada:
        assert sqlstate(ada, "CREATE SCHEMA own") == sqlstate(ada, "GRANT CREATE ON DATABASE varve TO ada") == "42501"
        cluster.sql("GRANT CONNECT, CREATE ON DATABASE varve TO far")
        assert answer(ada, may) == [(True, False)]
        ada.execute("CREATE SCHEMA own; CREATE SCHEMA too; CREATE TABLE own.t (a int); INSERT INTO own.t VALUES (1)")
        ada.execute("GRANT READ ON SCHEMA own TO PUBLIC")
        assert sqlstate(ada, "CREATE TABLE public.u (a int)") == "42501"
        cluster.sql("REVOKE CREATE ON DATABASE varve FROM far")
        ada.execute("DROP SCHEMA own CASCADE")
        assert sqlstate(ada, "CREATE SCHEMA own") == "42501"


def test_a_new_schema_opens_nothing_of_a_dropped_one(cluster, log_in):
    with cluster.connect() as admin, log_in() as ada, log_in() as early:
        admin.execute("GRANT CREATE ON DATABASE varve TO ada")
        early.execute("BEGIN; CREATE SCHEMA hr")
        then = commit(admin, "CREATE SCHEMA hr; CREATE TABLE hr.pay AS SELECT 1 AS amount")
        admin.execute("DROP SCHEMA hr CASCADE")
        past = f"FROM hr.pay AT (VERSION => {then})"
        assert sqlstate(early, "COMMIT") == sqlstate(ada, 'CREATE SCHEMA "HR"') == sqlstate(ada, past) == "42501"
        for statement in past, "UNDROP TABLE hr.pay":
            ada.execute("BEGIN; CREATE SCHEMA hr")
            assert sqlstate(ada, statement) == "42501"
            ada.execute("ROLLBACK")
        for _ in range(2):
            ada.execute(
                "CREATE SCHEMA scratch; CREATE TABLE scratch.t (a int); CREATE VIEW scratch.v AS FROM scratch.t"
            )
            ada.execute("CREATE OR REPLACE TABLE scratch.t (a int)")
            ada.execute("DROP SCHEMA scratch CASCADE")
