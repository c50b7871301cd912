"""A cluster whose nodes are each started by their own command, as docs/operations.md describes."""

import contextlib
import os
import re
import secrets
import subprocess

import psutil

from tests.faults.feeders import lake_of
from tests.faults.power import PoweredDisk
from tests.support import minio
from tests.support.cluster import find_hidden_bugs, has_ended, to_flags, wait_until

METAS = ("meta-0", "meta-1", "meta-2")
COORDINATORS = ("coordinator-0", "coordinator-1")
SUPERVISORS = ("host-0", "host-1", "host-2")
NODES = ("store", *METAS, *COORDINATORS, *SUPERVISORS)
STORE = "s3://bucket/db"
# A cache that is smaller than the data keeps reads going to the store, where a file deleted too early is missed.
WORKER_FLAGS = {"worker_slots": 3, "worker_threads": 2, "worker_memory": "1GB", "cache_size": "4MB"}
STORE_FLAGS = {"store_latency_ms": 27, "store_error_rate": 0.01, "unencrypted": True}


class Deployment:
    def __init__(self, folder, binary, hosts, timing, power_loss=False, faketime=None, on_minio=False):
        self.folder = folder
        self.hosts = hosts
        self.endpoint = f"http://{hosts.address['store']}:9000"
        self.env = os.environ | {"AWS_ACCESS_KEY_ID": "faults", "AWS_SECRET_ACCESS_KEY": secrets.token_hex(16)}
        self._binary = binary
        self._on_minio = on_minio
        self._timing = timing
        self._faketime = faketime
        self._processes = {}
        self._killed_workers = set()
        self._crashes = []
        password = secrets.token_hex(8)
        self.dsns = [f"postgresql://varve:{password}@{hosts.address[name]}:15432/varve" for name in COORDINATORS]
        for name, text in (("password", password), ("secret", secrets.token_hex(32))):
            (folder / name).touch(0o600)
            (folder / name).write_text(text)
        for name in SUPERVISORS:
            hosts.make_disk(self.disk(name))
        self.store_disk = PoweredDisk(self.disk("store")) if power_loss else None
        for name in NODES:
            self.set_clock(name, 0)

    def set_clock(self, name, offset_s):
        """libfaketime reads the file once a second."""
        (self.folder / "clock").write_text(f"{offset_s:+}\n")
        (self.folder / "clock").replace(self.folder / f"{name}.clock")

    def _environment(self, name):
        if name == "store" and self._on_minio:
            return self.env | minio.environment(self.env)
        if not self._faketime or name not in METAS + COORDINATORS:
            return self.env
        clock = {"LD_PRELOAD": self._faketime, "FAKETIME_TIMESTAMP_FILE": str(self.folder / f"{name}.clock")}
        return self.env | clock | {"FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}

    def disk(self, name):
        """All that a node keeps, or a supervisor's workers do. Logs are elsewhere, so they outlive it."""
        return self.folder / "disks" / name

    def log(self, name):
        return self.folder / f"{name}.log"

    def _command(self, name):
        role, address, timing = name.split("-")[0], self.hosts.address[name], self._timing
        replicas = ",".join(f"{self.hosts.address[meta]}:7400" for meta in METAS)
        flags = {"dir": self.disk(name), "replicas": replicas, "secret_file": self.folder / "secret"}
        flags |= {"store": STORE, "store_endpoint": self.endpoint}
        if role == "store" and self._on_minio:
            return [*self.hosts.prefix(name), *minio.command(self.disk(name), f"{address}:9000")]
        if role == "store":
            flags = {"dir": self.disk(name), "listen": f"{address}:9000", **STORE_FLAGS}
        elif role == "meta":
            flags |= {"index": METAS.index(name), "initial_workers": 4}
            flags |= {flag: f"{getattr(timing, flag):g}s" for flag in ("retention", "gc_interval", "lease_timeout")}
        elif role == "coordinator":
            flags |= {"name": name, "listen": f"{address}:7400", "sql_listen": f"{address}:15432"}
            flags |= {"admin_password_file": self.folder / "password", "coordinator_memory": "2GB"}
            flags |= {"copy_from": lake_of(STORE)}
        else:
            flags |= {"dir": self.folder / name, "workers_dir": self.disk(name), "name": name, "listen": address}
            flags |= WORKER_FLAGS
        return [*self.hosts.prefix(name), self._binary, role, *to_flags(flags)]

    def start_all(self):
        for name in NODES:
            self.start(name)
            if name == "store" and self._on_minio:
                minio.make_bucket(self.endpoint, STORE.split("/")[2], self.env)

    def start(self, name):
        if name not in self._processes:
            with self.log(name).open("a") as log:
                # In our process group, a paused node would get SIGHUP when the shell that started us ends.
                self._processes[name] = subprocess.Popen(
                    self._command(name), env=self._environment(name), stdout=log, stderr=log, start_new_session=True
                )

    def kill(self, name):
        if process := self._processes.pop(name, None):
            if process.poll() is not None:
                self._crashes.append(f"{name} ended by itself with status {process.returncode}")
            process.kill()
            process.wait()

    def pid(self, name):
        return self._processes[name].pid

    def workers(self, supervisor):
        """Their pids, also while their supervisor is down."""
        folder = str(self.disk(supervisor))
        commands = {each.pid: each.info["cmdline"] or [] for each in psutil.process_iter(["cmdline"])}
        return [pid for pid, words in commands.items() if words[1:2] == ["worker"] and folder in " ".join(words)]

    def kill_worker(self, pid):
        self._killed_workers.add(pid)
        with contextlib.suppress(psutil.NoSuchProcess):
            psutil.Process(pid).kill()
        wait_until(lambda: has_ended(pid), f"worker {pid} to end")

    def kill_host(self, name):
        """With its workers, if it has any."""
        self.kill(name)
        for pid in self.workers(name):
            self.kill_worker(pid)

    def close(self):
        """Gives crashes and unexpected fallbacks. Workers' logs are copied, since their disks may end with the run."""
        for name in reversed(NODES):
            self.kill_host(name)
        for name in SUPERVISORS:
            self._crashes += crashed_workers(self.log(name).read_text(), self._killed_workers)
            for log in self.disk(name).glob("*/*.log"):
                self.log(f"{name}.{log.parent.name}.{log.stem}").write_bytes(log.read_bytes())
        return self._crashes + find_hidden_bugs(self.folder)


def crashed_workers(supervisor_log, killed):
    """A worker that is told to leave ends with status 0, or by the signal that told it, or by SIGKILL if it is slow."""
    draining, crashes = set(), []
    messages = re.findall(r'"message":"(.*?)"[,}]', supervisor_log)
    pattern = r"draining (\S+)|(\S+) \(pid (\d+)\) has ended with (.*)"
    for drained, ended, pid, cause in re.findall(pattern, "\n".join(messages)):
        has_left = ended in draining and cause in ("status 0", "signal 9", "signal 15")
        if ended and not has_left and not (int(pid) in killed and cause == "signal 9"):
            crashes.append(f"{ended} (pid {pid}) ended by itself with {cause}")
        draining = (draining | {drained}) - {ended}
    return crashes
