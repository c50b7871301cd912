"""The benchmark's runs. Each checks every answer before it prints a figure."""

import math
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import timedelta
from functools import cached_property, partial
from itertools import repeat

from bench.dashboards import dashboards, sales
from bench.harness import traffic
from bench.harness.clickhouse import ClickHouse
from bench.harness.contest import Contest, cores_besides, pinned
from bench.harness.oracle import Oracle
from bench.harness.peers import DuckDBNative, DuckDBOnParquet
from bench.harness.report import latencies_of, percentile_ms, print_run, print_shapes
from bench.harness.traffic import Engine
from bench.harness.varve_cluster import Varve, watch_usage
from tools.local_cluster import Cluster, wait_until

LOAD_PERIOD_S = 2
P99_LIMIT_MS = 1000
# The search for the highest rate ends once a rate that held and one that did not are this close.
RATE_PRECISION = 1.15
REPEATS = 500
PAUSE_S = 5
PEERS: dict[str, Callable[[sales.Sales], Engine]] = {
    "duckdb-parquet": DuckDBOnParquet,
    "duckdb": lambda data: DuckDBNative(data.native_copy),
    "clickhouse": ClickHouse,
}


@dataclass
class Bench:
    cluster: Cluster
    data: sales.Sales
    oracle: Oracle
    cores: list[int]
    seconds: float
    seed: int
    settings: tuple[str, ...] = ()
    peers: tuple[str, ...] = ()
    shapes: dashboards.Shapes = field(default_factory=dashboards.SHAPES.copy)

    @cached_property
    def contest(self) -> Contest:
        queries = partial(dashboards.fresh_queries, shapes=self.shapes)
        return Contest(self.cluster, self.cores, queries, self.oracle.check)

    @property
    def other_cores(self) -> list[int]:
        return cores_besides(self.cores)

    def varve(self, reuse: bool) -> Varve:
        return Varve(tuple(self.cluster.dsns), (f"result_reuse = {reuse}", *self.settings))

    def engines(self) -> list[Engine]:
        return [self.varve(reuse=False), *(PEERS[name](self.data) for name in self.peers)]

    def warm_up(self) -> None:
        """Varve reads the dashboards' months once. Then every engine runs queries other than those measured."""
        first = sales.LAST_DAY - timedelta(dashboards.WINDOW_ENDS + dashboards.LONGEST_WINDOW)
        self.cluster.sql(f"SELECT min(hash(COLUMNS(*))) FROM sales WHERE sale_date >= DATE '{first}'")
        for engine in self.engines():
            self.oracle.check(self.contest.closed_loop(engine, self.seconds / 3, f"warm-up {self.seed}"))

    def capacity(self, rounds: int) -> None:
        """With reuse off."""
        self.contest.capacity(self.engines(), rounds, self.seconds, self.seed)

    def alone(self) -> None:
        """One query at a time. The peers keep their setting of one thread a query."""
        for engine in self.engines():
            replies = self.contest.closed_loop(engine, self.seconds / 3, f"alone {self.seed}", clients=1)
            self.oracle.check(replies)
            print_shapes(f"Alone, {engine.name}", replies)

    def repeated(self) -> None:
        """One client sends each query many times in a row, with reuse on and no loads."""
        replies = []
        with pinned(self.other_cores):
            client = self.varve(reuse=True).connect(0)
            for query in dashboards.draw_dashboard(random.Random(self.seed), self.shapes):
                replies += [traffic.ask(client, same, time.monotonic()) for same in repeat(query, REPEATS + 1)][1:]
        self.oracle.check(replies)
        median, p99 = (percentile_ms(latencies_of(replies), share) for share in (0.5, 0.99))
        print_shapes(f"Repeated: median {median:.3f} ms, p99 {p99:.3f} ms; by shape", replies)

    def highest_rate(self, first_rate: float, reuse: bool) -> float:
        """Doubles the open loop's rate until its p99 passes the limit, and then narrows down."""
        held, failed, rate = 0.0, math.inf, first_rate
        while failed > held * RATE_PRECISION and rate >= 1:
            if self.open_loop(rate, reuse) < P99_LIMIT_MS:
                held = rate
            else:
                failed = rate
            rate = min(2 * held, (held + failed) / 2) if held else rate / 2
        print(f"Highest rate with p99 under {P99_LIMIT_MS} ms, reuse {'on' if reuse else 'off'}: {held:g} queries/s")
        return held

    def open_loop(self, rate: float, reuse: bool, disturbed: bool = False) -> float:
        """With a load every 2 s; gives the p99 in ms. If `disturbed`, the warehouse grows by half, then the owner of
        the newest large file is killed, and then it is paused."""
        seconds = self.seconds * (2 if disturbed else 1)
        schedule = dashboards.arrivals(f"{self.seed}/{self.oracle.loads}", rate, seconds)
        files = [self.data.load_file(self.oracle.loads + n) for n in range(int(seconds / LOAD_PERIOD_S))]
        [(workers,)] = self.cluster.sql("SELECT size FROM sys.warehouses WHERE name = 'main'")
        start = time.monotonic() + traffic.LEAD_SECONDS * (1 + rate / 2000)

        def keep_loading() -> list[int]:
            versions = []
            for number, file in enumerate(files):
                traffic.sleep_until(start + number * LOAD_PERIOD_S)
                versions.append(self.cluster.load("sales", file))
            return versions

        def strike_owner(strike: Callable[[str], int]) -> str | None:
            """After growth the supervisor restarts the earlier workers in turn, so the owner may have just ended."""
            [(owner,)] = self.cluster.sql("""SELECT owner FROM sys.files WHERE table_name = 'sales'
                                             ORDER BY row_count > 100000 DESC, file_id DESC LIMIT 1""")
            try:
                strike(owner)
            except ProcessLookupError:
                return None
            return str(owner)

        def disturb() -> None:
            traffic.sleep_until(start + seconds / 8)
            self.cluster.resize(workers + (workers + 1) // 2)
            traffic.sleep_until(start + seconds / 2)
            wait_until(partial(strike_owner, self.cluster.kill), "a worker to kill")
            traffic.sleep_until(start + seconds * 3 / 4)
            paused = wait_until(partial(strike_owner, self.cluster.pause), "a worker to pause")
            time.sleep(min(PAUSE_S, seconds / 8))
            self.cluster.resume(paused)

        with pinned(self.other_cores), watch_usage(self.cluster, start) as usage, ThreadPoolExecutor() as pool:
            loads = pool.submit(keep_loading)
            disturbance = pool.submit(disturb if disturbed else lambda: None)
            replies = traffic.open_loop(self.varve(reuse), schedule, start)
            disturbance.result()
        versions = loads.result()
        for version in versions:
            self.oracle.note_load(version)
        self.oracle.check(replies)
        title = f"Open loop at {rate:g}/s, reuse {'on' if reuse else 'off'}"
        print_run(title + (", with a resize, a kill and a pause" if disturbed else ""), replies, seconds, usage)
        loaded = self.cluster.sql("SELECT sum(bytes) FROM sys.files WHERE added_version >= %s", [versions[0]])[0][0]
        seen = len({reply.version for reply in replies})
        print(f"    {len(versions)} loads wrote {loaded / 10**6:.2f} MB; the replies were at {seen} versions")
        self.cluster.resize(workers)
        return percentile_ms(latencies_of(replies), 0.99)
