"""One client's statements leave the others theirs."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from psycopg.pq import DiagnosticField

from tests.support.metrics import metrics
from tools.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")
CLUSTER_OPTIONS = {"workers": 1, "worker_threads": 2, "store_latency_ms": 5}


def test_a_forgotten_join_condition_takes_no_thread_from_short_queries(cluster):
    cluster.sql("CREATE TABLE sales WITH (file_rows = 100000) AS SELECT i % 7 AS amount FROM range(2100000) r(i)")
    cluster.sql("CREATE TABLE products AS SELECT i AS price FROM range(500000) r(i)")
    runaway = "SELECT sum(hash(amount, price)) FROM sales, products"  # Minutes for each row group.
    with cluster.connect() as careless, cluster.connect() as db, ThreadPoolExecutor(1) as pool:
        running = pool.submit(careless.execute, runaway)
        wait_until(lambda: cluster.sql("FROM sys.queries WHERE sql = %s", [runaway]), "the runaway to start")
        try:
            db.execute("SET statement_timeout = '30s'")
            for _ in range(100):
                assert db.execute("SELECT sum(amount) FROM sales").fetchall() == [(6300000,)]
            assert not running.done()
        finally:
            careless.cancel()


def test_clients_that_stop_reading_fill_their_buffers_on_the_threads_for_long_scans(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=2, coordinator_memory="8GB")
    readers, row_groups = 5, 60
    cluster.sql(
        f"CREATE TABLE t WITH (file_rows = 50000, auto_compact = false) AS FROM range({row_groups * 50000}) r(id)"
    )
    worker = cluster.node("worker-main-0")
    before = metrics(worker)
    with contextlib.ExitStack() as stack:
        for _ in range(readers):
            stack.enter_context(contextlib.closing(cluster.connect())).pgconn.send_query(
                b"SELECT *, md5(id::TEXT) FROM t"
            )
        filled = "SELECT count(*) FROM sys.queries WHERE output_bytes > 30e6"
        wait_until(lambda: cluster.sql(filled) == [(readers,)], "full buffers")
        short = metrics(worker)["varve_short_units_total"] - before["varve_short_units_total"]
        assert cluster.sql("SELECT sum(id) FROM t") == [(sum(range(row_groups * 50000)),)]
    # A row group gives 2.5 MB, and each has sent a dozen or more. Until its first batch, it has two threads for 25 ms.
    assert short <= 8 * readers < metrics(worker)["varve_long_units_total"] - before["varve_long_units_total"]


@pytest.mark.parametrize("reuse", ["off", "on"])
def test_a_flood_of_distinct_queries_is_refused_without_a_thread_a_snapshot_or_a_plan(make_cluster, reuse):
    cluster = make_cluster(workers=1, worker_threads=2)
    cluster.sql("CREATE TABLE t WITH (file_rows = 250, auto_compact = false) AS FROM range(1000) r(id)")
    coordinator = psutil.Process(cluster.node("coordinator-0").pid)
    first, places, flood = 100, 64, 600

    def count(where):
        return cluster.sql(f"SELECT count(*) FROM sys.queries WHERE sql LIKE 'SELECT sum%' AND {where}")[0][0]

    def send(numbers):
        for number in numbers:
            dbs[number].pgconn.send_query(f"SELECT sum(id + {number}) FROM t".encode())
        wait_until(lambda: count("sqlstate = '53000'") == numbers.stop - places, "refusals")
        return count("version > 0"), coordinator.num_threads()

    with contextlib.ExitStack() as stack:
        options = f"-c result_reuse={reuse}"
        dbs = [stack.enter_context(contextlib.closing(cluster.connect(options=options))) for _ in range(first + flood)]
        cluster.pause("worker-main-0")  # So that the warehouse stays full.
        pinned, threads = send(range(first))
        pinned_after, threads_after = send(range(first, first + flood))
        cluster.resume("worker-main-0")
        results = [db.pgconn.get_result() for db in dbs]
    # Only those that come before the coordinator has noticed the flood.
    assert pinned_after - pinned < flood / 4
    assert threads_after - threads < flood / 4
    answers = {number: int(result.get_value(0, 0)) for number, result in enumerate(results) if result.ntuples}
    assert answers == {number: sum(range(1000)) + 1000 * number for number in answers}
    assert len(answers) == places


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
def test_queries_behind_a_busy_warehouse_wait_without_threads_and_keep_their_timeouts(make_cluster, protocol):
    cluster = make_cluster(workers=1, worker_threads=2)
    cluster.sql("CREATE TABLE t WITH (file_rows = 250, auto_compact = false) AS FROM range(1000) r(id)")
    coordinator = psutil.Process(cluster.node("coordinator-0").pid)
    query, flood = b"SELECT sum(id) FROM t", 700

    def send(db):
        match protocol:
            case "simple":
                db.pgconn.send_query(query)
            case "extended":
                db.pgconn.send_query_params(query, None)
            case "prepared":
                db.pgconn.send_query_prepared(b"tile", None)

    def outcome(db):
        result, _ = db.pgconn.get_result(), db.pgconn.get_result()
        return result.get_value(0, 0) if result.ntuples else result.error_field(DiagnosticField.SQLSTATE)

    with contextlib.ExitStack() as stack:
        dbs = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(flood)]
        for db in dbs:
            db.pgconn.prepare(b"tile", query)
            db.execute("SET result_reuse = off; SET statement_timeout = '1500ms'")
        total = str(dbs[0].execute(query).fetchone()[0]).encode()
        cluster.pause("worker-main-0")
        for db in dbs:
            send(db)
        # More have come than a warehouse has places, but none has waited for long enough to be refused.
        assert {outcome(db) for db in dbs} == {b"57014"}
        assert coordinator.num_threads() < flood / 2
        cluster.resume("worker-main-0")
        for db in dbs[-20:]:
            db.execute("RESET statement_timeout")
            send(db)
            assert outcome(db) == total == b"499500"


def test_a_burst_waits_without_threads_while_the_replicas_are_slow(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=2)
    cluster.sql("CREATE TABLE t WITH (file_rows = 250, auto_compact = false) AS FROM range(1000) r(id)")
    coordinator = psutil.Process(cluster.node("coordinator-0").pid)
    tile, flood = b"SELECT sum(id + %d) FROM t", 700
    with contextlib.ExitStack() as stack:
        options = "-c result_reuse=on -c statement_timeout=1s"
        dbs = [stack.enter_context(contextlib.closing(cluster.connect(options=options))) for _ in range(flood)]
        cluster.sql((tile % flood).decode())
        for replica in cluster.nodes("meta"):
            cluster.pause(replica.name)
            stack.callback(cluster.resume, replica.name)
        for number, db in enumerate(dbs):
            db.pgconn.send_query(tile % number)
        assert {db.pgconn.get_result().error_field(DiagnosticField.SQLSTATE) for db in dbs} == {b"57014"}
        assert coordinator.num_threads() < flood / 2


def test_nodes_stay_near_their_flags_beside_runaways_writes_and_faults(pytestconfig):
    command = [
        sys.executable,
        "-m",
        "bench",
        "hard-limit",
        "--seconds=20",
        "--rows=1200000",
        "--cores=2",
        "--seed=2",
    ]
    # Benchmarks take the last cores that they may use, and those of test_bench.py may be running.
    cores = sorted(os.sched_getaffinity(0))
    command[:0] = ["taskset", "--cpu-list", ",".join(map(str, cores[: max(4, len(cores) // 2)]))]
    result = subprocess.run(command, cwd=pytestconfig.rootpath, stdout=subprocess.PIPE, text=True)
    assert "'53200'" in result.stdout, result.stdout  # Memory did run short.
    assert "Killed for their memory: []" in result.stdout and "ended without one: []" in result.stdout, result.stdout
    assert result.returncode == 0, result.stdout


def test_writers_of_one_file_take_turns_and_rewrite_it_once_each(cluster):
    writers = 24
    cluster.sql("CREATE TABLE t WITH (auto_compact = false) AS SELECT i AS id, 0 AS v FROM range(100000) r(i)")
    before = cluster.status()["store"]["puts"]
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(lambda row: cluster.sql("UPDATE t SET v = v + 1 WHERE id IN (%s, 99)", [row]), range(writers)))
    assert cluster.sql("SELECT sum(v), max(v) FROM t") == [(2 * writers, writers)]
    # A file and a slot of the log each, and some to spare. Without turns it is about writers² / 2.
    assert cluster.status()["store"]["puts"] - before <= 4 * writers
