"""A cluster on this machine, started node by node as docs/operations.md says, with an address for each host."""

import contextlib
import os
import re
import secrets
import subprocess
from pathlib import Path

import psutil
import psycopg

from tests.promises.checker import GC_INTERVAL_S, RETENTION_S
from tests.promises.excuses import LEASE_S
from tests.promises.model import BULK_FOLDER
from tools.local_cluster import default_binary, has_ended, to_flags, wait_until
from tools.namespaces import IsolatedHosts, LoopbackHosts

BUCKET, PREFIX = "varve", "db"
COUNTS = {"store": 1, "meta": 3, "coordinator": 2, "host": 3}
NAMES = tuple(f"{role}-{index}" for role, count in COUNTS.items() for index in range(count))
FLAGS = {
    "store": {"unencrypted": True, "store_latency_ms": 5, "store_error_rate": 0.005},
    "meta": {
        "initial_workers": 4,
        "retention": f"{RETENTION_S}s",
        "gc_interval": f"{GC_INTERVAL_S}s",
        "lease_timeout": f"{LEASE_S}s",
    },
    "coordinator": {"coordinator_memory": "1GB", "copy_from": BULK_FOLDER, "copy_to": BULK_FOLDER},
    "host": {"worker_slots": 3, "worker_threads": 2, "worker_memory": "800MB", "cache_size": "250MB"},
}


def named(role):
    return [name for name in NAMES if name.startswith(role)]


class Hosts:
    """With `is_isolated`, use it only under tools.namespaces.ISOLATION. Without, its links cannot be cut."""

    def __init__(self, folder, is_isolated):
        self.folder, self.is_isolated = folder, is_isolated
        self.network = (IsolatedHosts if is_isolated else LoopbackHosts)(NAMES)
        self.processes = {}
        self.struck = set()  # The processes whose end is no surprise.
        self._ended = []
        secret, address = secrets.token_hex(32), self.network.address
        self.dsns = [f"postgresql://varve:{secret}@{address[name]}:5432/varve" for name in named("coordinator")]
        self.store = f"s3://{BUCKET}/{PREFIX}"
        self.store_endpoint = f"http://{address['store-0']}:9000"
        self.store_keys = {"AWS_ACCESS_KEY_ID": "promises", "AWS_SECRET_ACCESS_KEY": secret}
        (folder / "logs").mkdir(parents=True)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(secret)

    @contextlib.contextmanager
    def running(self):
        try:
            self.start_all(NAMES)
            yield self
        finally:
            self.kill_all()

    def start_all(self, names):
        for name in names:
            self.start(name)
        wait_until(self._answers, "the coordinators")

    def cluster_flags(self):
        replicas = ",".join(f"{self.network.address[meta]}:7400" for meta in named("meta"))
        store = {"store": self.store, "store_endpoint": self.store_endpoint}
        return {"replicas": replicas, "secret_file": self.folder / "secret"} | store

    def start(self, name):
        role, _, index = name.partition("-")
        address, secret = self.network.address[name], self.folder / "secret"
        flags = FLAGS[role] | {"dir": self.folder / name}
        if role != "store":
            flags |= self.cluster_flags()
        flags |= {
            "store": {"listen": f"{address}:9000"},
            "meta": {"index": index},
            "coordinator": {"name": name, "listen": f"{address}:7400", "sql_listen": f"{address}:5432"}
            | {"admin_password_file": secret},
            "host": {"name": name, "listen": address},
        }[role]
        command = [*self.network.prefix(name), default_binary(), role, *to_flags(flags)]
        with (self.folder / "logs" / name).open("a") as log:
            self.processes[name] = subprocess.Popen(command, stderr=log, env=os.environ | self.store_keys)

    def workers(self, host):
        """Their folders by process. They outlive their supervisor."""
        folders = {}
        for process in psutil.process_iter(["cmdline"]):
            words = process.info["cmdline"] or []
            if words[1:3] == ["worker", "--dir"] and words[3].startswith(f"{self.folder / host}/"):
                folders[process.pid] = Path(words[3])
        return folders

    def kill(self, *pids):
        self.struck.update(pids)
        for pid in pids:
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(pid).kill()
        wait_until(lambda: all(map(has_ended, pids)), "the killed to end")

    def kill_node(self, name):
        process = self.processes.pop(name)
        if process.poll() is not None:
            self._ended.append(f"{name} has ended with {process.returncode}")
        else:
            self.kill(process.pid)
            process.wait()

    def kill_all(self):
        for name in reversed(list(self.processes)):
            self.kill_node(name)
        self.kill(*(pid for host in named("host") for pid in self.workers(host)))

    def crashes(self):
        """Once all have been killed. Of a worker that it has adopted, a supervisor does not learn how it ended."""
        log = "".join((self.folder / "logs" / host).read_text(errors="replace") for host in named("host"))
        ends = re.findall(r"(\S+ \(pid (\d+)\) has ended with (?:signal|status) [1-9]\d*)", log)
        return self._ended + [line for line, pid in ends if not (int(pid) in self.struck and line.endswith("signal 9"))]

    def _answers(self):
        with contextlib.suppress(psycopg.OperationalError):
            for dsn in self.dsns:
                with psycopg.connect(dsn, autocommit=True) as connection:
                    connection.execute("FROM sys.tables")
            return True
        return False
