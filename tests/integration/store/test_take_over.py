"""Replicas that still run when others take their store over give no stale answer."""

import contextlib
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import RESERVE_OBJECTS, InterceptedLake, failure
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1}
REPLICAS = ["meta-0", "meta-1", "meta-2"]
LEASE_S = 12


@pytest.fixture
def lake(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        yield lake


@pytest.fixture
def old(make_cluster, lake, request):
    """It has nothing to log for an hour, and reaches its store through the proxy."""
    options = lake.cluster_options() | {"copy_from": None, "copy_to": None, "store": f"s3://lake/{request.node.name}"}
    old = make_cluster(workers=1, gc_interval="2h", lease_timeout="10h", read_lease=f"{LEASE_S}s", **options)
    old.sql("CREATE TABLE t AS SELECT 'old' AS writer")
    return old


@pytest.fixture
def new(make_cluster, lake, old, request):
    new = make_cluster(start=False, workers=1, take_over=True, **lake.bucket.cluster_options(request.node.name))
    (new.dir / "secrets").mkdir()
    shutil.copy(old.dir / "secrets/cluster-secret", new.dir / "secrets")
    return new


def assert_not_stale(db):
    with contextlib.suppress(psycopg.OperationalError):
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(2,)]


def test_running_replicas_stop_first(old, new):
    db = old.connect()
    new.up().sql("INSERT INTO t VALUES ('new')")
    assert_not_stale(db)
    wait_until(lambda: all(old.node(name).pid is None for name in REPLICAS), "the old replicas to end")


def test_paused_replicas_answer_nothing_when_they_wake(old, new):
    db = old.connect()
    for name in [*REPLICAS, "coordinator-0"]:
        old.pause(name)
    new.up().sql("INSERT INTO t VALUES ('new')")
    with ThreadPoolExecutor() as pool:
        reader = pool.submit(assert_not_stale, db)
        for name in ["coordinator-0", *REPLICAS]:
            old.send_signal(name, signal.SIGCONT)
        reader.result()


def test_paused_replicas_that_wake_to_a_slow_store_answer_nothing(old, new, lake):
    db = old.connect()
    for name in REPLICAS:
        old.pause(name)
    new.up().sql("INSERT INTO t VALUES ('new')")
    lake.intercept = lambda _: time.sleep(3)
    try:
        for name in REPLICAS:
            old.send_signal(name, signal.SIGCONT)
        for _ in range(10):
            assert_not_stale(db)
            time.sleep(0.3)
    finally:
        lake.intercept = lambda _: None


def test_replicas_that_have_lost_the_store_are_waited_for(old, new, lake):
    db = old.connect()
    lake.intercept = lambda _: failure(503, "ServiceUnavailable")
    with ThreadPoolExecutor() as pool:
        started = pool.submit(new.up)
        log = new.dir / "meta-0/node.log"
        wait_until(lambda: started.done() or (log.exists() and "waiting for the old" in log.read_text()), "a warning")
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(1,)]
        with pytest.raises(TimeoutError):
            started.result(timeout=7)
        lake.intercept = lambda _: None
        started.result().sql("INSERT INTO t VALUES ('new')")
    assert_not_stale(db)


def test_a_coordinator_that_reaches_the_store_stops_believing_replicas_that_do_not(hosts, lake, make_cluster):
    direct = {"store": "s3://lake/apart", "store_endpoint": lake.bucket.endpoint}
    hosts.cluster |= direct | {"store_keys_file": lake.bucket.keys_file}
    proxy = lake.cluster_options()["store_endpoint"]
    for index, name in enumerate(REPLICAS):
        hosts.start("meta", name, index=index, store_endpoint=proxy, read_lease=f"{LEASE_S}s")
    hosts.start_coordinator()
    hosts.await_workers([])
    db = hosts.connect()
    db.execute("CREATE TABLE t AS SELECT 'old' AS writer")
    lake.intercept = lambda _: failure(503, "ServiceUnavailable")
    time.sleep(5)
    assert db.execute("SELECT count(*) FROM t").fetchall() == [(1,)]
    # It has another secret, so no link to the old replicas opens.
    make_cluster(workers=1, take_over=True, **lake.bucket.cluster_options("apart")).sql("INSERT INTO t VALUES ('new')")
    assert_not_stale(db)


