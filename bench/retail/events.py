"""What happens to the warehouse during a run. Seconds count from the end of the warm-up, as the report's do."""

import random
import time
from dataclasses import dataclass

from bench.harness.traffic import sleep_until
from tools.local_cluster import Cluster


@dataclass(frozen=True)
class Resize:
    second: float
    workers: int

    def apply(self, cluster: Cluster) -> str:
        try:
            cluster.resize(self.workers)
        except TimeoutError:  # The run's figures matter all the more.
            return f"did not reach {self.workers} workers"
        return f"resized to {self.workers} workers"


@dataclass(frozen=True)
class Kill:
    """The supervisor replaces the worker."""

    second: float

    def apply(self, cluster: Cluster) -> str:
        running = [node.name for node in cluster.nodes("worker") if node.state == "running"]
        victim = random.Random(self.second).choice(running)
        cluster.kill(victim)
        return f"killed {victim}"


def resize(text: str) -> Resize:
    second, workers = text.split(":")
    return Resize(float(second), int(workers))


def kill(text: str) -> Kill:
    return Kill(float(text))


def bring_about(event: Resize | Kill, cluster: Cluster, start: float) -> str:
    """Waits for the event's second, and gives its line of the report."""
    sleep_until(start + event.second)
    began = time.monotonic()
    outcome = event.apply(cluster)
    return f"At {began - start:.0f} s: {outcome}, in {time.monotonic() - began:.1f} s"
