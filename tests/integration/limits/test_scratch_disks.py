"""Queries share the room that a worker has for rows between their stages."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.hosts import KEYS

ROWS = 3_000_000  # One query then needs about two thirds of the 100 MB that the worker has for such rows.
QUERY = "SELECT count(*) FROM t GROUP BY hash(n), hash(n, 1), hash(n, 2), hash(n, 3)"
SHUFFLING = "-c force_exchange=shuffle -c result_reuse=off -c shuffle_spares=never"


def start_worker_on_a_small_disk(hosts):
    mount = 'mount -t tmpfs -o size=200m none "$0" && exec "$@"'
    small_disk = ["unshare", "--mount", "--map-root-user", "sh", "-c", mount, hosts.folder / "small"]
    (hosts.folder / "small").mkdir()
    if subprocess.run([*small_disk, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    sizes = {"worker_memory": "400MB", "worker_threads": 2, "cache_size": "16MB"}
    worker = hosts.command("worker", "small", name="small", listen=f"{hosts.host(31)}:0", **sizes)
    hosts.processes["small"] = subprocess.Popen([*small_disk, *worker], env=os.environ | KEYS)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DiskFull, reason="bug 7364")
def test_a_query_that_fits_alone_waits_for_the_room_that_another_holds(hosts):
    def open_cursor(db):
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {QUERY}")
        return db.execute("FETCH c").fetchall()

    start_worker_on_a_small_disk(hosts)
    hosts.start_core()
    hosts.await_workers(["small"])
    hosts.sql(f"CREATE TABLE t AS SELECT n FROM range({ROWS}) r(n)")
    with hosts.connect(options=SHUFFLING) as second, ThreadPoolExecutor(1) as pool:
        with hosts.connect(options=SHUFFLING) as first:
            try:
                open_cursor(first)
            except psycopg.errors.DiskFull:
                pytest.fail("the query does not fit even alone")
            later = pool.submit(open_cursor, second)
            queued = "SELECT 1 FROM sys.queries WHERE state = 'queued'"
            wait_until(lambda: later.done() or hosts.sql(queued), "the second query to wait")
        assert later.result() == [(1,)]
