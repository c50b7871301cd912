"""The faults. Each is a context manager that breaks something on entry, and mends it on exit.

A harmless fault must fail no operation. A disruptive one may, until the cluster has had time to recover.
"""

import contextlib
import itertools
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random
from typing import Any

from tests.faults.deployment import COORDINATORS, METAS, NODES, SUPERVISORS
from tests.support.disk_cache import damage_entries


@dataclass(frozen=True)
class Fault:
    name: str
    inject: Any
    harmless: bool
    needs: str | None  # The option of `run` that provides what it needs.
    seconds: float | None  # How long it lasts, if that is not left to chance.


FAULTS = []
CLOCK_JUMP_S = 60
# A silent worker's work is reissued after 400 ms.
STUTTER_PAUSED_S, STUTTER_AWAKE_S = (0.4, 0.55), (0.05, 0.2)


def fault(*, harmless=False, needs=None, seconds=None):
    def register(function):
        FAULTS.append(Fault(function.__name__, contextlib.contextmanager(function), harmless, needs, seconds))

    return register


def killed(cluster, names, kill=None, then=lambda _: None):
    for name in names:
        (kill or cluster.kill)(name)
    for name in names:
        then(name)
    yield
    for name in names:
        cluster.start(name)


def paused(pids):
    def send(number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    send(signal.SIGSTOP)
    yield
    send(signal.SIGCONT)


def cut(cluster, senders, receivers, both_ways):
    links = {*itertools.product(senders, receivers), *(itertools.product(receivers, senders) if both_ways else ())}
    cluster.hosts.set_cut(links, True)
    yield
    cluster.hosts.set_cut(links, False)


def empty(folder):
    for child in list(folder.iterdir()):
        shutil.rmtree(child) if child.is_dir() else child.unlink()


def others(names):
    return [name for name in NODES if name not in names]


def any_worker(cluster, random):
    pids = [pid for name in SUPERVISORS for pid in cluster.workers(name)]
    return random.sample(pids, min(1, len(pids)))


def copy_while_in_use(source, target):
    with contextlib.suppress(shutil.Error):
        shutil.copytree(source, target, dirs_exist_ok=True)


def save_disks(cluster):
    """For `roll_back_disk`."""
    for name in others(["store"]):
        copy_while_in_use(cluster.disk(name), cluster.folder / "saved" / name)


@fault(harmless=True)
def kill_worker(cluster, random):
    for pid in any_worker(cluster, random):
        cluster.kill_worker(pid)
    yield


@fault(harmless=True)
def pause_worker(cluster, random):
    yield from paused(any_worker(cluster, random))


@fault(harmless=True, seconds=6)
def stutter_workers(cluster, random):
    """Half of them keep waking just after their work was reissued, so both copies of it reach running queries."""
    pids = [pid for name in SUPERVISORS for pid in cluster.workers(name)]
    over = threading.Event()

    def stutter(pid):
        while not over.wait(random.uniform(*STUTTER_AWAKE_S)):
            with contextlib.contextmanager(paused)([pid]):
                over.wait(random.uniform(*STUTTER_PAUSED_S))

    with ThreadPoolExecutor(len(pids) + 1) as pool:
        stutters = pool.map(stutter, random.sample(pids, (len(pids) + 1) // 2))
        try:
            yield
        finally:
            over.set()
        list(stutters)


@fault(harmless=True)
def kill_supervisor(cluster, random):
    yield from killed(cluster, [random.choice(SUPERVISORS)])


@fault(harmless=True)
def pause_supervisor(cluster, random):
    yield from paused([cluster.pid(random.choice(SUPERVISORS))])


@fault(harmless=True)
def kill_replica(cluster, random):
    """Writers prefer the first replica, so it is hit most."""
    yield from killed(cluster, random.choices(METAS, [4, 1, 1]))


@fault(harmless=True)
def pause_replica(cluster, random):
    yield from paused([cluster.pid(*random.choices(METAS, [4, 1, 1]))])


@fault(harmless=True)
def empty_disk(cluster, random):
    names = [random.choice(METAS), random.choice(SUPERVISORS)]
    yield from killed(cluster, names, cluster.kill_host, lambda name: empty(cluster.disk(name)))


@fault(harmless=True)
def roll_back_disk(cluster, random):
    def restore(name):
        empty(cluster.disk(name))
        shutil.copytree(cluster.folder / "saved" / name, cluster.disk(name), dirs_exist_ok=True)

    yield from killed(cluster, [random.choice(METAS), random.choice(SUPERVISORS)], cluster.kill_host, restore)


@fault(harmless=True)
def corrupt_caches(cluster, random):
    """Half the workers are restarted too, or they would answer from memory."""
    for name in SUPERVISORS:
        damage_entries(cluster.disk(name), Random(name))
        for folder, _, files in os.walk(cluster.disk(name)):
            for path in (os.path.join(folder, file) for file in files if not file.endswith((".log", ".lock"))):
                with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                    file.seek(random.randrange(os.path.getsize(path) or 1))
                    file.write(random.randbytes(4)) if random.random() < 0.8 else file.truncate()
        for pid in cluster.workers(name)[::2]:
            cluster.kill_worker(pid)
    yield


@fault(harmless=True, needs="isolated")
def fill_cache_disk(cluster, random):
    """One worker has to start on the full disk."""
    name = random.choice(SUPERVISORS)
    filler = cluster.disk(name) / "filler"
    with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    for pid in cluster.workers(name)[:1]:
        cluster.kill_worker(pid)
    yield
    filler.unlink(missing_ok=True)


@fault(harmless=True, needs="isolated")
def cut_off_replica(cluster, random):
    names = random.choices(METAS, [4, 1, 1])
    yield from cut(cluster, *random.sample([names, others(names)], 2), both_ways=random.random() < 0.5)


@fault(harmless=True, needs="faketime")
def jump_clocks(cluster, random):
    """Of one, two or all replicas, and of a coordinator: forward or backward, and back again."""
    names = [*random.sample(METAS, random.randint(1, len(METAS))), random.choice(COORDINATORS)]
    seconds = random.choice([CLOCK_JUMP_S, -CLOCK_JUMP_S])
    for name in names:
        cluster.set_clock(name, seconds)
    yield
    for name in names:
        cluster.set_clock(name, 0)


@fault(needs="power_loss")
def store_loses_power(cluster, _):
    yield from killed(cluster, ["store"], then=lambda _: cluster.store_disk.lose_power())


@fault()
def kill_coordinator(cluster, random):
    yield from killed(cluster, [random.choice(COORDINATORS)])


@fault()
def pause_coordinator(cluster, random):
    yield from paused([cluster.pid(random.choice(COORDINATORS))])


@fault(seconds=12)
def sleep_past_lease(cluster, random):
    """A coordinator and a worker wake to find the lease closed, their versions expired and the files deleted."""
    yield from paused([cluster.pid(random.choice(COORDINATORS)), *any_worker(cluster, random)])


@fault()
def kill_store(cluster, _):
    yield from killed(cluster, ["store"])


@fault(seconds=12)
def pause_store(cluster, _):
    """For longer than a commit waits, so some are given up on, and land afterwards."""
    yield from paused([cluster.pid("store")])


@fault()
def pause_majority(cluster, random):
    yield from paused([cluster.pid(name) for name in random.sample(METAS, 2)])


@fault()
def empty_all_replicas(cluster, _):
    yield from killed(cluster, METAS, then=lambda name: empty(cluster.disk(name)))


@fault()
def kill_all_workers(cluster, _):
    yield from killed(cluster, SUPERVISORS, cluster.kill_host)


@fault()
def kill_everything(cluster, random):
    """Only the store keeps its disk, and if that can lose power, only what was synced."""

    def lose_disk(name):
        if name != "store":
            empty(cluster.disk(name))
        elif cluster.store_disk:
            cluster.store_disk.lose_power()

    yield from killed(cluster, random.sample(NODES, len(NODES)), cluster.kill_host, lose_disk)


@fault(needs="isolated")
def partition(cluster, random):
    side = random.sample(NODES, random.randint(1, len(NODES) // 2))
    yield from cut(cluster, side, others(side), both_ways=True)


@fault(needs="isolated")
def one_way_partition(cluster, random):
    side = random.sample(NODES, random.randint(1, len(NODES) - 1))
    yield from cut(cluster, side, others(side), both_ways=False)


@fault(needs="isolated")
def strand_coordinator(cluster, random):
    """It keeps one replica, the store and the workers: all that it needs to answer from an old version."""
    kept = random.choice(METAS)
    stranded = [random.choice(COORDINATORS), kept]
    yield from cut(cluster, stranded, [name for name in METAS + COORDINATORS if name not in stranded], both_ways=True)
