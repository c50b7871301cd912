"""Dashboards alone, and then while bulk loads of unsorted files run without pause on the same cores."""

import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.dashboards import sales
from bench.dashboards.dashboards import LONGEST_WINDOW, WINDOW_ENDS
from bench.harness.oracle import Oracle
from bench.harness.report import percentile_ms
from bench.harness.traffic import closed_loop
from bench.harness.varve_cluster import Varve, new_cluster
from bench.loading import bulk
from bench.loading.ageing import CHECKED_REPLIES, NO_REUSE, WARM_UP_S
from bench.loading.repairs import DASHBOARD_CLIENTS, load_days


def run(data: sales.Sales, days: int, seconds: float, cores: list[int]) -> None:
    oracle = Oracle(data)
    with tempfile.TemporaryDirectory(prefix="varve-") as folder, new_cluster(None, cores) as cluster:
        source = bulk.make_input("mixed", "parquet", data.table_files()["sales"][:days], Path(folder))
        load_days(cluster, data, LONGEST_WINDOW + WINDOW_ENDS)
        bulk.create_table(cluster, "backfill", source, ", auto_compact = false")
        varve = Varve((cluster.dsn,), (NO_REUSE,))
        stop = threading.Event()

        def keep_loading() -> list[float]:
            times = []
            while not stop.is_set():
                start = time.monotonic()
                cluster.load("backfill", *source.files)
                times.append(time.monotonic() - start)
            return times

        closed_loop(varve, DASHBOARD_CLIENTS, WARM_UP_S, "warm-up")
        runs = {"alone": closed_loop(varve, DASHBOARD_CLIENTS, seconds, "alone")}
        with ThreadPoolExecutor(1) as background:
            loading = background.submit(keep_loading)
            try:
                runs["beside bulk loads"] = closed_loop(varve, DASHBOARD_CLIENTS, seconds, "beside")
            finally:
                stop.set()
            load_times = loading.result()
    for name, replies in runs.items():
        oracle.check(replies[:CHECKED_REPLIES])
        latencies = [reply.latency for reply in replies]
        print(
            f"Dashboards {name}: {len(replies) / seconds:.0f} a second, {sum(bool(r.error) for r in replies)} failed; "
            f"median {percentile_ms(latencies, 0.5):.0f} ms, p99 {percentile_ms(latencies, 0.99):.0f} ms"
        )
    print(f"    loads of {days} days took {', '.join(f'{each:.1f}' for each in load_times)} s")
