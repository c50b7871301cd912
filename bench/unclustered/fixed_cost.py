"""What a coordinator spends on a query of 30 small files whose constants are new, and how coordinators add up."""

import argparse
import os
import random
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import psutil

from bench.dashboards import sales
from bench.dashboards.dashboards import Query
from bench.harness import traffic
from bench.harness.plain_oracle import Oracle
from bench.harness.varve_cluster import Varve
from bench.unclustered import shop, tiles
from tools.local_cluster import Cluster

FILES = 30
ROWS_A_FILE = 2000
CUSTOMERS = 10_000
# Those with few groups, so that the cost is the fixed one.
SHAPES = ["hourly_revenue", "region_by_channel", "store_trend", "margin_by_category", "top_brands", "campaign_media"]
CLIENTS_PER_PROCESS = 16


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--coordinators", type=int, nargs="+", default=[1, 4], help="in use; each gets one core")
    parser.add_argument("--reuse", nargs="+", choices=["on", "off"], default=["off"])
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--sample", type=int, help="while tuning: so many answers are checked")
    return parser.parse_args()


def queries(seed: str) -> Iterator[Query]:
    rng = random.Random(seed)
    while True:
        shape = rng.choice(SHAPES)
        stretch = FILES / tiles.SHAPES[shape].days
        dashboard = tiles.Dashboard((shape,), rng.randrange(shop.DAYS - FILES), stretch, tiles.draw_choices(rng))
        yield from dashboard.tiles(sales.LAST_DAY)


def load(cluster: Cluster, data: shop.Shop) -> None:
    if cluster.sql("FROM sys.tables"):
        return
    for table, files in data.table_files().items():
        cluster.load(table, files[0])
        cluster.sql(f"ALTER TABLE {table} SET (auto_compact = false)")
        for file in files[1:]:
            cluster.load(table, file)


def pin(process: psutil.Process, cores: list[int]) -> None:
    for thread in process.threads():
        os.sched_setaffinity(thread.id, cores)


def cpu_seconds(cluster: Cluster, role: str) -> float:
    return float(sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.nodes(role)))


def run(cluster: Cluster, coordinators: int, reuse: str, seconds: float) -> list[traffic.Reply]:
    engines = [Varve((dsn,), (f"result_reuse = {reuse}",)) for dsn in cluster.dsns[:coordinators]]
    with ProcessPoolExecutor(coordinators, get_context("spawn")) as pool:

        def loop(length: float, seed: str) -> list[traffic.Reply]:
            ask = partial(traffic.closed_loop, queries=queries)
            parts = [pool.submit(ask, one, CLIENTS_PER_PROCESS, length, f"{seed}{one}") for one in engines]
            return traffic.flatten(part.result() for part in parts)

        loop(1, "warm-up")
        before = {role: cpu_seconds(cluster, role) for role in ("coordinator", "worker", "meta")}
        replies = loop(seconds, "measured")
    answered = sum(reply.error is None for reply in replies)
    costs = [f"{role} {1000 * (cpu_seconds(cluster, role) - used) / answered:.2f}" for role, used in before.items()]
    print(
        f"Coordinators: {coordinators}, reuse {reuse}: {answered / seconds:.0f} queries/s, "
        f"{len(replies) - answered} failed; ms of CPU for each: {', '.join(costs)}"
    )
    return replies


def main() -> None:
    options = parse_arguments()
    data = shop.Shop((options.data / "shop-fixed-cost").resolve(), ROWS_A_FILE * shop.DAYS, CUSTOMERS, seed=1)
    data.generate()
    most, cores = max(options.coordinators), sorted(os.sched_getaffinity(0), reverse=True)
    with Cluster(
        options.dir, port=0, workers=options.workers, coordinators=most, worker_memory="1GB", coordinator_memory="1GB"
    ) as cluster:
        load(cluster, data)
        for process in [*cluster.processes(), psutil.Process()]:
            pin(process, cores[most:])
        for node, core in zip(cluster.nodes("coordinator"), cores, strict=False):
            pin(psutil.Process(node.pid), [core])
        runs = [(count, reuse) for reuse in options.reuse for count in options.coordinators]
        replies = traffic.flatten(run(cluster, count, reuse, options.seconds) for count, reuse in runs)
    Oracle(data.native_copy).check(random.sample(replies, min(options.sample or len(replies), len(replies))))


if __name__ == "__main__":
    main()
