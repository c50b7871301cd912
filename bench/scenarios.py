"""The benchmark's runs. Each checks every answer before it prints a figure."""

import os
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import timedelta
from multiprocessing import get_context

import psutil

from bench import dashboards, sales, traffic
from bench.oracle import Oracle
from bench.peers import DuckDBNative, DuckDBOnParquet
from bench.report import print_run, print_shapes
from bench.traffic import Engine, Reply
from bench.varve_cluster import Varve, watch_usage
from tools.local_cluster import Cluster

LOAD_PERIOD_S = 2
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


@dataclass
class Bench:
    cluster: Cluster
    data: sales.Sales
    oracle: Oracle
    cores: list[int]
    seconds: float
    seed: int
    settings: tuple[str, ...] = ()
    with_peers: bool = True
    _peers: dict[str, ProcessPoolExecutor] = field(default_factory=dict)

    @property
    def other_cores(self) -> list[int]:
        return sorted(os.sched_getaffinity(0) - set(self.cores)) or self.cores

    def varve(self, reuse: bool) -> Varve:
        return Varve(tuple(self.cluster.dsns), (f"result_reuse = {reuse}", *self.settings))

    def engines(self) -> list[Engine]:
        peers: list[Engine] = [DuckDBOnParquet(self.data), DuckDBNative(self.data)] if self.with_peers else []
        return [self.varve(reuse=False), *peers]

    def warm_up(self) -> None:
        """Varve reads the dashboards' months once. Then every engine runs queries other than those measured."""
        first = sales.LAST_DAY - timedelta(dashboards.WINDOW_ENDS + dashboards.LONGEST_WINDOW)
        self.cluster.sql(f"SELECT min(hash(COLUMNS(*))) FROM sales WHERE sale_date >= DATE '{first}'")
        for engine in self.engines():
            self.oracle.check(self.closed_loop(engine, self.seconds / 3, f"warm-up {self.seed}"))

    def closed_loop(self, engine: Engine, seconds: float, seed: str, clients: int | None = None) -> list[Reply]:
        if isinstance(engine, Varve):
            with pinned(self.other_cores):
                return traffic.closed_loop(engine, clients or len(self.cores) * CLIENTS_PER_CORE, seconds, seed)
        run = self.peer_process(engine).submit(traffic.closed_loop, engine, clients or len(self.cores), seconds, seed)
        return run.result()

    def peer_process(self, peer: Engine) -> ProcessPoolExecutor:
        """Its own, so that its memory can be told apart, and kept, so that it stays warm."""
        if peer.name not in self._peers:
            self._peers[peer.name] = ProcessPoolExecutor(1, get_context("spawn"), os.sched_setaffinity, (0, self.cores))
        return self._peers[peer.name]

    def processes_of(self, engine: Engine) -> Cluster | psutil.Process:
        if isinstance(engine, Varve):
            return self.cluster
        return psutil.Process(self.peer_process(engine).submit(os.getpid).result())

    def capacity(self, rounds: int) -> None:
        """The engines take turns at the same queries, with reuse off."""
        for number in range(1, rounds + 1):
            for engine in self.engines():
                with watch_usage(self.processes_of(engine)) as usage:
                    replies = self.closed_loop(engine, self.seconds, f"{self.seed}/{number}")
                self.oracle.check(replies)
                print_run(f"Closed loop {number}, {engine.name}", replies, self.seconds, usage)

    def alone(self) -> None:
        """One query at a time. The peers keep their setting of one thread a query."""
        for engine in self.engines():
            replies = self.closed_loop(engine, self.seconds / 3, f"alone {self.seed}", clients=1)
            self.oracle.check(replies)
            print_shapes(f"Alone, {engine.name}", replies)

    def open_loop(self, rate: float, reuse: bool, disturbed: bool) -> None:
        """With a load every 2 s. If `disturbed`, the warehouse grows by half, and later a worker is killed."""
        seconds = self.seconds * (2 if disturbed else 1)
        schedule = dashboards.arrivals(f"{self.seed}/{self.oracle.loads}", rate, seconds)
        files = [self.data.load_file(self.oracle.loads + n) for n in range(int(seconds / LOAD_PERIOD_S))]
        workers = len(self.cluster.nodes("worker"))
        start = time.monotonic() + traffic.LEAD_SECONDS

        def keep_loading() -> list[int]:
            versions = []
            for number, file in enumerate(files):
                traffic.sleep_until(start + number * LOAD_PERIOD_S)
                versions.append(self.cluster.load("sales", file))
            return versions

        def disturb() -> None:
            traffic.sleep_until(start + seconds / 3)
            self.cluster.resize(workers + (workers + 1) // 2)
            traffic.sleep_until(start + seconds * 2 / 3)
            busiest = (
                "SELECT owner FROM sys.files WHERE table_name = 'sales' ORDER BY row_count > 10000 DESC, file_id DESC"
            )
            self.cluster.kill(self.cluster.sql(busiest)[0][0])

        with pinned(self.other_cores), watch_usage(self.cluster) as usage, ThreadPoolExecutor() as pool:
            loads = pool.submit(keep_loading)
            disturbance = pool.submit(disturb if disturbed else lambda: None)
            replies = traffic.open_loop(self.varve(reuse), schedule, start)
            disturbance.result()
        versions = loads.result()
        for version in versions:
            self.oracle.note_load(version)
        self.oracle.check(replies)
        title = f"Open loop at {rate:g}/s, reuse {'on' if reuse else 'off'}"
        print_run(title + (", with a resize and a kill" if disturbed else ""), replies, seconds, usage)
        loaded = self.cluster.sql("SELECT sum(bytes) FROM sys.files WHERE added_version >= %s", [versions[0]])[0][0]
        seen = len({reply.version for reply in replies})
        print(f"    {len(versions)} loads wrote {loaded / 10**6:.2f} MB; the replies were at {seen} versions")
        self.cluster.resize(workers)
