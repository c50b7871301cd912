"""A warehouse gives up its workers when idle, and gets them back for the next statement."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from tests.support.cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")
CLUSTER_OPTIONS = {"workers": 2, "coordinators": 2}
ROWS = 400_000
SUM = "SELECT sum(n) FROM numbers"
TOTAL = [(sum(range(ROWS)),)]


def prepare(cluster):
    cluster.sql(f"CREATE TABLE numbers WITH (file_rows = 50000, auto_compact = false) AS FROM range({ROWS}) AS r(n)")
    cluster.sql("ALTER WAREHOUSE main SET SUSPEND_AFTER = '1s'")


@pytest.fixture(scope="module", autouse=True)
def prepared(cluster):
    prepare(cluster)


def described(cluster, name):
    return cluster.sql("SELECT min_size, size, max_size, suspend_after FROM sys.warehouses WHERE name = %s", [name])[0]


def await_suspension(cluster, name="main"):
    wait_until(lambda: described(cluster, name)[1] == 0, "the suspension")
    cluster.wait_for_workers(0, name)


def steps(cluster):
    listed = "SELECT operation FROM sys.history WHERE operation LIKE 'RESIZE WAREHOUSE main %' ORDER BY version"
    return [operation.removeprefix("RESIZE WAREHOUSE main ") for (operation,) in cluster.sql(listed)]


def test_a_crowd_resumes_it_at_its_old_size_and_none_is_refused_however_slowly_the_workers_come(cluster):
    await_suspension(cluster)
    before = len(steps(cluster))
    cluster.pause("host")
    with ThreadPoolExecutor(120) as pool:
        answers = pool.map(lambda client: cluster.sql(SUM, coordinator=client % 2), range(120))
        time.sleep(6)
        cluster.resume("host")
        assert list(answers) == [TOTAL] * 120
    assert steps(cluster)[before] == "FROM 0 TO 2"


def test_it_stays_suspended_through_a_restart_and_statements_that_read_no_table(make_cluster):
    cluster = make_cluster(workers=2)
    prepare(cluster)
    await_suspension(cluster)
    before = steps(cluster)
    cluster.down()
    cluster.up()
    assert cluster.sql("SELECT row_count FROM sys.tables") == [(ROWS,)]
    time.sleep(1)
    assert (steps(cluster), described(cluster, "main")) == (before, (2, 0, 2, "1s"))
    assert cluster.sql(SUM) == TOTAL


def test_writes_resume_it(cluster):
    for statement in (
        "CREATE TABLE copied WITH (file_rows = 50000) AS FROM numbers",
        "UPDATE copied SET n = 0 WHERE n % 2 = 1",
        "CREATE SUMMARY totals AS SELECT sum(n) FROM copied GROUP BY n % 10",
        "OPTIMIZE copied",
    ):
        await_suspension(cluster)
        cluster.sql(statement)
    assert cluster.sql("SELECT sum(n) FROM copied") == [(sum(range(0, ROWS, 2)),)]


def test_queries_that_meet_a_suspension_at_any_moment_are_answered(cluster):
    before = len(steps(cluster))
    for tenths in range(10, 20):
        assert cluster.sql(SUM, coordinator=tenths % 2) == TOTAL
        time.sleep(tenths / 10)
    assert len(steps(cluster)) > before


def test_an_open_cursor_at_any_coordinator_keeps_it_awake(cluster):
    with cluster.connect(1, autocommit=False) as db, db.cursor("slow") as cursor:
        first = cursor.execute("SELECT n, repeat('x', 1000) || n FROM numbers").fetchone()[0]
        before = steps(cluster)
        time.sleep(3)
        assert steps(cluster) == before
        assert [(first + sum(n for n, _ in cursor),)] == TOTAL


def test_any_change_resumes_it_and_keeps_what_it_does_not_name(cluster):
    cluster.sql("CREATE WAREHOUSE ranged MIN_SIZE = 2, MAX_SIZE = 4, SUSPEND_AFTER = 1")
    await_suspension(cluster, "ranged")
    assert described(cluster, "ranged") == (2, 0, 4, "1s")
    cluster.sql("ALTER WAREHOUSE ranged SET SUSPEND_AFTER = '10min'")
    assert described(cluster, "ranged") == (2, 2, 4, "10min")
    cluster.sql("ALTER WAREHOUSE ranged SET SIZE = 1")
    assert described(cluster, "ranged") == (1, 1, 1, "10min")
    for wrong in ("SUSPEND_AFTER = 'soon'", "SUSPEND_AFTER = '-1s'", "SUSPEND_AFTER = '1e30d'", "SIZE = 0"):
        with pytest.raises(errors.InvalidParameterValue):
            cluster.sql(f"ALTER WAREHOUSE ranged SET {wrong}")
    cluster.sql("ALTER WAREHOUSE ranged SET SUSPEND_AFTER = 0")
    assert described(cluster, "ranged") == (1, 1, 1, "0")
    cluster.sql("DROP WAREHOUSE ranged")


def test_lost_workers_are_awaited_for_only_a_minute(make_cluster):
    cluster = make_cluster(workers=1)
    with cluster.connect() as db:
        db.execute("CREATE TABLE t AS FROM range(100000); ALTER WAREHOUSE main SET SUSPEND_AFTER = '1h'")
        cluster.stop_node("worker-main-0")
        time.sleep(2)  # Admission hears of the loss only with its next report.
        db.execute("SET statement_timeout = '75s'")
        with pytest.raises(errors.CannotConnectNow):
            db.execute("SELECT sum(range % 7) FROM t")
