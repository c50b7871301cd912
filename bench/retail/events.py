"""What happens to the warehouse during a run. Seconds count from the end of the warm-up, as the report's do."""

import os
import random
import re
import shutil
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass

from bench.harness.traffic import sleep_until
from tools.local_cluster import Cluster, Node, wait_until

WARMED = re.compile(r"warmed with (\d+) KB")
STATE = "SELECT state FROM sys.workers WHERE name = %s"


def victim(cluster: Cluster, second: float) -> Node:
    return random.Random(second).choice([node for node in cluster.nodes("worker") if node.state == "running"])


def pulled(workers: list[Node]) -> str:
    """What these workers took from their peers at their last start."""
    kilobytes = sum(int(found[-1]) for node in workers if (found := WARMED.findall(node.log())))
    return f"{kilobytes * 1024 / 1e9:.2f} GB from peers"


@dataclass(frozen=True)
class Resize:
    second: float
    workers: int

    def apply(self, cluster: Cluster) -> str:
        before = {node.name for node in cluster.nodes("worker")}
        try:
            cluster.resize(self.workers)
        except TimeoutError:  # The run's figures matter all the more.
            return f"did not reach {self.workers} workers"
        new = [node for node in cluster.nodes("worker") if node.name not in before]
        return f"resized to {self.workers} workers" + (f" with {pulled(new)}" if new else "")


@dataclass(frozen=True)
class Kill:
    """The supervisor replaces the worker."""

    second: float
    loses_disk: bool = False
    of_all: bool = False

    def apply(self, cluster: Cluster) -> str:
        nodes = cluster.nodes("worker") if self.of_all else [victim(cluster, self.second)]
        pids = [node.pid for node in nodes if node.pid]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)  # A replacement starts too soon for the cache to go afterwards.
        try:
            for node in nodes if self.loses_disk else ():
                (node.dir / "data" / "cache").rename(node.dir / "lost")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        for node in nodes:
            shutil.rmtree(node.dir / "lost", ignore_errors=True)
        wait_until(lambda: not {None, *pids} & {node.pid for node in cluster.nodes("worker")}, "the replacements")
        wait_until(lambda: all(cluster.sql(STATE, [node.name]) == [("ready",)] for node in nodes), "them to be ready")
        names = "all workers" if self.of_all else nodes[0].name
        return f"killed {names}{' and emptied the disk' if self.loses_disk else ''}, and replaced with {pulled(nodes)}"


@dataclass(frozen=True)
class Pause:
    second: float
    seconds: float

    def apply(self, cluster: Cluster) -> str:
        node = victim(cluster, self.second)
        cluster.pause(node.name)
        time.sleep(self.seconds)
        if any(other.pid == node.pid for other in cluster.nodes("worker")):  # The supervisor may have replaced it.
            cluster.resume(node.name)
        return f"paused {node.name}"


type Event = Resize | Kill | Pause


def event(text: str) -> Event:
    """Reads 30:size=12, 60:kill, 90:wipe or 120:pause=20. With kill=all or wipe=all, every worker is replaced."""
    second, _, action = text.partition(":")
    match action.split("="):
        case ["size", workers]:
            return Resize(float(second), int(workers))
        case ["kill" | "wipe" as kind, *whom] if whom in ([], ["all"]):
            return Kill(float(second), loses_disk=kind == "wipe", of_all=bool(whom))
        case ["pause", seconds]:
            return Pause(float(second), float(seconds))
    raise ValueError(text)


def resize(text: str) -> Resize:
    second, workers = text.split(":")
    return Resize(float(second), int(workers))


def kill(text: str) -> Kill:
    return Kill(float(text))


def bring_about(event: Event, cluster: Cluster, start: float) -> str:
    """Waits for the event's second, and gives its line of the report."""
    sleep_until(start + event.second)
    began = time.monotonic()
    outcome = event.apply(cluster)
    return f"At {began - start:.0f} s: {outcome}, in {time.monotonic() - began:.1f} s"


@contextmanager
def during[T](events: Sequence[Event], cluster: Cluster, watch: AbstractContextManager[T]) -> Iterator[T]:
    """Brings the events about while `watch` lasts, and then prints their lines."""
    with ThreadPoolExecutor(max(len(events), 1)) as chores, watch as watched:
        happening = [chores.submit(bring_about, one, cluster, time.monotonic()) for one in events]
        yield watched
    for one in happening:
        print(one.result())
