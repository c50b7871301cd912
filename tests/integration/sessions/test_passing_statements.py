"""Statements that tools send on the way to their queries."""

import datetime

import pytest

from tests.support.sessions import answer, rows, sqlstate


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s")
        db.execute("CREATE UNLOGGED TABLE t AS SELECT 1 AS a")
        yield db


def test_maintenance_only_checks_names(db):
    for statement in "ANALYZE", "ANALYZE VERBOSE t (a), s.t", "VACUUM (ANALYZE) t", "VACUUM FULL":
        assert db.execute(statement).statusmessage == statement.split()[0]
    assert sqlstate(db, "ANALYZE missing") == "42P01"


def test_a_temporary_view_is_its_sessions_own(cluster, db):
    db.execute("CREATE USER ada PASSWORD 'l0velace'; GRANT READ ON t TO ada")
    with cluster.connect(user="ada", password="l0velace") as ada:
        ada.execute("CREATE TEMPORARY VIEW v AS SELECT a FROM s.t")
        ada.execute("CREATE OR REPLACE TEMP VIEW v AS SELECT a + 1 AS a FROM s.t")
        assert rows(ada, "v") == [(2,)]
        assert sqlstate(db, "FROM v") == "42P01"
        ada.execute("DROP VIEW v")
        assert sqlstate(ada, "FROM v") == "42P01"
    assert sqlstate(db, "CREATE TEMP VIEW s.v AS SELECT 1") == "42P16"


def test_on_commit(db):
    db.execute("BEGIN")
    for name, action in ("kept", "PRESERVE ROWS"), ("emptied", "DELETE ROWS"), ("made", "DROP"):
        db.execute(f"CREATE LOCAL TEMPORARY TABLE {name} (a INT) ON COMMIT {action}; INSERT INTO {name} VALUES (2)")
    db.execute("ALTER TABLE made RENAME TO dropped; CREATE TEMP VIEW v AS FROM dropped")
    db.execute("INSERT INTO t FROM v UNION ALL FROM emptied; COMMIT")
    assert (rows(db, "t"), rows(db, "kept"), rows(db, "emptied")) == ([(1,), (2,), (2,)], [(2,)], [])
    db.execute("INSERT INTO emptied VALUES (3)")
    assert rows(db, "emptied") == []
    db.execute("CREATE TEMP TABLE alone ON COMMIT DROP AS SELECT 1 AS a")
    assert answer(db, "SELECT to_regclass('dropped'), to_regclass('v'), to_regclass('alone')") == [(None,) * 3]
    assert sqlstate(db, "CREATE TABLE lasting (a INT) ON COMMIT DROP") == "42P16"


def test_select_into(db):
    db.execute("WITH w AS (SELECT a AS into FROM t) SELECT w.into + %s AS b INTO TEMP TABLE u FROM w", [2])
    assert db.execute("SELECT * INTO s.lasting FROM u UNION ALL SELECT 4").statusmessage == "SELECT 2"
    assert rows(db, "lasting") == [(3,), (4,)]


@pytest.mark.parametrize(("dialect", "left"), [("postgres", ["other"]), ("duckdb", ["far", "near", "other"])])
def test_cascade_drops_views_in_postgres_dialect(db, dialect, left):
    db.execute("CREATE VIEW near AS FROM t; CREATE VIEW far AS FROM near; CREATE VIEW other AS SELECT 1 AS t")
    db.execute(f"SET dialect = {dialect}")
    db.execute("DROP TABLE t CASCADE")
    assert answer(db, "SELECT list(viewname ORDER BY viewname) FROM pg_views WHERE schemaname = 's'") == [(left,)]


def test_a_quoted_name_drops_no_other(db):
    db.execute('CREATE VIEW "V" AS FROM t; DROP VIEW IF EXISTS v; ALTER TABLE t DROP IF EXISTS "A"')
    db.execute('DROP TABLE IF EXISTS "T"; DROP TABLE IF EXISTS "S".t; DROP SCHEMA IF EXISTS "S" CASCADE')
    assert rows(db, '"V"') == [(1,)]


def test_like_copies_columns(db):
    db.execute("ALTER TABLE t ADD b VARCHAR(2) NOT NULL DEFAULT 'x'; TRUNCATE t RESTART IDENTITY")
    db.execute("CREATE TEMP TABLE plain (LIKE t); CREATE TABLE filled (LIKE t INCLUDING DEFAULTS)")
    assert sqlstate(db, "INSERT INTO plain (a) VALUES (1)") == "23502"
    assert sqlstate(db, "INSERT INTO plain VALUES (1, 'long')") == "22001"
    db.execute("INSERT INTO filled (a) VALUES (1)")
    assert rows(db, "filled") == [(1, "x")]


def test_a_default_of_the_clock_is_the_transactions_time(db):
    db.execute("SET TimeZone = 'Asia/Kolkata'")
    db.execute("""CREATE TABLE log (n INT, instant TIMESTAMPTZ NOT NULL DEFAULT now(), day DATE DEFAULT current_date,
                  here TIMESTAMP DEFAULT CURRENT_TIMESTAMP, utc TIMESTAMP DEFAULT (now() AT TIME ZONE 'UTC'))""")
    for _ in range(2):
        db.execute("BEGIN; TRUNCATE log; INSERT INTO log (n) VALUES (1); INSERT INTO log (n) FROM t")
        db.execute("MERGE INTO log USING t ON false WHEN NOT MATCHED THEN INSERT (n) VALUES (t.a)")
        with db.cursor().copy("COPY log (n) FROM STDIN") as copy:
            copy.write("1\n")
        [(now,)] = answer(db, "SELECT now()")
        db.execute("COMMIT")
        here, utc = (each.replace(tzinfo=None) for each in (now, now.astimezone(datetime.UTC)))
        assert rows(db, "log") == [(1, now, now.date(), here, utc)] * 4


def test_a_load_by_itself_has_one_time(db):
    db.execute("ALTER TABLE t ADD made TIMESTAMP DEFAULT now(), ADD changed TIMESTAMP DEFAULT now()")
    with db.cursor().copy("COPY t (a) FROM STDIN") as copy:
        copy.write("2\n")
    assert answer(db, "SELECT made = changed FROM t") == [(True,)] * 2


def test_old_rows_keep_the_time_at_which_their_column_came(db):
    db.execute("SET TimeZone = 'Asia/Kolkata'; BEGIN; ALTER TABLE t ADD seen TIMESTAMPTZ DEFAULT now()")
    [(added,)] = answer(db, "SELECT now()")
    db.execute("COMMIT")
    db.execute("INSERT INTO t (a) VALUES (2); ALTER TABLE t ALTER seen DROP DEFAULT; INSERT INTO t (a) VALUES (3)")
    db.execute("ALTER TABLE t ALTER seen SET DEFAULT now(); INSERT INTO t (a) VALUES (4)")
    first, second, third, fourth = (seen for _, seen in rows(db, "t"))
    assert added == first < second < fourth
    assert third is None
    assert sqlstate(db, "ALTER TABLE t ALTER a SET DEFAULT now()") == "0A000"


def test_settings_of_hooks(db):
    db.execute("SET ROLE NONE; RESET ROLE; SET work_mem = '64MB'")
    assert sqlstate(db, "SET ROLE someone") == "22023"
    for tenant in "north", "south":
        db.execute(f"SET app.tenant = '{tenant}'")
        assert answer(db, "SELECT current_setting('app.tenant'), a FROM t") == [(tenant, 1)]
    assert sqlstate(db, "SHOW app.other") == sqlstate(db, "SET varve.other = 1") == "42704"
