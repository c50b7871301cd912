"""Varve and its peers take turns on the same cores, in a closed loop."""

import os
import random
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from multiprocessing import get_context

import psutil

from bench.dashboards.dashboards import Query
from bench.harness import traffic
from bench.harness.report import print_run
from bench.harness.traffic import Engine, Reply
from bench.harness.varve_cluster import Varve, watch_usage
from tools.local_cluster import Cluster

# More clients than cores, since a query of Varve's also waits for messages.
CLIENTS_PER_CORE = 2


@contextmanager
def pinned(cores: list[int]) -> Iterator[None]:
    """This thread, and the threads and processes that it starts."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def cores_besides(cores: list[int]) -> list[int]:
    return sorted(os.sched_getaffinity(0) - set(cores)) or cores


def sampled(check: Callable[[list[Reply]], None], size: int | None) -> Callable[[list[Reply]], None]:
    """Checks so many replies of each loop, or all without a size."""
    return lambda replies: check(random.sample(replies, min(size or len(replies), len(replies))))


@dataclass
class Contest:
    cluster: Cluster
    cores: list[int]
    queries: Callable[[str], Iterable[Query]]
    check: Callable[[list[Reply]], None]
    _peers: dict[str, ProcessPoolExecutor] = field(default_factory=dict)

    def closed_loop(self, engine: Engine, seconds: float, seed: str, clients: int | None = None) -> list[Reply]:
        """The replies are not yet checked."""
        if isinstance(engine, Varve):
            with pinned(cores_besides(self.cores)):
                clients = clients or len(self.cores) * CLIENTS_PER_CORE
                return traffic.closed_loop(engine, clients, seconds, seed, self.queries)
        arguments = (engine, clients or len(self.cores), seconds, seed, self.queries)
        return self.peer_process(engine).submit(traffic.closed_loop, *arguments).result()

    def peer_process(self, peer: Engine) -> ProcessPoolExecutor:
        """Its own, so that its memory can be told apart, and kept, so that it stays warm."""
        if peer.name not in self._peers:
            self._peers[peer.name] = ProcessPoolExecutor(1, get_context("spawn"), os.sched_setaffinity, (0, self.cores))
        return self._peers[peer.name]

    def processes_of(self, engine: Engine) -> Cluster | psutil.Process:
        if isinstance(engine, Varve):
            return self.cluster
        return psutil.Process(self.peer_process(engine).submit(os.getpid).result())

    def capacity(self, engines: list[Engine], rounds: int, seconds: float, seed: int) -> None:
        """The engines take turns at the same queries."""
        for number in range(1, rounds + 1):
            for engine in engines:
                with watch_usage(self.processes_of(engine)) as usage:
                    replies = self.closed_loop(engine, seconds, f"{seed}/{number}")
                self.check(replies)
                print_run(f"Closed loop {number}, {engine.name}", replies, seconds, usage)
