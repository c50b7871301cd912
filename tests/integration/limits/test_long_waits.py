"""What a statement or transaction is told after it has waited for longer than its pins or its lease used to last."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from tests.support.bucket import is_stored
from tests.support.sessions import sqlstate
from tools.local_cluster import wait_until


def test_a_query_that_waits_for_an_equal_one_keeps_its_version(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=1, gc_interval="1s")
    cluster.sql("CREATE TABLE t WITH (retention = 0, auto_compact = false) AS FROM range(30000000) r(k)")
    endless = "SELECT max(md5(repeat(k::TEXT, 3000))) FROM t"

    def ask(timeout):
        with cluster.connect(options=f"-c statement_timeout={timeout}") as db:
            return sqlstate(db, endless)

    def await_pins(count):
        pinning = "SELECT count(DISTINCT query_id) FROM sys.pins JOIN sys.queries USING (query_id) WHERE sql = %s"
        wait_until(lambda: cluster.sql(pinning, [endless]) == [(count,)], "the query to begin")

    with ThreadPoolExecutor() as pool:
        first = pool.submit(ask, "68s")
        await_pins(1)
        second = pool.submit(ask, "72s")
        await_pins(2)
        cluster.sql("INSERT INTO t VALUES (0)")
        assert (first.result(), second.result()) == ("57014", "57014")


def test_a_transaction_whose_files_were_swept_is_told_to_run_again(make_cluster):
    cluster = make_cluster(workers=1, gc_interval="1s", lease_timeout="2s")
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (id BIGINT)")
        db.execute("BEGIN; INSERT INTO t FROM range(1000)")
        ((key,),) = db.execute("SELECT object_key FROM sys.files").fetchall()
        assert is_stored(cluster, key)
        cluster.pause("coordinator-0")
        try:
            wait_until(lambda: not is_stored(cluster, key), "the sweep")
        finally:
            cluster.resume("coordinator-0")
        worker = cluster.node("worker-main-0")
        cluster.stop_node(worker.name)
        shutil.rmtree(worker.dir)
        cluster.start_node(worker.name)
        assert sqlstate(db, "SELECT count(*) FROM t WHERE id % 2 = 0") == "40001"
        db.execute("ROLLBACK")
