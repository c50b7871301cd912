"""table_changes across replacements, restores and changes of columns."""

import pytest

from tests.integration.access.bound_sessions import outcome
from tests.support.cluster import wait_until
from tests.support.sessions import commit, rows, version

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "500ms"}


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute("DROP TABLE IF EXISTS t")
        yield db


def changes(db, after, columns="* EXCLUDE (_change, _version)", through=None):
    return rows(db, f"(SELECT {columns}, _change FROM table_changes('t', {after}, {through or version(db)}))")


@pytest.mark.parametrize("columns", ["*", "currency, id"])
def test_a_replaced_tables_rows_keep_the_default_that_they_got(db, columns):
    db.execute("CREATE TABLE t AS SELECT range AS id FROM range(3)")
    before = commit(db, "ALTER TABLE t ADD currency TEXT DEFAULT 'EUR'")
    db.execute(f"CREATE OR REPLACE TABLE t AS SELECT {columns} FROM t WHERE id <> 2")
    assert changes(db, before, "id, currency") == [(2, "EUR", "delete")]


def test_a_restore_from_a_replaced_table_matches_columns_by_name(db):
    first = commit(db, "CREATE TABLE t AS SELECT 1 AS id, 100 AS amount")
    replaced = commit(db, "CREATE OR REPLACE TABLE t AS SELECT 200 AS amount, 2 AS id")
    db.execute(f"RESTORE TABLE t TO VERSION {first}")
    assert changes(db, replaced) == [(1, 100, "insert"), (2, 200, "delete")]


def test_a_rewrite_without_a_column_changes_only_its_rows(db):
    first = commit(db, "CREATE TABLE t AS SELECT range AS id, 'x' AS note FROM range(3)")
    dropped = commit(db, "ALTER TABLE t DROP note")
    deleted = commit(db, "DELETE FROM t WHERE id = 0")
    restored = commit(db, f"RESTORE TABLE t TO VERSION {first}")
    found = f"(SELECT id, note, _change FROM table_changes('t', {dropped}, {restored}) WHERE _version = {deleted})"
    assert rows(db, found) == [(0, None, "delete")]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("INTERVAL '30 days'", "INTERVAL '1 month'"),
        ("0::DOUBLE", "'-0'::DOUBLE"),
        ("'[1.1]'::JSONB", "'[1.10]'::JSONB"),
        ("[{'a': 0::REAL}]", "[{'a': '-0'::REAL}]"),
    ],
)
def test_a_change_to_a_value_that_compares_equal_is_shown(db, old, new):
    before = commit(db, f"CREATE TABLE t AS SELECT range AS id, {old} AS v FROM range(3)")
    db.execute(f"UPDATE t SET v = {new} WHERE id = 1")
    was, now = db.execute(f"SELECT ({old})::TEXT, ({new})::TEXT").fetchone()
    assert was != now
    assert set(changes(db, before, "id, v::TEXT")) == {(1, was, "delete"), (1, now, "insert")}


def test_a_range_may_hold_a_replacement_and_a_new_column(db):
    before = commit(db, "CREATE TABLE t AS SELECT 1 AS a")
    db.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS a")
    db.execute("ALTER TABLE t ADD b INT DEFAULT 9; INSERT INTO t VALUES (3, 3)")
    assert changes(db, before) == [(1, 9, "delete"), (2, 9, "insert"), (3, 3, "insert")]


def test_a_changed_table_can_be_replaced_by_its_own_clone(db):
    before = commit(db, "CREATE TABLE t AS SELECT range AS a FROM range(3)")
    db.execute("DELETE FROM t WHERE a = 2; INSERT INTO t VALUES (5); CREATE OR REPLACE TABLE t CLONE t")
    assert rows(db, "t") == [(0,), (1,), (5,)]
    assert changes(db, before) == [(2, "delete"), (5, "insert")]


def test_a_range_may_end_with_a_view_under_the_name(db):
    before = commit(db, "CREATE TABLE t AS SELECT 1 AS a")
    replaced = commit(db, "DROP TABLE t; CREATE VIEW t AS SELECT 2 AS z")
    db.execute("DROP VIEW t")
    assert changes(db, before, through=replaced) == [(1, "delete")]


@pytest.mark.parametrize("change", ["ALTER TABLE t DROP b", "ALTER TABLE t RENAME b TO c", "DROP TABLE t"])
def test_an_empty_range_has_the_columns_of_its_version(db, change):
    then = commit(db, "CREATE TABLE t AS SELECT 1 AS a, 2 AS b")
    db.execute(change)
    result = db.execute(f"FROM table_changes('t', {then}, {then}) WHERE b > 0")
    assert [column.name for column in result.description][:2] == ["a", "b"]
    assert result.fetchall() == []


@pytest.mark.parametrize("change", ["ALTER TABLE t DROP b", "DROP TABLE t"])
def test_an_empty_range_must_be_in_retention(db, change):
    then = commit(db, "CREATE TABLE t WITH (retention = 0) AS SELECT 1 AS a, 2 AS b")
    db.execute(change)
    wait_until(lambda: outcome(db, f"FROM t AT (VERSION => {then})") == "72000", "that version to expire")
    assert outcome(db, f"FROM table_changes('t', {then}, {then})") == "72000"


def test_versions_are_parameters_in_a_transaction_that_has_written(db):
    then = commit(db, "CREATE TABLE t AS SELECT 1 AS a")
    db.execute("BEGIN; DELETE FROM t")
    query = "SELECT a FROM table_changes('t', $1, $2)"
    db.pgconn.prepare(b"changes", query.encode())
    assert db.pgconn.describe_prepared(b"changes").nfields == 1
    assert db.pgconn.exec_prepared(b"changes", [b"%d" % (then - 1), b"%d" % then]).get_value(0, 0) == b"1"
