"""What RESTORE, UNDROP and a replacing clone keep or bring back besides rows."""

import pytest

from tests.integration.access.bound_sessions import Sales, outcome
from tests.support.policy_model import swap
from tests.support.sessions import answer, commit, rows, version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "retention": "1s", "gc_interval": "200ms"}


@pytest.fixture
def db(cluster):
    made = Sales(cluster)
    made.run("CREATE TABLE t WITH (retention = '30d') AS SELECT 1 AS a, 2 AS b")
    with made.admin, made.ann:
        yield made.admin


def await_expiry(db):
    """Until the default retention has passed for all that has been replaced so far."""
    made = commit(db, "CREATE TABLE brief (a int)")
    db.execute("DROP TABLE brief")
    wait_until(lambda: outcome(db, f"FROM brief AT (VERSION => {made})") == "72000", "a version to expire")


def options(db):
    own = "FROM sys.tables WHERE table_name = current_schema() || '.t'"
    return answer(db, f"SELECT cluster_by, retention, file_rows, auto_compact {own}")


def test_a_replacing_clone_keeps_the_options_that_were_set(db):
    db.execute("ALTER TABLE t SET (cluster_by = 'b', auto_compact = false)")
    [(order, retention, _, compacts)] = options(db)
    db.execute("CREATE TABLE u WITH (retention = '1d', file_rows = 50) AS SELECT 4 AS b, 3 AS a")
    db.execute("CREATE OR REPLACE TABLE t CLONE u")
    assert options(db) == [(order, retention, 50, compacts)]


def test_a_views_expired_past_does_not_stop_a_restore(db):
    db.execute("CREATE TABLE u AS SELECT 1 AS a; CREATE VIEW v AS FROM sales JOIN u ON a = shop")
    good = commit(db, "INSERT INTO sales VALUES (1, 30, 0)")
    db.execute("ALTER TABLE u RENAME TO w")
    await_expiry(db)
    db.execute(f"BEGIN; DELETE FROM sales; RESTORE TABLE sales TO VERSION {good}; COMMIT")
    assert answer(db, "SELECT count(*) FROM v") == [(2,)]


@pytest.mark.parametrize("first", [swap("t", "a", "b"), "ALTER TABLE t RENAME a TO c", "ALTER TABLE t DROP a"])
def test_an_undrop_gives_a_view_its_columns_of_before_that_transaction(db, first):
    db.execute("CREATE VIEW v AS SELECT a, b FROM t")
    db.execute(f"{first}; SET dialect = duckdb; DROP TABLE t; SET dialect = postgres")
    db.execute("UNDROP TABLE t")
    assert rows(db, "v") == [(1, 2)]


@pytest.mark.parametrize("between", ["SELECT 1", swap("t", "a", "b"), "CREATE OR REPLACE TABLE t AS FROM t"])
def test_a_restore_mends_a_younger_view(db, between):
    early = version(db)
    for statement in "CREATE VIEW v AS SELECT a, b FROM t", between, "ALTER TABLE t DROP b":
        db.execute(statement)
    db.execute(f"RESTORE TABLE t TO VERSION {early}")
    assert rows(db, "v") == [(1, 2)]


def test_an_undone_restore_brings_back_what_went_with_a_column(db):
    def declared():
        keys = answer(db, "SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass")
        summaries = answer(db, "SELECT name FROM sys.derived WHERE table_name = current_schema() || '.t'")
        return options(db), keys, summaries, answer(db, "SELECT col_description('t'::regclass, 3)")

    early = version(db)
    db.execute(
        "ALTER TABLE t ADD c int DEFAULT 3; ALTER TABLE t SET (cluster_by = 'c, a'); ALTER TABLE t ADD UNIQUE (c)"
    )
    good = commit(db, "CREATE SUMMARY s AS SELECT c, count(*) FROM t GROUP BY c; COMMENT ON COLUMN t.c IS 'why'")
    before = declared()
    db.execute(f"RESTORE TABLE t TO VERSION {early}")
    assert declared() != before
    db.execute(f"RESTORE TABLE t TO VERSION {good}")
    assert declared() == before


def test_catalogs_list_a_past_whose_schema_has_expired(db):
    then, [(schema,)] = version(db), answer(db, "SELECT current_schema()")
    db.execute(f"COMMENT ON SCHEMA {schema} IS 'new'")
    await_expiry(db)
    db.execute(f"SET as_of = {then}")
    assert "t" in outcome(db, f"SELECT table_name FROM information_schema.tables WHERE table_schema = '{schema}'")
    assert "t" in outcome(db, f"SELECT table_name FROM duckdb_tables() WHERE schema_name = '{schema}'")