def test_a_coordinator_with_the_old_number_of_replicas_sends_its_clients_elsewhere(hosts):
    hosts.start_core()
    hosts.await_workers([])
    db = hosts.connect()
    hosts.kill(*REPLICAS)
    hosts.cluster["replicas"] += f",{hosts.host(13)}:7400,{hosts.host(14)}:7400"
    for index in range(5):
        hosts.start("meta", f"meta-{index}", index=index, take_over=True, old_replicas_stopped=True)
    wait_until(lambda: "but there are 5" in hosts.log("coordinator"), "the coordinator to notice")
    with pytest.raises(psycopg.errors.CannotConnectNow):
        db.execute("CREATE TABLE t (n INT)")


def test_replicas_that_are_cut_off_from_everything_stop(old, new, lake):
    db = old.connect()
    (new.dir / "secrets/cluster-secret").write_text("another secret, so that no link opens")
    lake.intercept = lambda _: failure(503, "ServiceUnavailable")
    new.up().sql("INSERT INTO t VALUES ('new')")
    assert_not_stale(db)


def test_warm_reads_end_with_the_lease_and_come_back_with_the_store(old, lake):
    db = old.connect()
    lake.intercept = lambda _: failure(503, "ServiceUnavailable")
    assert db.execute("SELECT count(*) FROM t").fetchall() == [(1,)]
    time.sleep(LEASE_S)
    with pytest.raises(psycopg.errors.CannotConnectNow, match="--read-lease"):
        db.execute("SELECT count(*) FROM t")
    lake.intercept = lambda _: None
    assert old.sql("SELECT count(*) FROM t") == [(1,)]


def test_a_stop_in_good_order_spares_the_wait(old, new):
    old.up(read_lease="10h").sql("INSERT INTO t VALUES ('old')")
    old.down()
    assert new.up().sql("SELECT count(*) FROM t") == [(2,)]


def test_the_old_replicas_longer_lease_is_waited_for(old, new, lake):
    db = old.up(read_lease=f"{2 * LEASE_S}s").connect()
    lake.intercept = lambda _: failure(503, "ServiceUnavailable")
    new.up(read_lease="4s").sql("INSERT INTO t VALUES ('new')")
    assert sqlstate(db, "SELECT count(*) FROM t") == "57P03"


def paths_during_some_renewals(lake):
    paths = []
    lake.intercept = lambda request: paths.append(request.path)
    wait_until(lambda: sum("take-overs" in path for path in paths) >= 9, "some renewals")
    return paths


def test_idle_replicas_list_nothing(old, lake, request):
    old.sql("SELECT count(*) FROM sys.query_history")  # The coordinator lists that when it first saves and sweeps it.
    reserve = f"{request.node.name}/meta/reserve"
    wait_until(lambda: len(lake.bucket.list(reserve)) == RESERVE_OBJECTS, "the whole reserve")
    # They are not idle yet: one that lost the race for the reserve's last objects still looks for those.
    paths_during_some_renewals(lake)
    assert [path for path in paths_during_some_renewals(lake) if "list-type" in path] == []


def test_a_take_over_under_the_same_addresses_waits_too(old):
    parted = time.monotonic()
    for name in REPLICAS:
        old.kill(name)
    old.up(take_over=True).sql("INSERT INTO t VALUES ('new')")
    assert time.monotonic() - parted > LEASE_S


def test_a_killed_nodes_probes_do_not_delay_a_take_over_after_an_orderly_stop(hosts, lake):
    bucket = lake.bucket
    hosts.cluster |= {"store": "s3://lake/probed", "store_endpoint": bucket.endpoint}
    hosts.cluster["store_keys_file"] = bucket.keys_file
    for index, name in enumerate(REPLICAS):
        hosts.start("meta", name, index=index)

    def witnesses():
        return [key for key in bucket.list("probed/meta/replicas/") if "." not in key]

    wait_until(lambda: len(witnesses()) == len(REPLICAS), "the witnesses")
    for witness in witnesses():
        bucket.request("PUT", f"{witness}.probe", body=b"")
    for name in REPLICAS:
        hosts.stop(name)
    hosts.start("meta", "new", index=0, take_over=True, replicas=f"{hosts.host(13)}:7400")
    wait_until(lambda: any(text in hosts.log("new") for text in ("serving the metadata", "waiting for the old")), "it")
    assert "waiting for the old" not in hosts.log("new")
