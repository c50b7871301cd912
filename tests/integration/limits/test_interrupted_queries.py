"""Queries whose workers, coordinator or caches go away under them."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tools.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")
ROWS = 100_000
CREATE = f"CREATE TABLE t WITH (cluster_by = 'n', file_rows = 100, auto_compact = false) AS FROM range({ROWS}) AS r(n)"
TOTALS = [(ROWS, sum(range(ROWS)))]
# True for every row, and slow enough to be interrupted.
COSTLY = "md5(repeat(n::VARCHAR, 8000)) <> ''"


def progress(cluster, sql, coordinator=0):
    rows = cluster.sql("SELECT files_counted FROM sys.queries WHERE sql = %s", [sql], coordinator=coordinator)
    return rows[0][0] if rows else 0


def test_a_scan_waits_while_there_is_no_worker(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=1)
    cluster.sql(CREATE)
    query = f"SELECT count(*), sum(n) FROM t WHERE {COSTLY}"
    cluster.stop_node("worker-main-0")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(cluster.sql, query)
        time.sleep(1)
        assert not answer.done()
        cluster.start_node("worker-main-0")
        wait_until(lambda: progress(cluster, query), "the scan to begin")
        cluster.stop_node("worker-main-0")
        time.sleep(1)
        assert not answer.done()
        cluster.start_node("worker-main-0")
        assert answer.result() == TOTALS


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_insert_select_writes_each_row_once(make_cluster, fault):
    cluster = make_cluster(workers=3, worker_threads=1)
    cluster.sql(CREATE)
    cluster.sql("CREATE TABLE target (n BIGINT)")
    statement = f"INSERT INTO target FROM t WHERE {COSTLY}"
    with ThreadPoolExecutor() as pool:
        written = pool.submit(cluster.sql, statement)
        wait_until(lambda: progress(cluster, statement), "the scan to begin")
        getattr(cluster, fault)("worker-main-1")
        reissued = "FROM sys.queries WHERE sql = %s AND files_reissued > 0"
        wait_until(lambda: cluster.sql(reissued, [statement]), "its files to be issued again")
        if fault == "pause":
            cluster.resume("worker-main-1")
        written.result()
    assert cluster.sql("SELECT count(*), sum(n) FROM target") == TOTALS


def test_a_stampede_on_cold_caches_fetches_each_file_about_once(make_cluster):
    cluster = make_cluster(workers=3, coordinators=2, store_latency_ms=10, store_error_rate=0.02)
    cluster.sql(CREATE)
    with ThreadPoolExecutor(20) as pool:
        answers = pool.map(lambda i: cluster.sql("SELECT count(*), sum(n) FROM t", coordinator=i % 2), range(20))
        assert list(answers) == [TOTALS] * 20
    assert cluster.status()["store"]["data_bytes_read"] < 3 * cluster.sql("SELECT sum(bytes) FROM sys.files")[0][0]


def test_a_coordinator_paused_past_its_lease_fails_or_answers_in_full(make_cluster):
    cluster = make_cluster(coordinators=2, retention="1s", gc_interval="200ms", lease_timeout="2s", cache_size="1MB")
    cluster.sql(CREATE)
    with cluster.connect() as db:
        db.execute("BEGIN")
        assert db.execute("SELECT sum(n) FROM t WHERE n < 3").fetchall() == [(3,)]
        cluster.pause("coordinator-0")
        cluster.sql("TRUNCATE t; INSERT INTO t VALUES (7)", coordinator=1)
        wait_until(lambda: cluster.status()["store"]["data_objects"] == 1, "the pinned files to be collected")
        cluster.resume("coordinator-0")
        try:
            outcome = db.execute("SELECT count(*), sum(n) FROM t").fetchall()
        except psycopg.Error as error:
            outcome = error.sqlstate
        assert outcome in (TOTALS, "72000", "58P01")
    cluster.sql("INSERT INTO t VALUES (8)")
    assert cluster.sql("SELECT count(*), sum(n) FROM t") == [(2, 15)]
