"""One client's statements leave the others theirs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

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


def test_writers_of_one_file_take_turns_and_rewrite_it_once_each(cluster):
    writers = 24
    cluster.sql("CREATE TABLE t WITH (auto_compact = false) AS SELECT i AS id, 0 AS v FROM range(100000) r(i)")
    before = cluster.status()["store"]["puts"]
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(lambda row: cluster.sql("UPDATE t SET v = v + 1 WHERE id IN (%s, 99)", [row]), range(writers)))
    assert cluster.sql("SELECT sum(v), max(v) FROM t") == [(2 * writers, writers)]
    # A file and a slot of the log each, and some to spare. Without turns it is about writers² / 2.
    assert cluster.status()["store"]["puts"] - before <= 4 * writers
