"""The other workers cannot reach one worker, which its coordinator still does."""

import contextlib
import socket
import threading

import psutil
import pytest

from tests.support.hosts import Hosts
from tools.local_cluster import wait_until

SMALL = {"worker_threads": 1, "worker_memory": "256MB", "cache_size": "100MB"}
QUERY = "SELECT count(*) FROM t a JOIN t b ON a.i = b.g"
OPTIONS = "-c result_reuse=off -c force_exchange=shuffle"


class Relay:
    """Links of other processes than the coordinator stay silent until it heals."""

    def __init__(self, coordinator_pid, address, target, sockets):
        self.coordinator, self.target, self.sockets = psutil.Process(coordinator_pid), target, sockets
        self.listener = sockets.enter_context(socket.create_server(address))
        self.lock, self.is_cut, self.silent, self.bytes_of_workers = threading.Lock(), True, [], 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError, psutil.Error):
            while True:
                near, peer = self.listener.accept()
                self.sockets.enter_context(near)
                is_workers = all(tuple(link.laddr) != peer for link in self.coordinator.net_connections())
                with self.lock:
                    if is_workers and self.is_cut:
                        self.silent.append(near)
                        continue
                far = self.sockets.enter_context(socket.create_connection(self.target))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=self.pump, args=(*ends, is_workers), daemon=True).start()

    def pump(self, source, target, is_workers):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.bytes_of_workers += len(data) * is_workers
                target.sendall(data)

    def heal(self):
        with self.lock:
            self.is_cut = False
        for link in self.silent:
            link.close()


@pytest.fixture
def cut(tmp_path):
    with contextlib.closing(Hosts(tmp_path)) as hosts, contextlib.ExitStack() as sockets:
        hosts.start_core(workers=2)
        relay = Relay(hosts.processes["coordinator"].pid, (hosts.host(42), 7400), (hosts.host(32), 7400), sockets)
        hosts.start("worker", "a", name="a", listen=f"{hosts.host(31)}:0", **SMALL)
        hosts.start("worker", "b", name="b", listen=f"{hosts.host(32)}:7400", advertise=hosts.host(42), **SMALL)
        hosts.await_workers(["a", "b"])
        hosts.sql("CREATE TABLE t WITH (file_rows = 10000) AS SELECT i, i % 50000 AS g FROM range(300000) r(i)")
        yield hosts, relay


def redoes_work(hosts, stealing, spares="never"):
    """Without spares, a query that meets the cut shows it by making rows again."""
    assert hosts.sql(QUERY, options=f"{OPTIONS} -c work_stealing={stealing} -c shuffle_spares={spares}") == [(300000,)]
    newest = "ORDER BY string_split(query_id, '-')[2]::BIGINT DESC LIMIT 1"
    return hosts.sql(f"SELECT units_redone > 0 FROM sys.queries WHERE sql = '{QUERY}' {newest}")[0][0]


def test_only_the_first_query_meets_the_cut_and_all_workers_are_used_once_it_heals(cut):
    hosts, relay = cut
    wait_until(lambda: redoes_work(hosts, "off"), "a query to meet the cut", 180)
    assert not any(redoes_work(hosts, "off") for _ in range(3))
    relay.heal()

    def is_link_used():
        redoes_work(hosts, "off")
        return relay.bytes_of_workers > 100_000

    wait_until(is_link_used, "rows to be shuffled between the two")


@pytest.mark.parametrize(("stealing", "spares"), [("on", "never"), ("on", "auto"), ("off", "auto")])
def test_at_most_one_query_meets_the_cut(cut, stealing, spares):
    """It need not be the first: an idle worker may repeat the stuck work before any read has failed."""
    hosts, _ = cut
    assert sum(redoes_work(hosts, stealing, spares) for _ in range(8)) <= 1
