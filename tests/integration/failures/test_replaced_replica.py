"""A replica hangs just after its start, and another takes its place."""

import contextlib
import threading
import time

import pytest

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake

WITNESSES = "db/meta/replicas/0-"


@pytest.fixture
def lake(make_cluster, hosts):
    """Only the replica that hangs goes through its proxy."""
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        bucket = lake.bucket
        hosts.cluster |= {
            "store": "s3://lake/db",
            "store_endpoint": bucket.endpoint,
            "store_keys_file": bucket.keys_file,
        }
        yield lake


def witnesses(lake):
    return {key for key in lake.bucket.list(WITNESSES) if "." not in key}  # Not probes.


def test_it_leaves_its_successor_alone_when_it_wakes(hosts, lake):
    for index in range(3):
        hosts.start("meta", f"meta-{index}", index=index)
    hosts.start_coordinator()
    hosts.await_workers([])
    first = wait_until(lambda: witnesses(lake), "a witness")
    hosts.kill("meta-0")

    hangs, may_wake = threading.Event(), threading.Event()

    def hang_at_its_witness(request):
        if "replicas" in request.path and not may_wake.is_set():
            hangs.set()
            may_wake.wait()

    lake.intercept = hang_at_its_witness
    proxy = lake.cluster_options()["store_endpoint"]
    try:
        # On the host from which its address has been moved.
        hosts.start("meta", "late", index=0, listen=f"{hosts.host(40)}:7400", store_endpoint=proxy)
        wait_until(hangs.is_set, "it to hang")
        hosts.start("meta", "meta-0", index=0)
        wait_until(lambda: witnesses(lake) and not witnesses(lake) & first, "the successor to clear up")
        successor = witnesses(lake)
    finally:
        may_wake.set()

    wait_until(lambda: hosts.processes["late"].poll() or not successor <= witnesses(lake), "its end")
    assert successor <= witnesses(lake)
    assert "another process answers" in hosts.log("late")
    hosts.kill("meta-1")
    hosts.sql("CREATE TABLE t (x INT)")


def test_reaching_itself_does_not_show_that_the_address_is_its_own(hosts, lake):
    """A pod resolves its name to itself, also after another has taken its place."""
    for index in range(3):
        hosts.start("meta", f"meta-{index}", index=index)
    first = wait_until(lambda: witnesses(lake), "a witness")
    for index in range(3):
        hosts.kill(f"meta-{index}")
    hosts.start("meta", "meta-0", index=0)
    wait_until(lambda: witnesses(lake) - first, "its witness")
    time.sleep(2)
    assert first <= witnesses(lake)
    hosts.start("meta", "meta-1", index=1)
    wait_until(lambda: not first & witnesses(lake), "it to clear up")
