"""Faults, one at a time, on the hosts of this machine. A role is what they strike: a `host` is all its workers too."""

import contextlib
import itertools
import os
import shutil
import signal
import time
from random import Random

from tests.promises.hosts import NAMES, named
from tests.support.disk_cache import damage_entries, entries, extents
from tools.local_cluster import wait_until

CUTS = ("cut", "mute", "deafen")
DISKS = ("old", "empty", "corrupt")
CACHES = ("old", "truncated", "corrupt")
ACTIONS = {
    "worker": ("kill", "kill", "pause", "pause", *DISKS, "rot"),
    "supervisor": ("kill", "pause"),
    "host": ("old", "empty", *CUTS),
    "meta": ("pause", *DISKS, *CUTS),
    "coordinator": ("pause", *DISKS, *CUTS),
    "store": ("kill", "pause", "cut"),
    "all": ("kill", "split", "split one way"),
}
HARMLESS = ("worker", "supervisor", "host", "meta")
LENGTHS_S = (0.3, 1.5, 3, 7, 12)


class Faults:
    def __init__(self, hosts, recorder, random):
        self.hosts, self.recorder, self.random = hosts, recorder, random
        self.old_disks = hosts.folder / "old-disks"
        self.of_caches = Random(str(random.getstate()))  # Leaves a seed its other faults.

    def run(self, seconds, roles, lengths):
        self.copy_disks()  # On a busy machine this takes as long as a short run.
        draw, end = self.random, time.time() + seconds
        chosen = [(action, role) for role in roles for action in ACTIONS[role]]
        if not self.hosts.is_isolated:
            chosen = [(action, role) for action, role in chosen if not action.startswith(("split", *CUTS))]
        lengths = lengths or [length for length in LENGTHS_S if length < seconds / 6]
        while chosen:
            for action, role in draw.sample(chosen, len(chosen)):
                time.sleep(draw.uniform(0.1, 0.5) * lengths[-1] ** 0.7)
                if (start := time.time()) > end:
                    return self.spoil_caches() if "worker" in roles else None
                name = draw.choice(named(role if role in ("meta", "coordinator", "store") else "host"))
                self.inject(action, role, name, draw.choice(lengths))
                fault = {"name": f"{action} {role}", "node": name, "harmless": role in HARMLESS}
                self.recorder.add(kind="fault", **fault, start=start, end=time.time())
            self.copy_disks()
        time.sleep(seconds)

    def spoil_caches(self):
        """Even in the shortest run, workers come back with each kind of bad cache while clients go on."""
        for action in CACHES:
            wait_until(lambda action=action: self.spoil_cache(action), "a worker with a cache")

    def spoil_cache(self, action):
        start = time.time()
        workers = [(host, *worker) for host in named("host") for worker in self.hosts.workers(host).items()]
        if not (warm := [w for w in workers if "naps" not in w[2].name and any(entries(w[2]))]):
            return False
        host, pid, folder = self.of_caches.choice(warm)
        self.restart_worker(action, host, pid, folder)
        fault = {"name": f"{action} worker", "node": host, "harmless": True, "paths": {f"{action} caches": [pid]}}
        self.recorder.add(kind="fault", **fault, start=start, end=time.time())
        time.sleep(LENGTHS_S[0])
        return True

    def copy_disks(self):
        shutil.rmtree(self.old_disks, ignore_errors=True)
        for name in NAMES[1:]:
            with contextlib.suppress(OSError):  # Files come and go, so the copy is a torn one.
                shutil.copytree(self.hosts.folder / name, self.old_disks / name)

    def inject(self, action, role, name, length):
        hosts = self.hosts
        if action.startswith(("split", *CUTS)):
            self.partition(action, name, length)
        elif role == "all":
            hosts.kill_all()
            for name in NAMES[1:]:
                self.spoil(self.random.choice(DISKS), hosts.folder / name)
            for name in self.random.sample(NAMES, len(NAMES)):
                hosts.start(name)
        elif role == "worker":
            self.strike_worker(action, name, length)
        elif action == "pause":
            with self.paused(hosts.processes[name].pid):
                time.sleep(length)
        else:
            hosts.kill_node(name)
            if role == "host":
                hosts.kill(*hosts.workers(name))
            self.spoil(action, hosts.folder / name)
            time.sleep(length)
            hosts.start(name)

    def partition(self, action, name, length):
        side = self.random.sample(NAMES, self.random.randint(2, 4)) if action.startswith("split") else [name]
        outward = list(itertools.product(side, set(NAMES) - set(side)))
        inward = [(receiver, sender) for sender, receiver in outward]
        links = {"mute": outward, "split one way": outward, "deafen": inward}.get(action, outward + inward)
        self.hosts.network.set_cut(links, True)
        time.sleep(length)
        self.hosts.network.set_cut(links, False)

    def strike_worker(self, action, host, length):
        if not (workers := self.hosts.workers(host)):
            return
        pid, folder = self.random.choice(sorted(workers.items()))
        if action == "rot":
            self.spoil("corrupt", folder)
        elif action == "pause":
            self.hosts.struck.add(pid)  # Its supervisor may lose patience.
            with self.paused(pid):
                time.sleep(length)
        else:
            self.restart_worker(action, host, pid, folder)

    def restart_worker(self, action, host, pid, folder):
        with self.paused(self.hosts.processes[host].pid):  # Or it would replace the worker before its disk is spoilt.
            self.hosts.kill(pid)
            self.spoil(action, folder)

    @contextlib.contextmanager
    def paused(self, pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
        yield
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)

    def spoil(self, action, folder):
        if action in ("old", "empty"):
            shutil.rmtree(folder, ignore_errors=True)
        if action == "old" and (copy := self.old_disks / folder.relative_to(self.hosts.folder)).exists():
            shutil.copytree(copy, folder, dirs_exist_ok=True)
        for path in extents(folder) if action == "truncated" else ():
            size = path.stat().st_size  # Its list of entries is a few KB at the end.
            os.truncate(path, size - self.of_caches.randint(0, min(size, self.of_caches.choice([2000, size]))))
        if action == "corrupt":
            damage_entries(folder, self.of_caches)
            for path in folder.rglob("*"):
                with contextlib.suppress(OSError):
                    if path.is_file() and path.suffix != ".log" and (size := path.stat().st_size):
                        with path.open("r+b") as file:
                            file.seek(int.from_bytes(os.urandom(4)) % size)
                            file.write(os.urandom(16))
