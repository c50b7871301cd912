"""The system refuses a node further threads. It goes on with those that it has, and every statement ends."""

import contextlib
import re
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from tests.support.bucket import Bucket

CLUSTER_OPTIONS = {
    "copy_from": "s3://lake",
    "copy_to": "s3://lake",
    "store_latency_ms": 100,
    "coordinator_memory": "1GB",
}
IDLE_LIMIT_S = 10


def status(pid, name):
    return int(re.search(rf"{name}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@contextlib.contextmanager
def no_room_for_stacks(pid):
    """A limit on processes would not hold for root."""
    before = resource.prlimit(pid, resource.RLIMIT_DATA)
    resource.prlimit(pid, resource.RLIMIT_DATA, ((status(pid, "VmData") << 10) + (4 << 20), before[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_DATA, before)


def test_clients_get_answers_or_refusals_when_no_thread_starts(cluster):
    def client(number):
        outcomes = set()
        with cluster.connect(connect_timeout=60) as db:
            for statement in ("SELECT sum(i) FROM t", f"COPY t TO 's3://lake/out-{number}.csv'"):
                try:
                    db.execute(statement)
                except psycopg.Error as error:
                    outcomes.add(error.sqlstate)
        return outcomes

    cluster.sql("CREATE TABLE t AS SELECT range AS i FROM range(1000)")
    pid = cluster.node("coordinator-0").pid
    time.sleep(IDLE_LIMIT_S + 2)
    pool = ThreadPoolExecutor(30)
    with no_room_for_stacks(pid):
        outcomes = set().union(*pool.map(client, range(30), timeout=120))
    assert outcomes <= {"53000", "53200"}
    assert client(30) == set()
    assert cluster.node("coordinator-0").pid == pid


def test_threads_that_fetch_reserve_little_stack(cluster):
    lake, pid, loads = Bucket(cluster, "lake"), cluster.node("coordinator-0").pid, 16
    with ThreadPoolExecutor(loads) as pool:
        list(pool.map(lambda n: lake.request("PUT", f"in/{n}.csv", body=b"n\n1\n"), range(64)))
        cluster.sql("CREATE TABLE loaded (n INTEGER)")
        before = peak = status(pid, "VmData")
        copies = [pool.submit(cluster.sql, "COPY loaded FROM 's3://lake/in/*.csv'") for _ in range(loads)]
        while not all(copy.done() for copy in copies):
            peak = max(peak, status(pid, "VmData"))
            time.sleep(0.005)
    assert [copy.result() for copy in copies] == [[]] * loads
    assert (peak - before) >> 10 < 2048
