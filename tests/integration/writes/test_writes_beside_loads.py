"""Single statements commit although loads never pause, and are the result of one run."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from tests.support.sessions import answer, commit
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 3, "coordinators": 2, "store_latency_ms": 5}


@pytest.fixture
def db(cluster):
    """Another coordinator appends to t all the time, and none of that may fail or be lost."""
    over = threading.Event()

    def load():
        with cluster.connect(1) as loader:
            loads = 0
            while not over.is_set():
                loads += 1
                loader.execute(f"INSERT INTO t VALUES ({-loads}, NULL)")
            return loads

    with cluster.connect(options="-c result_reuse=off") as connection, ThreadPoolExecutor() as pool:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT id, id % 1000 AS v FROM range(1, 2001) r(id)")
        loads = pool.submit(load)
        try:
            yield connection
        finally:
            over.set()
        assert answer(connection, f"SELECT count(*) = {loads.result()} FROM t WHERE id < 0") == [(True,)]


def test_a_delete_that_reads_its_table_commits(db):
    slow = "(SELECT count(DISTINCT md5(range::TEXT)) FROM range(300000)) > 0"
    assert (
        db.execute(f"DELETE FROM t WHERE id > 0 AND id NOT IN (SELECT min(id) FROM t GROUP BY v) AND {slow}").rowcount
        == 1000
    )


def test_an_insert_that_reads_its_table_commits(db):
    slow = "(SELECT max(md5(range::TEXT)) FROM range(600000)) s(m)"
    made = commit(db, f"INSERT INTO t SELECT 5000, count(*) FROM t, {slow} WHERE m > v::TEXT OR v IS NULL")
    counted = f"SELECT count(*) - max(v) FILTER (id = 5000) FROM t AT (VERSION => {made})"
    assert answer(db, counted) == [(1,)]


@pytest.mark.parametrize(
    "source",
    [
        "SELECT arg_max(x, tie) FROM o",
        "SELECT any_value(x) FROM o",
        "SELECT sum(files_total + elapsed_ms) FROM sys.queries",
    ],
)
def test_a_source_that_may_vary_gives_one_value_to_a_commit(db, source):
    db.execute(
        "CREATE TABLE IF NOT EXISTS o WITH (file_rows = 20000, auto_compact = false)"
        " AS SELECT x, 1 AS tie FROM range(400000) r(x)"
    )
    for _ in range(3):
        made = commit(db, f"UPDATE t SET v = s.x FROM ({source}) s(x)")
        assert answer(db, f"SELECT count(DISTINCT v), count(*) - count(v) FROM t AT (VERSION => {made})") == [(1, 0)]


def test_a_slow_update_is_not_overtaken_twenty_times(cluster):
    """Each rival replaces its only file, so catching up is all the work again. That must take over half a second."""
    cluster.sql("CREATE TABLE one WITH (auto_compact = false) AS SELECT id, 0 AS v, 0 AS w FROM range(2000) r(id)")
    slow = "UPDATE one SET v = v + 1 WHERE md5(repeat((id + w)::TEXT, 100000)) <> ''"
    cluster.sql(slow)
    with cluster.connect(1, options="-c masks=never") as rival, ThreadPoolExecutor() as pool:
        update, rivals = pool.submit(cluster.sql, slow), 0
        while not update.done():
            rivals += rival.execute("UPDATE one SET w = w + 1 WHERE id = 0").rowcount
        update.result()
        assert answer(rival, "SELECT min(v), max(v), sum(w) FROM one") == [(2, 2, rivals)]
        scans = "SELECT files_total FROM sys.queries WHERE sql LIKE 'UPDATE one SET v%' ORDER BY started_at"
        (alone,), (overtaken,) = answer(rival, scans)
        assert 2 <= overtaken / alone < 20


def test_loads_do_not_wait_out_the_hold_of_a_lost_coordinator(make_cluster):
    """The hold itself would last for 10 s and four tries."""
    cluster = make_cluster(workers=1, coordinators=2)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS id")
    pid = cluster.node("coordinator-0").pid  # Asking for it later might take as long as the last try.
    slow = "(SELECT max(md5(range::TEXT)) FROM range(30000000)) s(m)"
    with cluster.connect(1) as loader, ThreadPoolExecutor() as pool:
        holder = pool.submit(cluster.sql, f"INSERT INTO t SELECT count(*) FROM t, {slow} WHERE m > id::TEXT")
        (held,) = wait_until(
            lambda: wait([pool.submit(loader.execute, "INSERT INTO t VALUES (2)")], 1).not_done, "a load to wait", 300
        )
        os.kill(pid, signal.SIGKILL)
        assert isinstance(holder.exception(), psycopg.OperationalError)
        assert held.result(8).rowcount == 1
