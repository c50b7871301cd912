"""Times repairs of the sales table under dashboards and a load a second: python -m bench.loading.repairs --help."""

import argparse
import os
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import batched, count
from pathlib import Path
from typing import Any

from bench.dashboards import sales
from bench.dashboards.dashboards import fresh_queries
from bench.harness.varve_cluster import new_cluster
from tools.local_cluster import Cluster

DASHBOARD_CLIENTS = 4
DAYS_PER_LOAD = 61
FIRST_BAD_LOAD = 1000


def load_days(cluster: Cluster, data: sales.Sales, days: int) -> None:
    files = data.table_files()
    first, *rest = files["sales"][-days:]
    for table in ("stores", "products"):
        cluster.load(table, *files[table])
    cluster.load("sales", first)
    cluster.sql(f"ALTER TABLE sales SET (cluster_by = '{sales.SORT_ORDER}')")
    for part in batched(rest, DAYS_PER_LOAD):
        cluster.load("sales", *part)


class Repairs:
    def __init__(self, cluster: Cluster, data: sales.Sales) -> None:
        self.cluster, self.data = cluster, data
        self.connection = cluster.connect()
        self.bad_loads = count(FIRST_BAD_LOAD)
        self.files_rewritten = 0

    def value(self, query: str) -> Any:  # noqa: ANN401
        return self.connection.execute(query.encode()).fetchall()[0][0]

    def timed(self, statement: str, rows: int | None = None) -> float:
        start = time.monotonic()
        affected = self.connection.execute(statement.encode()).rowcount
        seconds = time.monotonic() - start
        if rows not in (None, affected):
            raise AssertionError(f"{statement} affected {affected} rows, not {rows}")
        return seconds

    def version(self) -> int:
        return int(self.connection.info.parameter_status("varve.version") or "")

    def checksum(self, version: int, condition: str = "true", table: str = "sales") -> Any:  # noqa: ANN401
        """Of the days that loads reach."""
        first = sales.LAST_DAY - timedelta(sales.LATEST_ARRIVAL_DAYS)
        rows = f"{table} AT (VERSION => {version}) WHERE sale_date >= '{first}' AND {condition}"
        return self.value(f"SELECT [count(*), sum(hash(sale_id, cost))]::VARCHAR FROM {rows}")

    def files(self) -> dict[int, int]:
        return dict(self.connection.execute("SELECT file_id, added_version FROM sys.files").fetchall())

    def delete_load(self, *, compacted: bool) -> float:
        loaded = self.cluster.load("sales", self.data.load_file(next(self.bad_loads)))
        while compacted and loaded in self.files().values():
            time.sleep(0.2)
        seconds = self.timed(f"DELETE FROM sales WHERE _loaded_version = {loaded}", sales.LOAD_ROWS)
        version = self.version()
        if self.checksum(version) != self.checksum(version - 1, f"_loaded_version <> {loaded}"):
            raise AssertionError(f"version {version} did not delete exactly the rows of version {loaded}")
        return seconds

    def update_day(self, days_back: int) -> float:
        day = f"sale_date = '{sales.LAST_DAY - timedelta(days_back)}'"
        seconds = self.timed(f"UPDATE sales SET cost = cost + 1 WHERE {day}")
        version = self.version()
        self.files_rewritten = list(self.files().values()).count(version)
        return seconds

    def clone(self) -> float:
        seconds = self.timed("CREATE TABLE trial CLONE sales")
        version = self.version()
        if self.checksum(version, table="trial") != self.checksum(version):
            raise AssertionError("the clone differs from its source")
        self.timed("DROP TABLE trial")
        return seconds

    def restore(self, earlier: int) -> float:
        seconds = self.timed(f"RESTORE TABLE sales TO VERSION {earlier}")
        if self.checksum(self.version()) != self.checksum(earlier):
            raise AssertionError(f"the restored table differs from version {earlier}")
        return seconds

    def restore_after_deleting_half(self) -> float:
        self.timed(f"DELETE FROM sales WHERE sale_date > '{sales.LAST_DAY - timedelta(sales.DAYS // 2)}'")
        return self.restore(self.version() - 1)


def report(name: str, measure: Callable[[], float], rounds: int) -> None:
    seconds = [measure() for _ in range(rounds)]
    print(f"{name}: median {statistics.median(seconds):.2f} s, slowest {max(seconds):.2f} s of {rounds}", flush=True)


def measure_repairs(repairs: Repairs, rounds: int) -> None:
    report("DELETE of a load", lambda: repairs.delete_load(compacted=False), rounds)
    report("The same after compaction", lambda: repairs.delete_load(compacted=True), rounds)
    report("UPDATE of an old day", lambda: repairs.update_day(20), rounds)
    print(f"  wrote {repairs.files_rewritten} of {len(repairs.files())} files")
    report("UPDATE of the day being loaded", lambda: repairs.update_day(0), rounds)
    report("CLONE", repairs.clone, rounds)
    report("RESTORE after half the year was deleted", repairs.restore_after_deleting_half, rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--rows", type=int, default=200_000_000, help="as in the main benchmark")
    parser.add_argument("--data-seed", type=int, default=1, help="as in the main benchmark")
    parser.add_argument("--days", type=int, default=sales.DAYS, help="how many of the last days to load")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    data = sales.Sales(options.data / f"sales-{options.rows}-{options.data_seed}", options.rows, options.data_seed)
    data.generate()
    stop = threading.Event()
    latencies: list[float] = []

    def keep_loading() -> None:
        for number in count():
            due = time.monotonic() + 1
            cluster.load("sales", data.load_file(number % FIRST_BAD_LOAD))
            if stop.wait(due - time.monotonic()):
                return

    def keep_asking(client: int) -> None:
        with cluster.connect() as connection:
            connection.execute("SET result_reuse = off")
            for query in fresh_queries(str(client)):
                start = time.monotonic()
                connection.execute(query.sql.encode())
                latencies.append(time.monotonic() - start)
                if stop.is_set():
                    return

    cores = sorted(os.sched_getaffinity(0))
    with new_cluster(None, cores, workers=options.workers) as cluster:
        cluster.up()
        load_days(cluster, data, options.days)
        print(f"{cluster.sql('SELECT count(*) FROM sales')[0][0]} rows", flush=True)
        with ThreadPoolExecutor(DASHBOARD_CLIENTS + 1) as pool:
            traffic = [pool.submit(keep_loading), *(pool.submit(keep_asking, n) for n in range(DASHBOARD_CLIENTS))]
            try:
                measure_repairs(Repairs(cluster, data), options.rounds)
            finally:
                stop.set()
            for task in traffic:
                task.result()
    print(f"{len(latencies)} dashboard queries, p99 {statistics.quantiles(latencies, n=100)[98]:.2f} s")


if __name__ == "__main__":
    main()
