"""A write that fills the store leaves the log no room to have its files collected."""

import contextlib
import itertools
import os
import re
import subprocess
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.hosts import KEYS
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.s3 import signed_request
from tests.support.sessions import sqlstate

FULL = failure(507, "InsufficientStorage")
MOST_FILES = 20


@pytest.fixture
def lake(make_cluster):
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        yield lake


def files(lake):
    return set(lake.bucket.list("database/data/"))


def test_the_writer_deletes_its_files_but_for_those_that_may_commit(lake, make_cluster):
    cluster = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
    unsure, large = cluster.connect(), cluster.connect()
    unsure.execute("BEGIN; CREATE TABLE unsure AS FROM range(5)")
    kept = files(lake)
    assert kept

    is_full = threading.Event()

    def refuse_when_full(request):
        if request.method == "PUT" and len(files(lake)) >= MOST_FILES:
            is_full.set()
        return FULL if request.method == "PUT" and is_full.is_set() else None

    lake.intercept = refuse_when_full
    with ThreadPoolExecutor() as threads:
        write = threads.submit(large.execute, "CREATE TABLE large WITH (file_rows = 10) AS FROM range(10000)")
        wait_until(is_full.is_set, "a full store")
        assert sqlstate(unsure, "COMMIT") == "40003"
        large.cancel()
        assert isinstance(write.exception(), psycopg.Error)

    wait_until(lambda: len(files(lake)) < MOST_FILES, "room", 120)
    # By then the other's files have been given up too, and the log has failed to take that.
    assert sqlstate(large, "CREATE TABLE u (x INT)") == "40003"
    assert kept <= files(lake)
    lake.intercept = lambda request: None

    def writes():
        with contextlib.suppress(psycopg.Error):
            return cluster.sql("CREATE OR REPLACE TABLE v AS SELECT 1") == []

    wait_until(writes, "a write")


def test_the_stand_in_keeps_room_to_drop_a_table_and_close_a_lease(hosts):
    data = hosts.folder / "store/data"
    data.mkdir(parents=True)
    mount = f'mount -t tmpfs -o size=48m none {data} && exec "$@"'
    prefix = ["unshare", "--mount", "--map-root-user", "sh", "-c", mount, "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    store = hosts.command("store", "store", listen=f"{hosts.host(1)}:9000")
    hosts.processes["store"] = subprocess.Popen([*prefix, *store], env=os.environ | KEYS)
    for index in range(3):
        hosts.start("meta", f"meta-{index}", index=index, gc_interval="1s", lease_timeout="5s")
    for name, host in [("killed", 21), ("c", 20)]:
        hosts.start_coordinator(name, name=name, host=host)
        hosts.await_workers([], host=host)
    hosts.sql("CREATE TABLE committed WITH (retention = 0) AS SELECT hash(range) FROM range(1000000)")
    writer = hosts.connect(host=21)
    writer.execute("BEGIN; CREATE TABLE uncommitted AS SELECT hash(range) FROM range(1000000)")

    endpoint, numbers = hosts.store["store_endpoint"], itertools.count()
    for size in (1 << 20, 1 << 15, 1):
        with contextlib.suppress(urllib.error.URLError):
            while True:
                signed_request("PUT", endpoint, f"/bucket/meta/filler-{next(numbers)}.parquet", KEYS, body=bytes(size))
    hosts.kill("killed")
    hosts.sql("DROP TABLE committed")
    listing = {"list-type": "2", "prefix": "db/data/"}
    wait_until(lambda: b"<Key>" not in signed_request("GET", endpoint, "/bucket", KEYS, parameters=listing), "room")
    hosts.sql("CREATE TABLE later AS SELECT hash(range) FROM range(1000000)")


class Quota:
    """Refuses each PUT that would take the bucket past `limit` bytes."""

    def __init__(self, lake, refusal):
        self.lake, self.refusal, self.sizes, self.limit, self.lock = lake, refusal, {}, float("inf"), threading.Lock()

    def fill(self):
        with self.lock:
            self.limit = sum(self.sizes.values())

    def __call__(self, request):
        with self.lock:
            if request.method == "PUT":
                sizes = self.sizes | {request.path.removeprefix("/lake/"): len(request.body)}
                if sum(sizes.values()) > self.limit:
                    return self.refusal
                self.sizes = sizes
            elif request.method == "POST":
                for key in re.findall("<Key>(.*?)</Key>", request.body.decode()):
                    self.sizes.pop(key, None)


@pytest.mark.parametrize("refusal", [FULL, failure(403, "QuotaExceeded")], ids=["507", "403"])
@pytest.mark.parametrize("is_committed", [True, False], ids=["committed", "abandoned"])
def test_a_store_at_its_quota_can_be_freed(lake, make_cluster, refusal, is_committed):
    lake.intercept = quota = Quota(lake, refusal)
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, coordinators=2, gc_interval="1s", lease_timeout="5s", **options)
    db, writer = cluster.connect(0), cluster.connect(1)
    writer.execute("BEGIN; CREATE TABLE large WITH (retention = 0) AS SELECT hash(range) FROM range(300000)")
    if is_committed:
        writer.execute("COMMIT")
    large = files(lake)
    quota.fill()

    def code_of_a_write():
        try:
            db.execute("CREATE OR REPLACE TABLE small AS SELECT 1")
        except psycopg.Error as error:
            return error.sqlstate

    wait_until(lambda: code_of_a_write() == "53100", "small writes to leave the last room to the log")
    if is_committed:
        db.execute("DROP TABLE large")
    else:
        cluster.kill("coordinator-1")
    wait_until(lambda: not large & files(lake), "room")
    wait_until(lambda: code_of_a_write() is None, "a write")
    assert lake.bucket.list("database/meta/reserve")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="bug 288: it is further over its quota than the reserve")
def test_the_files_of_a_killed_writer_go(lake, make_cluster):
    options = lake.cluster_options() | {"store": "s3://lake/database"}
    cluster = make_cluster(workers=1, gc_interval="1s", lease_timeout="5s", **options)
    db = cluster.connect()
    db.execute("BEGIN; CREATE TABLE large WITH (file_rows = 10) AS FROM range(300)")
    lake.intercept = lambda request: FULL if request.method == "PUT" and len(files(lake)) >= MOST_FILES else None
    cluster.kill("coordinator-0")
    wait_until(lambda: len(files(lake)) < MOST_FILES, "room", 20)
