"""TPC-H and TPC-DS queries give plain DuckDB's answers while a worker is killed or paused.

By default a sample of them runs, on small data. All of them, on more data and workers:
    VARVE_TPC_SUITES="tpch-10 tpcds-1" VARVE_TPC_EVERY=1 VARVE_TPC_WORKERS=8 pytest -s <this file>
"""

import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from tests.support import tpc
from tests.support.cluster import wait_until

SUITES = os.environ.get("VARVE_TPC_SUITES", "tpch tpcds").split()
EVERY = int(os.environ.get("VARVE_TPC_EVERY", "9"))
WORKERS = int(os.environ.get("VARVE_TPC_WORKERS", "3"))


def run_with_fault(cluster, db, query, fault, rng):
    """The fault comes at a random moment of the time that the query takes without one."""
    db.execute(query)  # Fills the caches, which the last fault may have emptied.
    start = time.monotonic()
    db.execute(query)
    delay = rng.uniform(0.2, 0.8) * (time.monotonic() - start)
    pid = rng.choice(cluster.nodes("worker")).pid
    timer = threading.Timer(delay, os.kill, [pid, fault])
    timer.start()
    try:
        return db.execute(query).fetchall()
    finally:
        timer.join()
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
        else:
            wait_until(lambda: all(node.pid not in (pid, None) for node in cluster.nodes("worker")), "a replacement")
        cluster.wait_for_workers(WORKERS)


def run_with_lost_rows(cluster, db, query):
    """The other workers hold the query up until the first has shuffled rows to lose."""
    victim, *others = cluster.nodes("worker")
    progress = f"FROM sys.queries WHERE pid = {db.info.backend_pid} AND state = 'running' AND shuffled_bytes > 0"
    with ThreadPoolExecutor(1) as pool, cluster.connect() as watcher:
        for node in others:
            cluster.pause(node.name)
        try:
            running = pool.submit(db.execute, query)
            wait_until(lambda: running.done() or watcher.execute(progress).fetchall(), "a shuffle")
            os.kill(victim.pid, signal.SIGKILL)
        finally:
            for node in others:
                os.kill(node.pid, signal.SIGCONT)
        rows = running.result().fetchall()
    wait_until(lambda: all(node.pid not in (victim.pid, None) for node in cluster.nodes("worker")), "a replacement")
    cluster.wait_for_workers(WORKERS)
    return rows


@pytest.mark.parametrize("suite", SUITES)
def test_answers_survive_faults(make_cluster, suite):
    cluster = make_cluster(workers=WORKERS, cache_size="128MB", dialect="duckdb")
    tpc.load(cluster, suite, file_rows=500_000 if suite.startswith("tpch") else 40_000)
    plain = duckdb.connect()
    for table, file in tpc.tables(suite).items():
        plain.read_parquet(str(file)).create_view(table)
    rng = random.Random(1)
    numbers = range(3 % EVERY or 1, len(list((tpc.DATA / suite).glob("*.sql"))) + 1, EVERY)
    for number in numbers:
        query = tpc.query(suite, number)
        expected = tpc.runs_of_ties(plain, query)
        for fault, forced in zip((signal.SIGKILL, signal.SIGSTOP), rng.sample([True, False], 2), strict=True):
            options = "-c result_reuse=off" + (" -c force_exchange=shuffle" if forced else "")
            with cluster.connect(options=options) as db:
                tpc.assert_same_runs(run_with_fault(cluster, db, query, fault, rng), expected)
        if number in numbers[:3]:
            with cluster.connect(options="-c result_reuse=off -c force_exchange=shuffle") as db:
                tpc.assert_same_runs(run_with_lost_rows(cluster, db, query), expected)
    redone = cluster.sql("SELECT count(*) FROM sys.queries WHERE units_redone > 0")[0][0]
    print(f"{suite}: {redone} of the queries that sys.queries still lists made shuffled rows again")
    assert redone > 0
