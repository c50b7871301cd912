"""Dashboards on a table that has taken thousands of small loads, beside a clone of it from before them.

Each query goes to both in turn, so that the machine's other work falls on both alike.
"""

import os
import statistics
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from bench.dashboards import sales
from bench.dashboards.dashboards import LONGEST_WINDOW, WINDOW_ENDS, fresh_queries
from bench.harness.oracle import Oracle
from bench.harness.report import percentile_ms
from bench.harness.traffic import Reply, ask
from bench.harness.varve_cluster import Varve, new_cluster
from bench.loading.repairs import load_days
from tools.local_cluster import Cluster

WRITERS = 8
WARM_UP_S = 5
CHECKED_REPLIES = 32
SMALL_FILE_BYTES = 50 << 20
NO_REUSE = "result_reuse = off"


def load_all(cluster: Cluster, files: list[Path]) -> list[int]:
    with ThreadPoolExecutor(WRITERS) as writers:
        return list(writers.map(lambda file: cluster.load("sales", file), files))


def ask_both(cluster: Cluster, seconds: float, seed: str) -> tuple[list[Reply], list[Reply]]:
    clients = [
        Varve((cluster.dsn,), (NO_REUSE, f"search_path = {path}")).connect(0) for path in ("earlier, public", "public")
    ]
    replies: tuple[list[Reply], list[Reply]] = [], []
    end = time.monotonic() + seconds
    for number, query in enumerate(fresh_queries(seed)):
        if time.monotonic() > end:
            break
        for side in (number % 2, 1 - number % 2):
            replies[side].append(ask(clients[side], query, time.monotonic()))
    if errors := [reply.error for reply in replies[0] + replies[1] if reply.error]:
        raise AssertionError(f"{len(errors)} queries failed, such as: {errors[0]}")
    return replies


def report(earlier: list[Reply], aged: list[Reply]) -> None:
    pairs: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for before, after in zip(earlier, aged, strict=True):
        for name in ("all", before.query.shape):
            pairs[name].append((before.latency, after.latency))
    for name, latencies in sorted(pairs.items()):
        befores, afters = map(list, zip(*latencies, strict=True))
        figures = [
            (label, percentile_ms(befores, share), percentile_ms(afters, share))
            for label, share in (("median", 0.5), ("p95", 0.95))
        ]
        figures.append(("mean", 1000 * statistics.mean(befores), 1000 * statistics.mean(afters)))
        print(
            f"    {name}, {len(befores)} queries: "
            + "; ".join(f"{label} {b:.1f} to {a:.1f} ms, {a / b:.2f}x" for label, b, a in figures)
        )


def describe_files(cluster: Cluster, since: int) -> str:
    [(small, large)] = cluster.sql(f"""
        SELECT count(*) FILTER (bytes < {SMALL_FILE_BYTES}), count(*) FILTER (bytes >= {SMALL_FILE_BYTES})
        FROM sys.files WHERE table_name = 'sales' AND added_version > {since}""")
    return f"{small} small and {large} large new files"


def run(data: sales.Sales, loads: int, seconds: float, cores: list[int]) -> None:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        files = list(threads.map(data.load_file, range(loads)))
    with new_cluster(None, cores) as cluster:
        load_days(cluster, data, LONGEST_WINDOW + WINDOW_ENDS)
        cluster.sql("CREATE SCHEMA earlier")
        cluster.sql("CREATE TABLE earlier.sales CLONE sales")
        start = time.monotonic()
        versions = load_all(cluster, files)
        print(f"{loads} loads of {sales.LOAD_ROWS} rows in {time.monotonic() - start:.0f} s")
        stop = threading.Event()

        def keep_loading() -> None:
            for number in count(loads):
                due = time.monotonic() + 1
                versions.append(cluster.load("sales", data.load_file(number)))
                if stop.wait(due - time.monotonic()):
                    return

        with ThreadPoolExecutor(1) as background:
            loading = background.submit(keep_loading)
            try:
                ask_both(cluster, WARM_UP_S, "warm-up")
                earlier, aged = ask_both(cluster, seconds, "measured")
            finally:
                stop.set()
            loading.result()
        print(f"    {describe_files(cluster, min(versions) - 1)}")
    report(earlier, aged)
    oracle = Oracle(data)
    oracle.check(earlier[:CHECKED_REPLIES])
    for version in versions:
        oracle.note_load(version)
    oracle.check(aged[:CHECKED_REPLIES])
