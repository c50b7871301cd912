"""Faults, one at a time, on a cluster of this host."""

import contextlib
import os
import shutil
import signal
import time

from tools.local_cluster import wait_until

LEAST_WORKERS = 3
FAULTS = (
    *((action, "worker") for action in ("kill", "pause", "old", "empty", "corrupt", "rot", "resize", "resize")),
    *((action, "meta") for action in ("pause", "old", "empty", "corrupt")),
    *((action, "coordinator") for action in ("pause", "old", "empty", "corrupt")),
    *((action, role) for action in ("kill", "pause") for role in ("store", "host")),
    ("kill", "all"),
)


def is_harmless(role):
    return role in ("worker", "meta", "host")


class Faults:
    def __init__(self, cluster, recorder, random):
        self.cluster, self.recorder, self.random = cluster, recorder, random
        self.old_disks = cluster.dir / "old-disks"

    def lasting_nodes(self):
        """Those that no resize removes."""
        nodes = [*self.cluster.nodes(), *self.cluster.nodes("host")]
        return {n.name: n for n in nodes if n.role != "worker" or int(n.name.rsplit("-")[-1]) < LEAST_WORKERS}

    def run(self, seconds, roles):
        end = time.time() + seconds
        chosen = [fault for fault in FAULTS if fault[1] in roles]
        before = self.lasting_nodes()
        while chosen:
            for node in before.values():
                if node.role in ("worker", "meta", "coordinator"):
                    with contextlib.suppress(OSError):  # Files come and go, so the copy is a torn one.
                        shutil.copytree(node.dir, self.old_disks / node.name, dirs_exist_ok=True)
            for action, role in self.random.sample(chosen, len(chosen)):
                time.sleep(self.random.uniform(0.5, 2.5))
                if time.time() > end:
                    return
                victim = self.random.choice([node for node in before.values() if role in (node.role, "all")])
                start = time.time()
                self.inject(action, role, victim)
                self.recorder.add(
                    kind="fault", action=action, role=role, node=victim.name, sent=start, received=time.time()
                )
                after = self.lasting_nodes()
                killed = action not in ("pause", "rot", "resize")
                for name, node in after.items():
                    excused = killed and (
                        role == "all" or name == victim.name or (role, node.role) == ("host", "worker")
                    )
                    if not excused and name in before and before[name].pid not in (None, node.pid):
                        self.recorder.add(kind="crash", node=name, sent=start, received=time.time())
                before = after
        time.sleep(seconds)

    def inject(self, action, role, victim):
        cluster, length = self.cluster, self.random.choice([0.3, 1.5, 3, 7])
        if role == "all":
            nodes = cluster.nodes()
            cluster.kill_all()
            for node in nodes:
                if node.role != "store":
                    self.spoil(self.random.choice(["old", "empty", "corrupt"]), node)
            cluster.up()
        elif action == "resize":
            cluster.sql(f"ALTER WAREHOUSE main SET SIZE = {self.random.randint(LEAST_WORKERS, 6)}")
        elif action == "rot":
            self.spoil("corrupt", victim)
        elif action == "pause":
            pid = cluster.pause(victim.name)
            time.sleep(length)
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        elif role == "worker":
            cluster.pause("host")  # Or it would replace the worker before its disk is spoilt.
            pid = cluster.kill(victim.name)
            self.spoil(action, victim)
            cluster.resume("host")
            wait_until(lambda: cluster.node(victim.name).pid not in (None, pid), "a new worker")
        else:
            cluster.kill(victim.name)
            self.spoil(action, victim)
            time.sleep(length / 2)
            cluster.start_node(victim.name)
        wait_until(lambda: all(n.pid for n in self.lasting_nodes().values() if n.role == "worker"), "the workers")

    def spoil(self, action, node):
        if action in ("old", "empty"):
            shutil.rmtree(node.dir, ignore_errors=True)
        if action == "old" and (self.old_disks / node.name).exists():
            shutil.copytree(self.old_disks / node.name, node.dir, dirs_exist_ok=True)
        if action == "corrupt":
            for path in node.dir.rglob("*"):
                with contextlib.suppress(OSError):
                    if path.is_file() and path.suffix != ".log" and (size := path.stat().st_size):
                        with path.open("r+b") as file:
                            file.seek(int.from_bytes(os.urandom(4)) % size)
                            file.write(os.urandom(16))
