"""Work leaves a host whose disk has failed or hangs, and one that comes back displaces nobody."""

import contextlib
import os

import psycopg
import pytest

from tests.support.cluster import wait_until

WORKER = "worker-main-0"


def add_host(hosts, name, number):
    hosts.start("host", name, worker_slots=2, listen=hosts.host(number), cache_size="1GB", worker_memory="1GB")


@contextlib.contextmanager
def hanging(path):
    """Whoever opens a pipe waits for its other end."""
    pipe = path.with_name("pipe")
    pipe.parent.mkdir(parents=True, exist_ok=True)
    os.mkfifo(pipe)
    pipe.rename(path)
    try:
        yield
    finally:
        both_ends = os.open(path, os.O_RDWR)
        path.unlink()
        os.close(both_ends)


@contextlib.contextmanager
def taken_by_a_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    yield


@pytest.mark.parametrize(
    ("fault", "path"), [(taken_by_a_file, WORKER), (hanging, f"run/{WORKER}.lock")], ids=["fails", "hangs"]
)
def test_a_host_that_cannot_start_a_worker_leaves_it_to_another(hosts, fault, path):
    add_host(hosts, "host-a", 40)
    wait_until(lambda: "workers on this host: 0" in hosts.log("host-a"), "the host")
    with fault(hosts.folder / "host-a" / path):
        hosts.start_core(workers=1)
        wait_until(lambda: "workers on this host: 1" in hosts.log("host-a"), "its claim")
        add_host(hosts, "host-b", 41)
        hosts.await_workers([WORKER])
        assert hosts.workers_of("host-b") == {WORKER}


def test_a_host_that_returns_does_not_start_what_another_has_taken_over(hosts):
    add_host(hosts, "host-a", 40)
    hosts.start_core(workers=1)
    hosts.await_workers([WORKER])
    add_host(hosts, "host-b", 41)
    hosts.stop("host-a")
    wait_until(lambda: hosts.workers_of("host-b"), "the other host to take over")
    hosts.await_workers([WORKER])
    starts = hosts.log("host-a").count(f"started {WORKER}")
    add_host(hosts, "host-a", 40)
    wait_until(lambda: not hosts.workers_of("host-a"), "it to give the worker up")
    assert hosts.log("host-a").count(f"started {WORKER}") == starts


def test_a_coordinator_whose_disk_hangs_sends_clients_to_another(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2)

    def refusal():
        try:
            cluster.connect(0).close()
        except psycopg.OperationalError as error:
            return str(error)

    with hanging(cluster.node("coordinator-0").dir / "data/write-probe"):
        assert "disk has failed" in wait_until(refusal, "a refusal")
        cluster.sql("CREATE TABLE t AS SELECT 1", coordinator=1)
    wait_until(lambda: not refusal(), "it to heal")


def test_a_read_lease_out_of_range_stops_nothing(make_cluster):
    cluster = make_cluster(workers=1)
    before = [node.pid for node in cluster.nodes()]
    assert "--read-lease must be" in cluster.varve("up", "--detach", "--read-lease", "1s", check=False).stderr
    assert [node.pid for node in cluster.up().nodes()] == before
