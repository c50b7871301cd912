"""Two sets of replicas have the same addresses, on two sides of a network that share only the store."""

import contextlib
import os
import shutil
import time
from unittest import mock

import psycopg
import pytest

from tests.support.hosts import Hosts
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.preload import preloading

CLUSTER_OPTIONS = {"workers": 1}
REPLICAS = ["meta-0", "meta-1", "meta-2"]
ROUTE_TO_OWN_SIDE = """
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int fd, const struct sockaddr* to, socklen_t size) {
  if (to->sa_family != AF_INET) return syscall(SYS_connect, fd, to, size);
  struct sockaddr_in routed = *(const struct sockaddr_in*)to;
  if (routed.sin_port == htons(7400)) routed.sin_port = htons(PORT);
  return syscall(SYS_connect, fd, &routed, size);
}
"""


class Side(Hosts):
    """Its nodes reach its own replicas, which listen on `port`, under the addresses that both sides use."""

    def __init__(self, hosts, port, endpoint):
        super().__init__(hosts.folder)
        self.folder = hosts.folder / str(port)
        self.folder.mkdir()
        self.network, self.password, self.port = hosts.network, hosts.password, port
        self.cluster = hosts.cluster | {"store_endpoint": endpoint}
        self.routes = preloading(ROUTE_TO_OWN_SIDE, self.folder / "routes.so", f"-DPORT={port}")

    def start(self, role, folder, **flags):
        with mock.patch.dict(os.environ, self.routes):
            super().start(role, folder, **flags)

    def start_replicas(self, **flags):
        for index, name in enumerate(REPLICAS):
            self.start("meta", name, index=index, listen=f"{self.host(10 + index)}:{self.port}", **flags)

    def session(self, host):
        self.await_workers([], host=host)
        return self.connect(host)


@pytest.fixture
def lake(cluster, hosts, request):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        hosts.cluster |= {"store": f"s3://lake/{request.node.name}", "store_keys_file": lake.bucket.keys_file}
        yield lake


@pytest.fixture
def troubled(hosts, lake):
    with contextlib.closing(Side(hosts, 7401, lake.cluster_options()["store_endpoint"])) as side:
        yield side


@pytest.fixture
def sound(hosts, lake):
    with contextlib.closing(Side(hosts, 7402, lake.bucket.endpoint)) as side:
        yield side


def assert_sees_a_commit_or_refuses(reader, writer):
    writer.execute("CREATE OR REPLACE VIEW v AS SELECT 'new'")
    with contextlib.suppress(psycopg.OperationalError):
        assert reader.execute("FROM v").fetchall() == [("new",)]


@pytest.mark.parametrize("disks", ["own", "empty", "copied"])
def test_replaced_replicas_that_start_again_wait_for_their_successors(sound, troubled, lake, disks):
    sound.start_replicas(read_lease="4s")
    sound.start_coordinator(name="old", host=20)
    sound.session(20).execute("CREATE VIEW v AS SELECT 'old'")
    sound.kill(*REPLICAS)
    for name in REPLICAS:
        if disks == "empty":
            shutil.rmtree(sound.folder / name)
        if disks == "copied":
            shutil.copytree(sound.folder / name, troubled.folder / name)
    troubled.start_replicas(take_over=True, read_lease="12s")
    troubled.start_coordinator(name="new", host=21)
    reader = troubled.session(21)
    lake.intercept = lambda _: failure(503, "ServiceUnavailable")
    sound.start_replicas(read_lease="4s")
    assert_sees_a_commit_or_refuses(reader, sound.session(20))


def test_a_take_over_ends_replicas_that_could_never_write(sound, troubled, lake):
    troubled.start_replicas(read_lease="4s")
    troubled.start_coordinator(name="old", host=20)
    troubled.session(20).execute("CREATE VIEW v AS SELECT 'old'")
    troubled.kill(*REPLICAS)
    lake.intercept = lambda request: None if request.method == "GET" else failure(403, "AccessDenied")
    troubled.start_replicas(read_lease="4s")
    reader = troubled.session(20)
    sound.start_replicas(take_over=True)
    sound.start_coordinator(name="new", host=21)
    assert_sees_a_commit_or_refuses(reader, sound.session(21))


def test_a_crash_costs_no_wait_with_any_disk_and_after_a_take_over_none_with_the_same(sound):
    def crash_and_start(**flags):
        sound.kill(*REPLICAS, "coordinator")
        if flags.pop("loses_disks", False):
            for name in REPLICAS:
                shutil.rmtree(sound.folder / name)
        sound.start_replicas(read_lease="1h", **flags)
        sound.start_coordinator()
        sound.session(20).execute("CREATE OR REPLACE VIEW v AS SELECT 1")

    sound.start_replicas(read_lease="1h")
    sound.start_coordinator()
    sound.session(20)
    crash_and_start(loses_disks=True)
    crash_and_start(take_over=True, old_replicas_stopped=True)
    crash_and_start()


def test_a_replaced_replica_that_nobody_reaches_leaves_its_successor_alone(sound, troubled):
    sound.start_replicas(read_lease="4s")
    sound.start_coordinator()
    sound.session(20)
    sound.kill(*REPLICAS)
    sound.start_replicas(read_lease="4s", take_over=True, old_replicas_stopped=True)
    sound.kill("meta-1")
    sound.session(20).execute("CREATE VIEW v AS SELECT 1")
    troubled.start("meta", "meta-0", index=0, listen=f"{troubled.host(10)}:{troubled.port}")
    time.sleep(7)  # It would have waited the lease out.
    sound.session(20).execute("DROP VIEW v")
