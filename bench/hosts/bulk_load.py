"""Times COPY ... FROM 's3://...' on a running cluster, at several sizes of its warehouse.

The folder must be in both --copy-from and --copy-to. If it is empty, the coordinators first export sales to it.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg

from bench.dashboards.sales import SORT_ORDER
from bench.harness.varve_cluster import RemoteCluster
from bench.hosts.data import DAYS, Data
from bench.hosts.meters import Meters


def export_days(cluster: RemoteCluster, data: Data, target: str) -> None:
    """`target` has a place for each day's number."""

    def export(day: int) -> None:
        with suppress(psycopg.errors.DuplicateFile):
            statement = f"COPY ({data.day_query(day)}) TO '{target.format(f'{day:03}')}'"
            cluster.sql(statement, coordinator=day % len(cluster.dsns))

    with ThreadPoolExecutor(2 * len(cluster.dsns)) as pool:
        list(pool.map(export, range(DAYS)))


def load(cluster: RemoteCluster, data: Data, pattern: str, meters: Meters) -> str:
    cluster.sql(f"CREATE OR REPLACE TABLE bulk AS FROM ({data.day_query(0)}) LIMIT 0")
    cluster.sql(f"ALTER TABLE bulk SET (cluster_by = '{SORT_ORDER}', auto_compact = false)")
    with meters.watch() as usages:
        start = time.monotonic()
        cluster.sql(f"COPY bulk FROM '{pattern}'")
        seconds = time.monotonic() - start
    [(rows, span, id_sum, first)] = cluster.sql(
        "SELECT count(*), max(sale_id) - min(sale_id) + 1, sum(sale_id), min(sale_id) FROM bulk"
    )
    if (rows, span, id_sum) != (data.rows, data.rows, first * rows + rows * (rows - 1) // 2):
        raise AssertionError("the table does not hold each sale once")
    [(files, size)] = cluster.sql("SELECT count(*), sum(bytes) FROM sys.files WHERE table_name = 'bulk'")
    cluster.sql("DROP TABLE bulk")
    cpu = dict.fromkeys(("worker", "coordinator", "store", "meta"), 0.0)
    for usage in usages.values():
        cpu[usage.role] += usage.growth["cpu_seconds_total"]
    spent = ", ".join(f"{role} {used:.1f}" for role, used in cpu.items())
    return f"{seconds:.1f} s; {files} files of {size / 10**9:.1f} GB; CPU seconds: {spent}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dsns", nargs="+", metavar="DSN", help="one for each coordinator")
    parser.add_argument("--folder", required=True, metavar="s3://BUCKET/FOLDER")
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    parser.add_argument("--rows", type=int, default=200_000_000)
    parser.add_argument("--workers", type=int, nargs="+", default=[4, 16] * 3)
    parser.add_argument("--metrics", nargs="+", default=[], metavar="HOST:PORT", help="the nodes' --metrics-listen")
    parser.add_argument("--metrics-token-file", type=Path)
    options = parser.parse_args()
    meters = Meters(options.metrics, options.metrics_token_file.read_text().strip() if options.metrics else "")
    cluster, data = RemoteCluster(options.dsns), Data(Path(), options.rows)
    target = f"{options.folder}/{options.rows}/{{}}.{options.format}"
    export_days(cluster, data, target)
    for size in options.workers:
        cluster.resize(size)
        print(f"{size} workers: {load(cluster, data, target.format('*'), meters)}", flush=True)


if __name__ == "__main__":
    main()
