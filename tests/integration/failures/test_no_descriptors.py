"""A node has no descriptor to spare for a while."""

import contextlib
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from tests.support.cluster import has_ended, wait_until
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}
LOG_BYTES = 16 << 20


@contextlib.contextmanager
def without_descriptors(pid):
    limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, limit[1]))
    try:
        yield
    finally:
        if not has_ended(pid):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)


def test_a_first_call_ends_no_node(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS FROM range(10)")
    cluster.stop_node("coordinator-0")  # `up` has had it make its first calls.
    cluster.start_node("coordinator-0")
    pid = cluster.node("coordinator-0").pid
    with cluster.connect() as db:
        db.execute("FROM t")
        with without_descriptors(pid), contextlib.suppress(psycopg.Error):
            db.execute("SELECT count(cache_bytes) FROM sys.workers")
    assert cluster.sql("SELECT 1") == [(1,)]
    assert cluster.node("coordinator-0").pid == pid


def test_a_load_blames_no_file_and_leaves_none(cluster):
    def load():
        try:
            db.execute("COPY w FROM 's3://lake/t.parquet'")
        except psycopg.Error as error:
            codes.add(error.sqlstate)

    def scratch_files():
        return [name for _, _, names in (node.dir / "data" / "scratch").walk() for name in names]

    node, db, codes = cluster.node("coordinator-0"), cluster.connect(), set()
    db.execute("CREATE TABLE t AS SELECT range AS n, md5(range::TEXT) AS s FROM range(300000)")
    db.execute("COPY t TO 's3://lake/t.parquet'")
    db.execute("CREATE TABLE w WITH (cluster_by = 's', auto_compact = false) AS FROM t LIMIT 0")
    for step in range(20):
        loading = threading.Thread(target=load)
        loading.start()
        time.sleep(step * 0.008)
        with without_descriptors(node.pid):
            loading.join(0.5)
        loading.join()
    assert "22P04" not in codes
    db.execute("COPY w FROM 's3://lake/t.parquet'")
    wait_until(lambda: not scratch_files(), "an empty scratch folder", 30)


def test_a_write_blames_the_node_and_not_the_store(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE blamed AS SELECT 1 AS n")
        with without_descriptors(cluster.node("coordinator-0").pid):
            assert sqlstate(db, "INSERT INTO blamed VALUES (2)") == "53000"
        assert db.execute("FROM blamed").fetchall() == [(1,)]


def test_a_read_of_the_store_waits_for_a_descriptor(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t WITH (file_rows = 20000) AS SELECT hash(range) % 10 AS n FROM range(200000)")
    expected = cluster.sql("SELECT sum(hash(range) % 10) FROM range(200000)")
    cluster.empty_caches()
    cluster.sql("CREATE TABLE other AS FROM range(100000)")
    cluster.sql("SELECT sum(range % 7) FROM other")  # Links the coordinator to the worker.
    cluster.kill("store")  # And with it the worker's kept connections.
    cluster.start_node("store")
    with ThreadPoolExecutor(1) as pool, without_descriptors(cluster.node("worker-main-0").pid):
        answer = pool.submit(cluster.sql, "SELECT sum(n) FROM t")
        time.sleep(1)
    assert answer.result() == expected


def test_a_supervisor_waits_to_replace_an_adopted_worker(make_cluster):
    cluster = make_cluster(workers=1, worker_memory=None)
    cluster.kill("host")
    cluster.up()
    host, first = cluster.node("host"), cluster.node("worker-main-0")
    cluster.sql("ALTER WAREHOUSE main SET SIZE = 2")
    wait_until(lambda: "started worker-main-1" in host.log(), "the second worker")
    with without_descriptors(host.pid):
        time.sleep(4)
    wait_until(lambda: has_ended(first.pid) or has_ended(host.pid), "the first worker to be replaced")
    assert not has_ended(host.pid)


def test_the_log_goes_on_if_its_next_file_could_not_be_opened(make_cluster):
    cluster = make_cluster(workers=1)
    log = cluster.node("host").dir / "node.log"
    cluster.down()
    with log.open("a") as file:
        file.write("\n" * (LOG_BYTES - 8000 - log.stat().st_size))
    cluster.up()
    cluster.kill("host")  # The next one complains while it cannot look at the lock of the worker that it adopts.
    cluster.up()
    with without_descriptors(cluster.node("host").pid):
        wait_until(log.with_name("node.1.log").exists, "the log to be full")
    time.sleep(1)
    cluster.resize(2)
    assert log.exists() and "started worker-main-1" in log.read_text()
