"""Work leaves a host that is cut off or whose disk has failed or hangs, and one that comes back displaces nobody."""

import contextlib
import os
import socket
import threading

import psycopg
import pytest

from tests.support.cluster import wait_until

WORKER = "worker-main-0"


def add_host(hosts, name, number, **flags):
    hosts.start("host", name, worker_slots=2, listen=hosts.host(number), cache_size="1GB", worker_memory="1GB", **flags)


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


@contextlib.contextmanager
def relayed(address, target):
    links = [socket.create_server(address)]

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                links.extend(ends := (links[0].accept()[0], socket.create_connection(target)))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=pump, args=pair, daemon=True).start()

    (acceptor := threading.Thread(target=accept)).start()
    try:
        yield
    finally:
        for link in links:
            with link, contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
            acceptor.join()


@pytest.mark.parametrize("lost", ["store", "coordinators"])
def test_a_host_that_is_cut_off_leaves_its_worker_to_another(hosts, lost):
    hosts.start_core(workers=1)
    elsewhere = hosts.host(50)
    flags = {"store_endpoint": f"http://{elsewhere}:9000"} if lost == "store" else {"advertise": elsewhere}
    with relayed((elsewhere, 9000), (hosts.host(1), 9000)):
        add_host(hosts, "host-a", 40, **flags)
        wait_until(lambda: hosts.workers_of("host-a"), "its worker")
        hosts.await_workers([WORKER])
    add_host(hosts, "host-b", 41)
    wait_until(lambda: hosts.workers_of("host-b"), "the other host to take over")
    hosts.sql("CREATE TABLE t AS SELECT * FROM generate_series(1, 1000) g(n)")
    assert hosts.sql("SELECT sum(n % 2) FROM t") == [(500,)]


def test_a_worker_whose_disk_hangs_for_good_moves_to_another_host(hosts):
    add_host(hosts, "host-a", 40)
    hosts.start_core(workers=1)
    hosts.await_workers([WORKER])
    add_host(hosts, "host-b", 41)
    [probe] = wait_until(lambda: list((hosts.folder / "host-a" / WORKER).rglob("probe")), "the disk's probe")
    os.mkfifo(pipe := probe.with_name("pipe"))
    with open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as full:
        full.write(bytes(1 << 20))  # The next write waits.
        pipe.rename(probe)
        wait_until(lambda: hosts.workers_of("host-b"), "the other host to take over")


def test_a_coordinator_without_the_store_sends_clients_to_another(hosts):
    def refusal():
        try:
            hosts.connect(host=21).close()
        except psycopg.OperationalError as error:
            return str(error)

    hosts.start_core()
    way_to_store = (hosts.host(50), 9000), (hosts.host(1), 9000)
    with relayed(*way_to_store):
        hosts.start_coordinator("cut", name="cut", host=21, store_endpoint=f"http://{hosts.host(50)}:9000")
        hosts.await_workers([], host=21)
    wait_until(lambda: "cut off from the store" in (refusal() or ""), "a refusal")
    hosts.sql("CREATE TABLE t AS SELECT 1")
    with relayed(*way_to_store):
        wait_until(lambda: not refusal(), "it to heal")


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
