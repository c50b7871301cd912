"""What a node kept of deleted data goes, also if the node was away at the deletion."""

import contextlib
import hashlib
import time

import pytest

from tests.integration.derived.test_choices import pooled
from tests.integration.derived.test_sample_pool import BY_SHOP, TABLE
from tests.support.cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "retention": "1s", "gc_interval": "1s"}
ERASED = [hashlib.sha256(str(i).encode()).digest() for i in range(0, 20000, 100)]


def count_erased_in(folder):
    content = b""
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError):
            content += path.read_bytes()
    return sum(value in content for value in ERASED)


@pytest.mark.parametrize("restarts", [True, False])
def test_erased_rows_leave_the_cache_of_a_worker_that_missed_their_collection(cluster, restarts):
    worker, store = cluster.node("worker-main-0"), cluster.node("store")
    with cluster.connect(options="-c dialect=duckdb -c result_reuse=off") as db:
        db.execute("DROP TABLE IF EXISTS people")
        db.execute("CREATE TABLE people AS SELECT i AS id, unhex(sha256(i::VARCHAR)) AS secret FROM range(20000) r(i)")
        wait_until(
            lambda: db.execute("SELECT max(hex(secret)) FROM people") and count_erased_in(worker.dir) > 100, "a copy"
        )
        db.execute("ALTER TABLE people SET (retention = '1h')")
        db.execute("DELETE FROM people WHERE id % 100 = 0")
        db.execute("OPTIMIZE people")
        cluster.pause(worker.name)
        if not restarts:
            wait_until(lambda: not db.execute("FROM sys.workers WHERE name = %s", [worker.name]).rowcount, "its loss")
        db.execute("ALTER TABLE people SET (retention = 0)")
    wait_until(lambda: count_erased_in(store.dir) < 10, "the collection")
    time.sleep(2 if restarts else 8)  # The news goes out within a second, and waits five for an answer.
    (cluster.kill if restarts else cluster.resume)(worker.name)
    wait_until(lambda: count_erased_in(worker.dir) == 0, "the cache to drop them")
    assert cluster.sql("SELECT count(secret) FROM people WHERE id % 2 = 0") == [(9800,)]


def test_a_dropped_tables_samples_go_after_a_restart(cluster):
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(TABLE)
        wait_until(lambda: db.execute(BY_SHOP) and pooled(cluster), "samples")
    cluster.stop_node("coordinator-0")
    cluster.up().sql("DROP TABLE t")
    wait_until(lambda: not pooled(cluster), "them to go")
