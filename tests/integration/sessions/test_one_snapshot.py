"""A transaction reads one version and its own changes, a named version is committed state, and all reads count."""

import pytest
from psycopg import pq

from tests.support.bucket import is_stored
from tests.support.sessions import answer, commit, rows, sqlstate
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "worker_threads": 1, "gc_interval": "1s"}


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t WITH (auto_compact = false, retention = '1d') AS SELECT 1 AS n")
        yield connection


def begin(db):
    """Gives the transaction's version."""
    db.execute("BEGIN")
    return int(answer(db, "SHOW varve.version")[0][0])


def send(db, *statements):
    """Runs them in a pipeline, without its Sync. Gives the last result."""
    if not db.pgconn.pipeline_status:
        db.pgconn.enter_pipeline_mode()
    for statement in statements:
        db.pgconn.send_query_params(statement.encode(), None)
        db.pgconn.send_flush_request()
        db.pgconn.flush()
        result = db.pgconn.get_result()
        assert result.status != pq.ExecStatus.FATAL_ERROR, result.error_message
        assert db.pgconn.get_result() is None
    return result


def sync(db):
    """Gives the SQLSTATE of the commit, if it fails."""
    db.pgconn.pipeline_sync()
    code = None
    while (result := db.pgconn.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
        code = code or (result and result.error_field(pq.DiagnosticField.SQLSTATE))
    db.pgconn.exit_pipeline_mode()
    return code and code.decode()


def test_a_repair_reads_the_version_that_its_transaction_began_at(db):
    db.execute("INSERT INTO t VALUES (2)")
    own = begin(db)
    db.execute(f"DELETE FROM t; INSERT INTO t FROM t AT (VERSION => {own}) WHERE n <> 1; COMMIT")
    assert rows(db, "t") == [(2,)]


def test_no_way_to_name_a_version_shows_uncommitted_changes(db):
    own = begin(db)
    ((time,),) = answer(db, f"SELECT max(committed_at) FROM sys.history WHERE version = {own}")
    db.execute("INSERT INTO t VALUES (2); ALTER TABLE t ADD m INT; CREATE TABLE fresh (n INT)")
    for _ in range(2):
        assert rows(db, "t") == [(1, None), (2, None)]
        assert rows(db, f"t AT (VERSION => {own})") == rows(db, f"t AT (TIMESTAMP => '{time}')") == [(1,)]
    listed = "SELECT count(*) FROM sys.tables WHERE table_name = 'fresh'"
    assert answer(db, listed) == [(1,)]
    db.execute(f"SET LOCAL as_of = {own}")
    assert (rows(db, "t"), answer(db, listed)) == ([(1,)], [(0,)])
    db.execute("RESET as_of; SAVEPOINT s")
    assert sqlstate(db, f"FROM fresh AT (VERSION => {own})") == "42P01"
    db.execute("ROLLBACK TO s")
    assert sqlstate(db, f"FROM t AT (VERSION => {2**64 - 2})") == "22023"


def test_a_pivot_finds_its_columns_in_the_new_table_that_it_names(db):
    db.execute("BEGIN; CREATE TABLE staged AS FROM (VALUES (1, 'x', 10), (1, 'y', 20)) v(store, item, qty)")
    db.execute("CREATE TABLE report (store INT, x INT, y INT)")
    db.execute("INSERT INTO report BY NAME PIVOT staged ON item USING sum(qty)")
    assert rows(db, "report") == [(1, 10, 20)]
    db.execute("ROLLBACK")


def test_a_pivot_finds_its_columns_in_the_version_that_it_names(db):
    old = commit(db, "CREATE OR REPLACE TABLE t AS SELECT 'x' AS item, 5 AS x, NULL::INT AS y")
    db.execute("UPDATE t SET item = 'y'")
    db.execute(f"INSERT INTO t BY NAME PIVOT (SELECT item, x AS n FROM t AT (VERSION => {old})) ON item USING sum(n)")
    assert answer(db, "SELECT x, y FROM t WHERE item IS NULL") == [(5, None)]


def test_the_queries_before_a_sync_read_one_version(cluster, db):
    count = "SELECT count(*) FROM t"
    assert send(db, count).get_value(0, 0) == b"1"
    cluster.sql("INSERT INTO t VALUES (2)")
    assert send(db, count).get_value(0, 0) == b"1"
    send(db, "INSERT INTO t VALUES (3)")
    assert sync(db) == "40001"
    assert rows(db, "t") == [(1,), (2,)]


def test_optimize_may_follow_a_query_in_one_message(db):
    assert db.execute("FROM t; OPTIMIZE t").fetchall() == [(1,)]


@pytest.mark.parametrize("setting", ["SET warehouse = main", "SET as_of = 0; RESET as_of"])
def test_a_setting_does_not_take_the_snapshot(cluster, db, setting):
    db.execute(f"BEGIN; {setting}")
    cluster.sql("INSERT INTO t VALUES (2)")
    assert rows(db, "t") == [(1,), (2,)]


def test_a_single_statement_catches_up_at_a_late_sync(cluster, db):
    send(db, "UPDATE t SET n = n + 10")
    cluster.sql("UPDATE t SET n = n + 100")
    assert sync(db) is None
    assert rows(db, "t") == [(111,)]


@pytest.mark.parametrize(
    ("mine", "theirs"),
    [
        ("DROP SCHEMA raced CASCADE", "CREATE TABLE raced.u (n INTEGER)"),
        ("DROP SCHEMA raced CASCADE", "DROP TABLE raced.t"),
        ("DROP SCHEMA IF EXISTS raced CASCADE", "DROP SCHEMA raced CASCADE"),
        ("DROP TABLE IF EXISTS raced.t", "DROP SCHEMA raced CASCADE"),
        ("CREATE TABLE IF NOT EXISTS raced.u (n INTEGER)", "CREATE TABLE raced.u (n INTEGER)"),
    ],
)
def test_a_lost_race_for_a_name_is_a_conflict(cluster, db, mine, theirs):
    anew = "DROP SCHEMA IF EXISTS raced CASCADE; CREATE SCHEMA raced; CREATE TABLE raced.t (n INTEGER)"
    db.execute(anew)
    db.execute(f"BEGIN; {mine}")
    cluster.sql(theirs)
    assert sqlstate(db, "COMMIT") == "40001"
    db.execute(anew)
    send(db, mine)
    cluster.sql(theirs)
    assert sync(db) is None


def test_a_lost_race_for_a_schema_is_a_conflict_beside_a_temporary_table(cluster, db):
    db.execute("CREATE SCHEMA lost; CREATE TABLE lost.t (n INTEGER)")
    db.execute("BEGIN; CREATE TEMP TABLE staged (n INTEGER); DROP TABLE IF EXISTS lost.t")
    cluster.sql("DROP SCHEMA lost CASCADE")
    assert sqlstate(db, "COMMIT") == "40001"


def test_a_count_that_was_not_asked_for_before_the_sync_is_that_of_the_commit(cluster, db):
    statement = "UPDATE t SET n = n + 10 WHERE n < 5"
    db.pgconn.enter_pipeline_mode()
    db.pgconn.send_query_params(statement.encode(), None)
    db.pgconn.flush()
    done = f"FROM sys.queries WHERE sql = '{statement}' AND state = 'finished'"
    wait_until(lambda: cluster.sql(done), "the first run")
    cluster.sql("INSERT INTO t VALUES (2)")
    db.pgconn.pipeline_sync()
    assert db.pgconn.get_result().command_status == b"UPDATE 2"
    assert db.pgconn.get_result() is None
    assert db.pgconn.get_result().status == pq.ExecStatus.PIPELINE_SYNC
    db.pgconn.exit_pipeline_mode()
    assert cluster.sql("FROM t ORDER BY n") == [(11,), (12,)]


def test_it_does_not_commit_another_count_than_it_has_reported(cluster, db):
    send(db, "UPDATE t SET n = n + 10")
    cluster.sql("INSERT INTO t VALUES (2)")
    assert sync(db) == "40001"
    assert rows(db, "t") == [(1,), (2,)]


@pytest.mark.parametrize(
    ("failing", "conflicts"),
    [
        ("MERGE INTO t USING (SELECT 1 AS n) USING (n) WHEN MATCHED THEN ERROR", True),
        ("SELECT error('there is ' || n) FROM t", True),
        ("INSERT INTO t SELECT error('there is ' || n) FROM t", True),
        ("SELECT no_such_column FROM t", False),
    ],
)
def test_what_a_failed_statement_read_counts(cluster, db, failing, conflicts):
    db.execute("BEGIN; SAVEPOINT s")
    sqlstate(db, failing)
    db.execute("ROLLBACK TO s; INSERT INTO t VALUES (2)")
    cluster.sql("DELETE FROM t")
    if conflicts:
        assert sqlstate(db, "COMMIT") == "40001"
    else:
        db.execute("COMMIT")
    assert rows(db, "t") == ([] if conflicts else [(2,)])


def test_reads_of_other_tables_do_not_use_up_a_tables_64(cluster, db):
    db.execute("CREATE OR REPLACE TABLE other AS SELECT 1 AS n")
    db.execute("BEGIN")
    for n in range(70):
        db.execute(f"FROM other WHERE n = {n}")
    db.execute("FROM t WHERE n = 1; INSERT INTO t VALUES (2)")
    cluster.sql("INSERT INTO t VALUES (9)")
    db.execute("COMMIT")
    assert rows(db, "t") == [(1,), (2,), (9,)]


def test_an_old_day_does_not_conflict_with_a_load_past_retention(cluster, db):
    before = commit(db, "ALTER TABLE t SET (retention = 0)")
    db.execute("BEGIN; DELETE FROM t WHERE n = 1")
    cluster.sql("INSERT INTO t VALUES (2)")
    await_collection(cluster)
    assert cluster.sql(f"SELECT readable FROM sys.history WHERE version = {before}") == [(False,)]
    db.execute("COMMIT")
    assert rows(db, "t") == [(2,)]


@pytest.mark.parametrize("rival", ["INSERT INTO t VALUES (1), (5)", "DELETE FROM t WHERE n = 1"])
@pytest.mark.parametrize("own", ["DELETE FROM t WHERE n = 1", "FROM t WHERE n = 1; INSERT INTO t VALUES (7)"])
def test_a_true_conflict_is_still_seen_past_retention(cluster, db, own, rival):
    db.execute("ALTER TABLE t SET (retention = 0); INSERT INTO t VALUES (3)")
    db.execute(f"BEGIN; {own}")
    for statement in (rival, "INSERT INTO t VALUES (4)", "OPTIMIZE t"):
        cluster.sql(statement)
    await_collection(cluster)
    assert sqlstate(db, "COMMIT") == "40001"


def test_a_held_cursor_outlives_the_files_of_its_transaction(cluster, db):
    count = 3_000_000
    db.execute(f"BEGIN; CREATE TABLE report WITH (file_rows = 50000) AS FROM range({count}) r(k)")
    db.execute("DECLARE held CURSOR WITH HOLD FOR SELECT k, md5(k::TEXT) FROM report; DROP TABLE report; COMMIT")
    await_collection(cluster)
    assert db.execute(f"MOVE {count - 1} FROM held").statusmessage == f"MOVE {count - 1}"
    assert len(answer(db, "FETCH ALL FROM held")) == 1


def await_collection(cluster):
    """Until a file that was given up after the call is gone from the store."""
    cluster.sql("CREATE OR REPLACE TABLE probe WITH (retention = 0) AS SELECT 1")
    ((key,),) = cluster.sql("SELECT object_key FROM sys.files WHERE table_name = 'probe'")
    assert is_stored(cluster, key)
    cluster.sql("TRUNCATE probe")
    wait_until(lambda: not is_stored(cluster, key), "collection")


@pytest.mark.parametrize("write", ["DELETE FROM t WHERE n = 2", "BEGIN; UPDATE t SET n = 0 WHERE n = 2; COMMIT"])
def test_a_write_after_a_query_and_an_optimize_in_one_message_keeps_the_merge(cluster, db, write):
    for n in range(2, 6):
        db.execute(f"INSERT INTO t VALUES ({n})")
    db.execute(f"SELECT count(*) FROM t; OPTIMIZE t; {write}")
    assert cluster.sql("SELECT count(*) FROM sys.files WHERE table_name = 't'") == [(1,)]
    assert rows(db, "t WHERE n > 0") == [(1,), (3,), (4,), (5,)]


def test_an_optimize_leaves_its_message_one_version(cluster, db):
    db.execute("INSERT INTO t VALUES (2)")
    assert send(db, "FROM t").ntuples == 2
    cluster.sql("INSERT INTO t VALUES (3)")
    assert send(db, "OPTIMIZE t", "FROM t").ntuples == 2
    sync(db)
    assert cluster.sql("SELECT count(*) FROM sys.files WHERE table_name = 't'") == [(1,)]
