"""Cheap tiles over thousands of connections, at several times the capacity, beside another user. It also shows how a
load below capacity fares while the workers' caches are empty. Every answer is checked."""

import argparse
import itertools
import multiprocessing
import os
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psycopg
from psycopg.conninfo import make_conninfo

from bench.harness.report import percentile_ms
from bench.harness.sender import Outcome, Sender, allow_many_connections
from bench.harness.varve_cluster import new_cluster
from tools.local_cluster import Cluster

STORES = 100
GROUPS = 5
TILES_OF_PAGE = 6
TIMELY_S = 1
CALM_LOAD = 0.6
CLOSED_LOOP_CLIENTS = 48
# A queue takes any burst for 3 s, so a surge is judged from here on too.
SETTLED_AFTER_S = 5
RECOVERY_S = 2


class Tile(NamedTuple):
    first: int
    length: int

    @property
    def sql(self) -> str:
        return f"""SELECT kind, count(*), sum(amount) FROM lines WHERE id >= {self.first} AND id < {sum(self)}
            GROUP BY 1 ORDER BY 1"""

    @property
    def answer(self) -> list[tuple[int, int, int]]:
        ids = [range(self.first + (kind - self.first) % GROUPS, sum(self), GROUPS) for kind in range(GROUPS)]
        return [(kind, len(own), (own[0] + own[-1]) * len(own) // 2) for kind, own in enumerate(ids)]


def tiles(rows: int, rng: random.Random) -> Iterator[Tile]:
    """A few stores are far busier than the rest."""
    of_store = rows // STORES
    while True:
        store = int(STORES * rng.random() ** 3) * 37 % (STORES - 3)
        yield Tile(store * of_store + rng.randrange(of_store), rng.randrange(100, 2 * of_store))


def arrivals(rng: random.Random, rate: float, begin: float, end: float) -> Iterator[float]:
    while (begin := begin + rng.expovariate(rate / TILES_OF_PAGE)) < end:
        yield from [begin] * TILES_OF_PAGE


def ask_calmly(dsn: str, rows: int, begin: float, end: float) -> dict[float, float]:
    """Returns how long each of another user's tiles took, by when it was sent. One that fails takes for ever."""
    times = {}
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as db:
        time.sleep(max(begin - time.monotonic(), 0))
        for tile in tiles(rows, random.Random()):
            if (sent := time.monotonic()) > end:
                break
            try:
                assert db.execute(tile.sql.encode()).fetchall() == tile.answer, tile
                times[sent] = time.monotonic() - sent
            except psycopg.errors.InsufficientResources:
                times[sent] = float("inf")
            time.sleep(0.05)
    return times


class Crowd:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.options = options
        self.rng = random.Random(options.seed)
        self.tiles = tiles(options.rows, self.rng)
        self.connections = [cluster.connect(prepare_threshold=None) for _ in range(options.connections)]

    def send(self, dues: Iterator[float], clients: int | None = None) -> list[tuple[float, Outcome]]:
        asked: list[tuple[float, Tile]] = []

        def schedule() -> Iterator[tuple[float, str]]:
            for due, tile in zip(dues, self.tiles, strict=False):
                asked.append((due, tile))
                yield due, tile.sql

        outcomes = Sender(self.connections[:clients], extended=self.options.extended).run(schedule())
        for (_, tile), outcome in zip(asked, outcomes, strict=True):
            assert outcome.rows == tile.answer or str(outcome.error).startswith("53000"), (tile, outcome)
        return [(due, outcome) for (due, _), outcome in zip(asked, outcomes, strict=True)]

    def measure_capacity(self) -> float:
        seconds = self.options.seconds / 4
        end = time.monotonic() + seconds
        replies = self.send(itertools.takewhile(lambda now: now < end, iter(time.monotonic, None)), CLOSED_LOOP_CLIENTS)
        return float(sum(not outcome.error for _, outcome in replies) / seconds)


def describe(replies: list[tuple[float, Outcome]], begin: float, end: float, capacity: float) -> str:
    own = [(due, outcome) for due, outcome in replies if begin <= due < end]
    times = [outcome.done - due for due, outcome in own if not outcome.error]
    timely = sum(took < TIMELY_S for took in times)
    return (
        f"{timely / (end - begin):.0f} timely a second ({timely / (end - begin) / capacity:.0%} of capacity), "
        f"{len(times) - timely} late, {len(own) - len(times)} refused; {spread(times)}"
    )


def spread(times: list[float]) -> str:
    return f"median {percentile_ms(times, 0.5):.0f}, p99 {percentile_ms(times, 0.99):.0f} ms" if times else "no answers"


def surge(crowd: Crowd, factor: float, other_dsn: str, pool: ProcessPoolExecutor) -> None:
    capacity, seconds, rng = crowd.measure_capacity(), crowd.options.seconds, crowd.rng
    begin = time.monotonic() + 2
    end, last = begin + seconds, begin + seconds + RECOVERY_S + 3
    other = pool.submit(ask_calmly, other_dsn, crowd.options.rows, begin, end)
    phases = [(CALM_LOAD, begin - 2, begin), (factor, begin, end), (CALM_LOAD, end, last)]
    replies = crowd.send(itertools.chain(*(arrivals(rng, load * capacity, *span) for load, *span in phases)))
    others = other.result()
    settled = [took for sent, took in others.items() if sent >= begin + SETTLED_AFTER_S]
    print(
        f"{factor:g} times {capacity:.0f} a second: {describe(replies, begin, end, capacity)}\n"
        f"    from {SETTLED_AFTER_S} s on: {describe(replies, begin + SETTLED_AFTER_S, end, capacity)}\n"
        f"    from {RECOVERY_S} s after it: {describe(replies, end + RECOVERY_S, last, capacity)}\n"
        f"    the other user: {spread(list(others.values()))}; from {SETTLED_AFTER_S} s on, {spread(settled)}"
    )


def cold_start(crowd: Crowd, cluster: Cluster) -> None:
    capacity = crowd.measure_capacity()
    for connection in crowd.connections:
        connection.close()
    cluster.empty_caches()
    crowd = Crowd(cluster, crowd.options)
    begin = time.monotonic()
    end = begin + crowd.options.seconds
    replies = crowd.send(arrivals(crowd.rng, CALM_LOAD * capacity, begin, end))
    print(f"From empty caches, {CALM_LOAD:g} times {capacity:.0f} a second: {describe(replies, begin, end, capacity)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=12, help="for Varve; clients use the others")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--connections", type=int, default=4000)
    parser.add_argument("--factors", type=float, nargs="*", default=[2, 4], help="of the capacity")
    parser.add_argument("--seconds", type=float, default=40, help="of each surge")
    parser.add_argument("--extended", action="store_true", help="use the extended protocol")
    parser.add_argument("--cold", action="store_true", help="at the end, restart the cluster without its caches")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    allow_many_connections()
    cores = sorted(os.sched_getaffinity(0))
    shape = {"workers": options.workers, "worker_threads": 2, "worker_memory": "512MB", "coordinator_memory": "2GB"}
    with (
        new_cluster(options.dir, cores[: options.cores], **shape) as cluster,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
    ):
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        if not cluster.sql("FROM sys.tables WHERE table_name = 'lines'"):
            cluster.sql(f"""CREATE TABLE lines WITH (cluster_by = 'id', file_rows = {options.rows // STORES})
                AS SELECT id, (id % {GROUPS})::INT AS kind, id AS amount FROM range({options.rows}) AS r(id)""")
            cluster.sql("CREATE USER other PASSWORD 'other'; GRANT READ ON lines TO other")
        crowd = Crowd(cluster, options)
        crowd.measure_capacity()  # This warms the caches.
        for factor in options.factors:
            surge(crowd, factor, make_conninfo(cluster.dsn, user="other", password="other"), pool)
        if options.cold:
            cold_start(crowd, cluster)


if __name__ == "__main__":
    main()
