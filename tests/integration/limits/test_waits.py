"""A wait for the store or the log ends with its statement, and a slow store is asked for less."""

import contextlib
import datetime
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.conftest import reported
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster, wait_until
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"workers": 3, "copy_from": "s3://lake", "copy_to": "s3://lake"}


def by_time():
    """Of this moment, which the log has not reached if it has lost its majority before."""
    return f"SELECT count(*) FROM t AT (TIMESTAMP => '{datetime.datetime.now(datetime.UTC)}')"


def outcomes(sessions, statements):
    """Runs them at once. Gives their SQLSTATEs, and the seconds until the last had ended."""
    began = time.monotonic()
    with ThreadPoolExecutor(len(statements)) as pool:
        return list(pool.map(sqlstate, sessions, statements)), time.monotonic() - began


@contextlib.contextmanager
def sessions(cluster, count, *setup):
    with contextlib.ExitStack() as stack:
        opened = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(count)]
        for db in opened:
            for statement in setup:
                db.execute(statement)
        yield opened


@contextlib.contextmanager
def without_majority(cluster):
    for name in ("meta-0", "meta-1"):
        cluster.kill(name)
    try:
        yield
    finally:
        cluster.up()


@pytest.fixture(autouse=True)
def table(cluster):
    cluster.sql("CREATE OR REPLACE TABLE t WITH (file_rows = 1000) AS SELECT range AS n FROM range(20000)")


def test_a_timeout_ends_a_wait_for_the_store(cluster):
    Bucket(cluster, "lake").request("PUT", "in.csv", body=b"n\n1\n")
    statements = [
        "INSERT INTO t VALUES (1)",
        "CREATE TABLE u AS SELECT range AS n FROM range(10)",
        "COPY t FROM 's3://lake/in.csv'",
        "COPY t TO 's3://lake/out/'",
    ]
    with sessions(cluster, len(statements), "SET statement_timeout = '1s'") as opened:
        cluster.pause("store")
        try:
            codes, seconds = outcomes(opened, statements)
        finally:
            cluster.resume("store")
    assert codes == ["57014"] * len(statements)
    assert seconds < 15  # The store's client would give up after 30.
    assert cluster.sql("SELECT count(*) FROM t") == [(20000,)]


def test_a_timeout_ends_a_wait_for_the_log(cluster):
    setup = ["SET statement_timeout = '2s'", "BEGIN", "SELECT 1 FROM t LIMIT 1"]
    with sessions(cluster, 3, *setup) as opened, without_majority(cluster):
        statements = ["INSERT INTO t SELECT * FROM range(100000)", by_time(), "DELETE FROM t WHERE n % 2 = 0"]
        codes, seconds = outcomes(opened, statements)
    assert codes == ["57014"] * len(statements)
    assert seconds < 9  # The log's client would give up after 10.


def test_without_a_majority_statements_wait_once_and_logins_are_refused(cluster):
    with sessions(cluster, 3, "BEGIN", "SELECT 1 FROM t LIMIT 1") as opened, without_majority(cluster):
        statements = ["UPDATE t SET n = n + 1 WHERE n % 2 = 0", "DELETE FROM t WHERE n % 2 = 0", by_time()]
        codes, seconds = outcomes(opened, statements)
        assert codes == ["57P03"] * len(statements)
        assert seconds < 19.5
        # To the coordinator, a firewall that refuses its links looks the same. A client should try its next host.
        with pytest.raises(psycopg.OperationalError, match="no majority"):
            cluster.connect()


@pytest.fixture
def site(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        options = lake.cluster_options() | {"store": f"s3://lake/{time.monotonic_ns()}", "copy_to": "s3://lake/exports"}
        with reported(Cluster(**options, workers=1)) as served:
            yield lake, served.up()


def test_a_cold_scan_backs_off_from_a_store_that_throttles(site):
    lake, served = site
    files, slots, requests = 150, threading.Semaphore(3), []

    def throttle(request):
        if request.method != "GET" or "/data/" not in request.path:
            return None
        requests.append(is_served := slots.acquire(blocking=False))
        if not is_served:
            return failure(503, "SlowDown")
        time.sleep(0.1)
        slots.release()
        return None

    rows = files * 100
    served.sql(f"CREATE TABLE t WITH (file_rows = 100, auto_compact = false) AS SELECT range AS n FROM range({rows})")
    served.empty_caches()
    lake.intercept = throttle
    assert served.sql("SELECT sum(n % 7) FROM t") == [(sum(n % 7 for n in range(rows)),)]
    assert requests.count(False) < 2 * requests.count(True)


def test_an_export_that_is_canceled_in_its_last_request_has_an_unknown_outcome(site):
    lake, served = site
    arrived, released = threading.Event(), threading.Event()

    def hold(request):
        if request.method == "PUT" and "/exports/" in request.path:
            arrived.set()
            released.wait(60)

    lake.intercept = hold
    with served.connect() as db, ThreadPoolExecutor(1) as pool:
        export = pool.submit(sqlstate, db, "COPY (SELECT 1) TO 's3://lake/exports/one.csv'")
        wait_until(arrived.is_set, "the upload")
        db.cancel()
        try:
            assert export.result(20) == "40003"
        finally:
            released.set()
        assert answer(db, "SELECT 1") == [(1,)]
