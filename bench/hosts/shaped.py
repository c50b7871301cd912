"""A cluster on this machine whose nodes each have a network namespace, and a link of a set rate in both directions."""

import os
import secrets
import shutil
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import psycopg

from bench.harness.varve_cluster import STORE_ERROR_RATE, STORE_LATENCY_MS, RemoteCluster
from bench.hosts.meters import Meters
from tools.local_cluster import default_binary, to_flags, wait_until
from tools.namespaces import IsolatedHosts, run

METAS = ("meta-0", "meta-1", "meta-2")
# The other nodes' links are this much faster than the workers'.
SERVER_LINK_FACTOR = 4
METRICS_PORT = 7500
QUEUE_MS = 50


class ShapedCluster:
    """Use it only under tools.namespaces.ISOLATION, whose end is the end of every node."""

    def __init__(self, folder: Path, coordinators: int, hosts: int, flags: Mapping[str, Mapping[str, object]]) -> None:
        """`flags` has further flags by role."""
        self._folder, self._flags = folder, flags
        counts = {"coordinator": coordinators, "host": hosts}
        self._names = ["store", *METAS, *(f"{role}-{n}" for role, count in counts.items() for n in range(count))]
        self._hosts = IsolatedHosts(self._names)
        self._secret = secrets.token_hex(32)
        address = self._hosts.address
        self.meters = Meters([f"{address[name]}:{METRICS_PORT}" for name in self._names], self._secret)
        servers = [address[name] for name in self._names if name.startswith("coordinator")]
        self.sql = RemoteCluster([f"postgresql://varve:{self._secret}@{server}:5432/varve" for server in servers])

    @contextmanager
    def running(self, store: Path, workers: int) -> Iterator[None]:
        """All nodes but the store start with empty disks."""
        shutil.rmtree(self._folder, ignore_errors=True)
        self._folder.mkdir(parents=True)
        (self._folder / "secret").touch(0o600)
        (self._folder / "secret").write_text(self._secret)
        environment = os.environ | {"AWS_ACCESS_KEY_ID": "bench", "AWS_SECRET_ACCESS_KEY": self._secret}
        processes = [subprocess.Popen(self._command(name, store), env=environment) for name in self._names]
        try:
            wait_until(self._answers, "the coordinators")
            self.sql.resize(workers)
            yield
        finally:
            for process in processes:
                children = psutil.Process(process.pid).children() if process.poll() is None else []
                process.kill()
                process.wait()
                for worker in children:
                    with suppress(psutil.NoSuchProcess):
                        worker.kill()

    def set_links(self, worker_mbit: float) -> None:
        for name in self._names:
            mbit = worker_mbit * (1 if name.startswith("host") else SERVER_LINK_FACTOR)
            burst = max(128 << 10, int(mbit * 250))  # 2 ms of traffic.
            shaper = ["root", "tbf", "rate", f"{mbit}mbit", "burst", burst, "latency", f"{QUEUE_MS}ms"]
            run("tc", "qdisc", "replace", "dev", name, *shaper)
            run("tc", "-n", name, "qdisc", "replace", "dev", "eth0", *shaper)

    def _answers(self) -> bool:
        with suppress(psycopg.OperationalError):
            return all(self.sql.sql("SELECT 1", coordinator=number) for number in range(len(self.sql.dsns)))
        return False

    def _command(self, name: str, store: Path) -> list[str]:
        role, addresses, secret = name.split("-")[0], self._hosts.address, self._folder / "secret"
        address = addresses[name]
        flags: dict[str, object] = {"dir": self._folder / name, "quiet": True}
        flags |= {"metrics_listen": f"{address}:{METRICS_PORT}", "metrics_token_file": secret}
        if role == "store":
            flags |= {"dir": store, "listen": f"{address}:9000", "unencrypted": True}
            flags |= {"store_latency_ms": STORE_LATENCY_MS, "store_error_rate": STORE_ERROR_RATE}
        else:
            flags |= {"replicas": ",".join(f"{addresses[meta]}:7400" for meta in METAS), "secret_file": secret}
            flags |= {"store": "s3://bucket/db", "store_endpoint": f"http://{addresses['store']}:9000"}
        if role == "meta":
            flags |= {"index": METAS.index(name)}
        elif role == "coordinator":
            flags |= {"name": name, "listen": f"{address}:7400", "sql_listen": f"{address}:5432"}
            flags |= {"admin_password_file": secret}
        elif role == "host":
            flags |= {"name": name, "listen": address, "worker_slots": 1}
        flags |= self._flags.get(role, {})
        return [*self._hosts.prefix(name), str(default_binary()), role, *to_flags(flags)]
