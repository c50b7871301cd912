"""Grants against past versions, replaced tables and open transactions, and what a pooler must know of a session."""

import time

import pytest

from tests.integration.access.test_users import DENIED, Shop
from tests.support.sessions import commit, sqlstate

CLUSTER_OPTIONS = {"coordinators": 2}


def rows(db, query):
    return db.execute(query).fetchall()


@pytest.fixture
def shop(cluster):
    shop = Shop(cluster)
    with shop.admin, shop.user:
        yield shop


@pytest.mark.parametrize("scope", ["t", "SCHEMA {}"])
def test_a_column_dropped_before_the_grant_stays_closed(shop, scope):
    full = commit(
        shop.admin, "ALTER TABLE t ADD salary INT; ALTER TABLE t ADD note INT; UPDATE t SET salary = 9, note = 3"
    )
    past = f"SELECT * FROM t AT (VERSION => {full})"
    shop.admin.execute("ALTER TABLE t DROP salary")
    shop.grant("WRITE ON " + scope.format(shop.schema))
    shop.admin.execute("ALTER TABLE t DROP note")
    shop.grant(f"WRITE ON SCHEMA {shop.schema}")
    assert rows(shop.admin, past) == [(1, 9, 3)]
    assert rows(shop.user, past) == [(1, 3)]
    assert sqlstate(shop.user, f"SELECT salary FROM t AT (VERSION => {full})") == "42703"
    assert sqlstate(shop.user, f"SELECT salary FROM table_changes('t', {full - 1}, {full})") == "42703"
    assert sqlstate(shop.user, f"CREATE TABLE mine CLONE t AT (VERSION => {full})") == DENIED
    assert sqlstate(shop.user, f"RESTORE TABLE t TO VERSION {full}") == DENIED
    shop.user.execute(f"SET as_of = {full}")
    assert rows(shop.user, "FROM t") == [(1, 3)]
    listed = f"SELECT column_name FROM information_schema.columns WHERE table_schema = '{shop.schema}' ORDER BY 1"
    assert rows(shop.user, listed) == [("note",), ("x",)]
    shop.grant("ADMIN ON t")
    assert rows(shop.user, "FROM t") == [(1, 9, 3)]


def test_a_table_replaced_before_the_grant_stays_closed(shop):
    shop.admin.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS y")
    shop.grant(f"READ ON SCHEMA {shop.schema}")
    assert rows(shop.user, "FROM t") == [(2,)]
    assert sqlstate(shop.user, f"FROM t AT (VERSION => {shop.loaded})") == DENIED


def test_a_replacement_keeps_grants_and_options(shop):
    shop.admin.execute("ALTER TABLE t SET (cluster_by = 'x', retention = '90d'); CREATE VIEW v AS SELECT 1 AS y")
    shop.grant("READ ON t, v")
    options = f"SELECT cluster_by, retention FROM sys.tables WHERE table_name = '{shop.schema}.t'"
    (before,) = rows(shop.admin, options)
    shop.admin.execute("CREATE OR REPLACE TABLE t AS SELECT 5 AS w, 2 AS x; CREATE OR REPLACE TABLE t AS FROM t")
    shop.admin.execute("CREATE OR REPLACE VIEW v AS SELECT 2 AS y")
    assert rows(shop.user, "FROM t, v") == [(5, 2, 2)]
    assert rows(shop.admin, options) == [before]
    shop.admin.execute("CREATE OR REPLACE TABLE t WITH (cluster_by = 'z') AS SELECT 1 AS z")
    assert rows(shop.admin, options) == [("z", before[1])]
    shop.admin.execute(f"CREATE OR REPLACE TABLE t CLONE t AT (VERSION => {shop.loaded})")
    assert rows(shop.user, "FROM t") == [(1,)]
    shop.admin.execute("DROP TABLE t; CREATE TABLE t (x INT)")
    assert sqlstate(shop.user, "FROM t") == DENIED


def test_a_transaction_needs_a_tables_schema_as_it_was_and_as_it_is(shop):
    other = f"{shop.schema}_closed"
    shop.admin.execute(f"CREATE SCHEMA {other}; CREATE TABLE {other}.closed AS SELECT 7 AS x")
    shop.grant(f"READ ON SCHEMA {shop.schema}")
    shop.user.execute("BEGIN; FROM t; SAVEPOINT s")
    shop.admin.execute(f"ALTER TABLE {other}.closed SET SCHEMA {shop.schema}; ALTER TABLE t SET SCHEMA {other}")
    for table in ("t", f"{other}.closed"):
        assert sqlstate(shop.user, f"FROM {table}") == DENIED
        shop.user.execute("ROLLBACK TO s")


def test_a_transaction_keeps_its_schemas_grant_through_collection(make_cluster):
    shop = Shop(make_cluster(coordinators=2, retention="1s", gc_interval="500ms"))
    shop.grant(f"READ ON SCHEMA {shop.schema}")
    shop.user.execute("BEGIN; FROM t")
    shop.admin.execute("INSERT INTO t VALUES (2)")
    shop.admin.execute("CREATE OR REPLACE TABLE t AS SELECT 3 AS x")
    time.sleep(4)
    assert rows(shop.user, "FROM t") == [(1,)]


def test_settings_that_change_answers_or_commits_are_reported(shop):
    db = shop.admin
    db.execute("CREATE WAREHOUSE etl SIZE = 1")
    changes = {"as_of": str(shop.loaded), "request_id": "r", "search_path": "public", "warehouse": "etl"}
    for name, value in changes.items():
        before = db.info.parameter_status(name)
        db.execute(f"SET {name} = '{value}'")
        assert db.info.parameter_status(name) == value != before
        db.execute(f"SET {name} = '{before}'")  # As a pooler puts it back.
        assert db.info.parameter_status(name) == before
    db.execute(f"SET request_id = '{shop.name}'; INSERT INTO t VALUES (2)")
    assert db.info.parameter_status("request_id") == ""
