"""Thousands of connections, with loads and resizes, on whatever catalog an earlier run left in --dir."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count

from bench.scale.catalog import SALES
from bench.scale.processes import cores_text, cpu_seconds, memory_mb
from bench.scale.tables import Questions
from bench.scale.users import Users
from tools.local_cluster import Cluster

FILES_READ = (1, 3, 10, 10, 30)
SIZES = (12, 8)
RESIZE_PERIOD_S = 10
AFTER_KILL_S = 12


@contextmanager
def repeating(period_s: float, action: Callable[[int], object]) -> Iterator[None]:
    stop = threading.Event()

    def work() -> None:
        for turn in count():
            start = time.monotonic()
            action(turn)
            if stop.wait(start + period_s - time.monotonic()):
                return

    with ThreadPoolExecutor(1) as pool:
        worker = pool.submit(work)
        try:
            yield
        finally:
            stop.set()
            worker.result()


def lose_coordinator(cluster: Cluster, connections: int, questions: Questions, rate: float) -> None:
    """All of the connections are to the one that dies."""
    with closing(Users(cluster.dsns[:1], connections, rate, spare=cluster.dsns[1])) as users:
        with users.asking(questions, rate) as record:
            time.sleep(2)
            killed = time.monotonic()
            cluster.kill("coordinator-0")
            time.sleep(AFTER_KILL_S)
        last = max(record.reconnected) - killed
        print(f"{len(record.reconnected):,} reconnected and were answered within {last:.1f} s: {record.summary()}")
    cluster.start_node("coordinator-0")


def run(cluster: Cluster, connections: int, rates: Sequence[float], seconds: float) -> None:
    SALES.create(cluster)
    [(files,)] = cluster.sql("SELECT file_count FROM sys.tables WHERE table_name = 'sales'")
    questions = Questions(SALES, FILES_READ)
    for coordinator in range(len(cluster.dsns)):
        cluster.sql(SALES.question(0, SALES.files).sql, coordinator=coordinator)
    pids = [node.pid for node in cluster.nodes("coordinator")]
    before = sum(map(memory_mb, pids))
    with closing(Users(cluster.dsns, connections, max(rates))) as users:
        print(f"{connections:,} connections, {files:,} files")
        print(f"  new and idle: {1000 * (sum(map(memory_mb, pids)) - before) / connections:.1f} KB each")
        for rate in rates:
            cpu = cpu_seconds(cluster)
            with (
                repeating(1, lambda _: cluster.sql(SALES.small_insert())),
                repeating(RESIZE_PERIOD_S, lambda turn: cluster.resize(SIZES[turn % 2])),
            ):
                record = users.ask_for(seconds, questions, rate)
            print(f"  {rate:.0f} a second: {record.summary()}; {cores_text(cpu_seconds(cluster) - cpu, seconds)}")
            print(f"    idle again: {1000 * (sum(map(memory_mb, pids)) - before) / connections:.1f} KB each")
    lose_coordinator(cluster, connections, questions, rates[0])
