"""Workers on default sizes share their host, however many there come to be."""

import contextlib
import http.client
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import wait_until
from tests.support.metrics import metrics
from tools.local_cluster import has_ended

CLUSTER_OPTIONS = {"workers": 1, "worker_memory": None, "cache_size": None}
LEAST_BYTES = 256 << 20


def test_the_first_worker_gives_up_its_size_when_the_warehouse_grows(cluster):
    def limits():
        return [metrics(node)["varve_memory_limit_bytes"] for node in cluster.nodes("worker")]

    [alone] = limits()
    first = cluster.node("worker-main-0").pid
    cluster.sql("CREATE TABLE t WITH (file_rows = 1000) AS SELECT range AS n FROM range(10000)")
    cluster.resize(4)

    def is_replaced():
        assert cluster.sql("SELECT count(*) FROM t WHERE n + random() >= 0") == [(10000,)]
        return cluster.node("worker-main-0").pid not in (None, first)

    wait_until(is_replaced, "the first worker to start again")
    cluster.wait_for_workers(4)
    assert sum(limits()) <= max(alone, 4 * LEAST_BYTES)


def test_it_gets_its_size_back_even_from_another_supervisor(make_cluster):
    def limit():
        with contextlib.suppress(OSError, KeyError, AttributeError, http.client.HTTPException):  # It is starting again.
            return metrics(cluster.node("worker-main-0"))["varve_memory_limit_bytes"]

    cluster = make_cluster(**CLUSTER_OPTIONS)
    alone = limit()
    cluster.kill("host")
    cluster.up()
    cluster.resize(2)
    wait_until(lambda: (limit() or alone) < alone, "the first worker to shrink")
    cluster.resize(1)
    wait_until(lambda: limit() == alone, "it to grow again")


def test_a_last_worker_does_not_wait_for_long_work_that_nobody_can_take(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    cluster.sql("CREATE TABLE t AS SELECT range % 2000000 AS g, md5(range::TEXT) AS s FROM range(4000000)")
    worker, done = cluster.node("worker-main-0"), threading.Event()

    def report():
        with cluster.connect(options="-c result_reuse=off") as db:
            while not done.is_set():
                groups = db.execute("SELECT count(*), max(m) FROM (SELECT g, max(s) m FROM t GROUP BY 1)").fetchone()[0]
                assert groups == 2000000

    with ThreadPoolExecutor(1) as pool:
        reports = pool.submit(report)
        try:
            cluster.sql("CREATE WAREHOUSE etl SIZE = 1")
            wait_until(lambda: "handed over" in worker.log(), "the worker to drain")
            wait_until(lambda: has_ended(worker.pid), "it to end", timeout_s=25)  # With heirs it would wait for 30 s.
        finally:
            done.set()
        reports.result()


def test_a_worker_that_began_as_one_of_several_grows_when_it_is_alone(make_cluster):
    def limit():
        with contextlib.suppress(OSError, KeyError, AttributeError, http.client.HTTPException):  # It is starting again.
            return metrics(cluster.node("worker-main-0"))["varve_memory_limit_bytes"]

    cluster = make_cluster(**CLUSTER_OPTIONS | {"workers": 2})
    shared = wait_until(limit, "its size")
    cluster.resize(1)
    wait_until(lambda: (limit() or shared) > shared, "it to grow")
