"""A tour of Varve: load sales, run dashboards through a load and a resize, and read the past."""

import itertools
import os
import shutil
import statistics
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb

from tools.local_cluster import Cluster, default_binary

CLUSTER_DIR = Path("build/demo")
DAYS = 30
SALES_PER_DAY = 100_000
VIEWERS = 4
WATCH_S = 2.0

STORES = """
    SELECT id::INTEGER AS store_id, ['north', 'south', 'east', 'west'][1 + id % 4] AS region FROM range(200) AS t(id)"""
SALES = f"""
    SELECT DATE '2026-01-01' + (id // {SALES_PER_DAY})::INTEGER AS sale_date,
           (hash(4 * id + 1) % 200)::INTEGER AS store_id,
           (hash(4 * id + 2) % 5000)::INTEGER AS product_id,
           ['shop', 'web', 'app'][1 + (hash(4 * id + 3) % 3)::INTEGER] AS channel,
           ((100 + hash(4 * id + 4) % 9900)::INTEGER * 0.01)::DECIMAL(12, 2) AS amount
    FROM range($first_day * {SALES_PER_DAY}, $end_day * {SALES_PER_DAY}) AS t(id)"""

BY_REGION = "SELECT region, count(*), sum(amount) FROM {} JOIN stores USING (store_id) GROUP BY 1 ORDER BY 1"
DASHBOARDS = [
    BY_REGION.format("sales"),
    "SELECT channel, sum(amount) FROM sales WHERE sale_date >= DATE '2026-01-24' GROUP BY 1 ORDER BY 1",
    "SELECT product_id, sum(amount) FROM sales WHERE store_id = 7 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
]

type Rows = list[tuple[Any, ...]]


class Sample:
    """The sales as Parquet files, and DuckDB's answers over them to check Varve's against."""

    def __init__(self, folder: Path) -> None:
        self.stores, self.month, self.next_day = (folder / f"{name}.parquet" for name in ("stores", "month", "day"))
        self._db = duckdb.connect()
        self._db.sql(STORES).write_parquet(str(self.stores))
        self._db.sql(SALES, params={"first_day": 0, "end_day": DAYS}).write_parquet(str(self.month))
        self._db.sql(SALES, params={"first_day": DAYS, "end_day": DAYS + 1}).write_parquet(str(self.next_day))

    def answers(self, *sales: Path) -> dict[str, Rows]:
        self._db.read_parquet(str(self.stores)).create_view("stores")
        self._db.read_parquet([str(file) for file in sales]).create_view("sales")
        return {query: self._db.sql(query).fetchall() for query in DASHBOARDS}


def say(step: str) -> None:
    print(f"\n== {step}", flush=True)


def show(cluster: Cluster, query: str) -> None:
    print(f"   {query}")
    for row in cluster.sql(query):
        print("     " + "".join(f"{value!s:>16}" for value in row), flush=True)


def watch_dashboards(
    cluster: Cluster, during: Callable[[], object], expected: Callable[[int], dict[str, Rows]]
) -> None:
    """Checks each answer against what is expected of the version that it reports."""
    done = threading.Event()

    def view(viewer: int) -> Sequence[float]:
        latencies = []
        with cluster.connect(viewer % len(cluster.dsns)) as connection:
            for query in itertools.takewhile(lambda _: not done.is_set(), itertools.cycle(DASHBOARDS)):
                start = time.monotonic()
                rows = connection.execute(query.encode()).fetchall()
                latencies.append(time.monotonic() - start)
                version = int(connection.info.parameter_status("varve.version") or 0)
                if rows != expected(version)[query]:
                    raise SystemExit(f"A wrong answer at version {version}: {query}")
        return latencies

    with ThreadPoolExecutor(VIEWERS) as pool:
        viewers = pool.map(view, range(VIEWERS))
        try:
            during()
            time.sleep(WATCH_S)
        finally:
            done.set()
        latencies = list(itertools.chain.from_iterable(viewers))
    print(f"   {len(latencies):,} queries, median {statistics.median(latencies) * 1000:.1f} ms, all equal to DuckDB's")


def tour(cluster: Cluster, sample: Sample) -> None:
    say(f"Loading {DAYS * SALES_PER_DAY:,} sales")
    cluster.load("stores", sample.stores)
    month_version = cluster.load("sales", sample.month)
    print(f"   that is version {month_version}")
    show(cluster, DASHBOARDS[0])
    before, after = sample.answers(sample.month), sample.answers(sample.month, sample.next_day)

    say(f"{VIEWERS} viewers refresh dashboards while another day is loaded")
    watch_dashboards(
        cluster,
        during=lambda: cluster.load("sales", sample.next_day),
        expected=lambda version: after if version > month_version else before,
    )

    say("They go on during ALTER WAREHOUSE main SET SIZE = 4")
    watch_dashboards(cluster, during=lambda: cluster.resize(4), expected=lambda _: after)
    show(cluster, "SELECT name, state FROM sys.workers ORDER BY name")

    say("The present, and the past")
    show(cluster, DASHBOARDS[0])
    show(cluster, BY_REGION.format(f"sales AT (VERSION => {month_version})"))


def main() -> None:
    cluster = Cluster(CLUSTER_DIR, workers=2, coordinators=2, store_latency_ms=27, store_error_rate=0.005)
    cluster.close()  # An earlier demo's cluster may have been started again.
    shutil.rmtree(CLUSTER_DIR, ignore_errors=True)
    say("Starting a store with S3's latency and faults, 3 metadata replicas, 2 coordinators and 2 workers")
    with tempfile.TemporaryDirectory() as scratch, cluster:
        tour(cluster, Sample(Path(scratch)))

    varve = os.path.relpath(default_binary())
    say("The cluster is stopped, and its data kept. To go on:")
    print(f"   DSN=$({varve} up --dir {CLUSTER_DIR} --detach | head -n 1)")
    print("   .deps/env/bin/psql \"$DSN\" -c 'SELECT count(*) FROM sales'")
    print(f"   {varve} down --dir {CLUSTER_DIR}")


if __name__ == "__main__":
    main()
