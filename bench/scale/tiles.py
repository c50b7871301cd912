"""What a store's tiles cost on warehouses of several sizes, over a table with a file for each week."""

import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from statistics import fmean
from typing import Any

import duckdb
import psutil

from tools.local_cluster import Cluster

WEEKS = 52
ROWS_A_WEEK = 250_000
STORES = 2000
CLIENTS = 8
IDLE_S = 3
GROWN_SIZE = 64
ROWS = f"""SELECT DATE '2025-01-06' + CAST(i * 7 // {ROWS_A_WEEK} AS INT) AS day, CAST(i % {STORES} AS INT) AS store,
    CAST(i * 31 % 4999 AS INT) AS item, i % 1009 AS amount FROM range({WEEKS * ROWS_A_WEEK}) t(i)"""
SHAPES = (
    "SELECT day, sum(amount) FROM sales WHERE {} GROUP BY 1 ORDER BY 1",
    "SELECT item, sum(amount) FROM sales WHERE {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "SELECT sum(amount), count(DISTINCT item) FROM sales WHERE {}",
)
WIDE_SCAN = "SELECT sum(amount), sum(item), sum(store), count(DISTINCT day) FROM sales"

type Answers = dict[str, list[tuple[Any, ...]]]


def draw_tiles(count: int) -> list[str]:
    """A few stores are far busier than the rest, and they are not neighbours."""
    rng = random.Random(1)
    stores = rng.choices(rng.sample(range(STORES), STORES), [1 / (rank + 5) for rank in range(STORES)], k=count)
    since = (f"day >= DATE '2025-01-06' + {7 * (WEEKS - rng.choice([4, 13, 26, 52]))}" for _ in stores)
    return [rng.choice(SHAPES).format(f"store = {store} AND {next(since)}") for store in stores]


def expected_answers(tiles: list[str]) -> Answers:
    with duckdb.connect() as oracle:
        oracle.execute(f"CREATE TABLE sales AS {ROWS} ORDER BY store")
        return {tile: oracle.execute(tile).fetchall() for tile in set(tiles)}


def fill(cluster: Cluster) -> None:
    with cluster.connect() as connection:
        connection.execute("SET dialect = duckdb")
        connection.execute(f"CREATE TABLE sales WITH (auto_compact = false, file_rows = {ROWS_A_WEEK}) AS {ROWS}")
        connection.execute("ALTER TABLE sales SET (cluster_by = 'period(day, 7), store, day')")
        connection.execute("OPTIMIZE sales")


def send(cluster: Cluster, tiles: list[str], answers: Answers) -> None:
    def send_share(number: int) -> None:
        with cluster.connect(prepare_threshold=None) as connection:
            connection.execute("SET result_reuse = off; SET derived_files = off")
            for tile in tiles[number::CLIENTS]:
                if connection.execute(tile.encode()).fetchall() != answers[tile]:
                    raise SystemExit(f"wrong answer to {tile}")

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(send_share, range(CLIENTS)))


def cached_bytes(cluster: Cluster) -> dict[str, int]:
    return dict(cluster.sql("SELECT name, cache_bytes FROM sys.workers"))


def measure(cluster: Cluster, tiles: list[str], answers: Answers) -> str:
    processes = [psutil.Process(node.pid) for node in [cluster.node("coordinator-0"), *cluster.nodes("worker")]]

    def look() -> tuple[float, list[float]]:
        return time.monotonic(), [sum(process.cpu_times()[:2]) for process in processes]

    rested, at_rest = look()
    time.sleep(IDLE_S)
    began, before = look()
    send(cluster, tiles, answers)
    ended, after = look()
    idling = [(now - then) / (began - rested) for now, then in zip(before, at_rest, strict=True)]
    used = [now - then - idle * (ended - began) for now, then, idle in zip(after, before, idling, strict=True)]
    coordinator, *workers = (1000 * seconds / len(tiles) for seconds in used)
    return (
        f"{sum(workers):.2f} + {coordinator:.2f} ms a tile on workers and coordinator, less {sum(idling):.2f} idling"
        f" cores; the busiest worker had {max(workers) / fmean(workers):.1f} times the mean"
    )


def grow_by_half(cluster: Cluster, tiles: list[str], answers: Answers) -> str:
    """The caches start empty, since those of earlier sizes would hold much that nobody reads any more. So small
    a table has only eight placement groups, so the share depends much on which of them move."""
    cluster.empty_caches()
    send(cluster, [WIDE_SCAN] * CLIENTS + tiles, answers)
    old = cached_bytes(cluster)
    cluster.resize(len(old) * 3 // 2)
    moved = sum(held for name, held in cached_bytes(cluster).items() if name not in old)
    return f"Growing from {len(old)} workers by half moved {moved / sum(old.values()):.0%} of the cached bytes"


def run(cluster: Cluster, sizes: Sequence[int], count: int) -> None:
    tiles = draw_tiles(count)
    answers = expected_answers([*tiles, WIDE_SCAN])
    fill(cluster)
    for size in sizes:
        cluster.resize(size)
        send(cluster, tiles, answers)
        print(f"{size} workers: {measure(cluster, tiles, answers)}")
        if size == GROWN_SIZE:
            print(grow_by_half(cluster, tiles, answers))
