"""An open loop with reuse on, from empty, while loads arrive and a dimension changes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psycopg

from bench.dashboards.scenarios import LOAD_PERIOD_S
from bench.harness import traffic
from bench.harness.contest import cores_besides, pinned
from bench.harness.report import print_run
from bench.harness.varve_cluster import Varve, watch_usage
from bench.unclustered import tiles
from bench.unclustered.oracle import ChangingOracle
from bench.unclustered.shop import Shop, dimension_change
from tools.local_cluster import Cluster, Connection, wait_until

CHANGE_PERIOD_S = 60


def empty_coordinators(cluster: Cluster) -> None:
    for node in cluster.nodes("coordinator"):
        cluster.stop_node(node.name)
        cluster.start_node(node.name)
    cluster.wait_for_workers(len(cluster.nodes("worker")))


def is_accepted(db: Connection, statement: str) -> bool:
    try:
        db.execute(statement.encode())
    except psycopg.errors.InsufficientResources:
        return False
    return True


def run(
    cluster: Cluster, data: Shop, cores: list[int], rate: float, seconds: float, seed: int, sample: int | None
) -> None:
    """Leaves the tables changed."""
    schedule = tiles.arrivals(f"{seed}/{rate}", rate, seconds)
    moments = range(0, int(seconds), LOAD_PERIOD_S)
    files = [data.load_file(number, tiles.today_at(moment, seconds)) for number, moment in enumerate(moments)]
    oracle = ChangingOracle(data)
    empty_coordinators(cluster)
    start = time.monotonic() + traffic.LEAD_SECONDS * (1 + rate / 2000)

    def keep_loading() -> list[int]:
        versions = []
        for moment, file in zip(moments, files, strict=True):
            traffic.sleep_until(start + moment)
            versions.append(cluster.load("sales", file))
        return versions

    def keep_changing() -> None:
        with cluster.connect() as db:
            for number, moment in enumerate(
                range(min(CHANGE_PERIOD_S, int(seconds)) // 2, int(seconds), CHANGE_PERIOD_S)
            ):
                traffic.sleep_until(start + moment)
                wait_until(partial(is_accepted, db, dimension_change(number)), "the dimension's change")
                oracle.note_change(int(db.info.parameter_status("varve.version") or ""), dimension_change(number))

    with pinned(cores_besides(cores)), watch_usage(cluster, start) as usage, ThreadPoolExecutor() as pool:
        loads, changes = pool.submit(keep_loading), pool.submit(keep_changing)
        replies = traffic.open_loop(Varve(tuple(cluster.dsns)), schedule, start)
        changes.result()
    for version, file in zip(loads.result(), files, strict=True):
        oracle.note_load(version, file)
    oracle.check(random.sample(replies, min(sample, len(replies))) if sample else replies)
    title = f"Open loop at {rate:g}/s, reuse on, from empty" + (f" (only {sample} answers checked)" if sample else "")
    print_run(title, replies, seconds, usage)
    print(f"    {len({query.sql for _, query in schedule}) / len(schedule):.0%} of the queries had a new text")
