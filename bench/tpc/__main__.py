"""TPC-H or TPC-DS on a cluster, beside DuckDB on the same cores. Every answer is checked against DuckDB's."""

import argparse
import contextlib
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import duckdb

from tests.support import tpc
from tests.support.s3 import signed_request
from tests.support.tpc import Rows
from tools.local_cluster import Cluster

VARVE = "Varve"
ON_PARQUET = "DuckDB, Parquet"
ON_NATIVE = "DuckDB, own storage"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--suite", default="tpch-10", help="a folder that tools/tpc_data.py made in .deps/tpc-data")
    parser.add_argument("--queries", type=int, nargs="+", help="by default all")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--cores", type=int, default=12, help="the last of this process's, for Varve and for DuckDB")
    parser.add_argument("--worker-threads", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3, help="timed runs, after one that warms up and is checked")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="settings of Varve's session")
    parser.add_argument("--peers", nargs="*", choices=["parquet", "native"], default=["parquet", "native"])
    parser.add_argument("--dir", type=Path, help="keeps the loaded tables for later runs")
    return parser.parse_args()


def open_duckdb(files: dict[str, str], threads: int, database: Path | None = None) -> duckdb.DuckDBPyConnection:
    """Over the files themselves, or over copies in `database`."""
    connection = duckdb.connect(database or ":memory:", config={"threads": threads})
    connection.execute("SET parquet_metadata_cache = true")
    for table, source in files.items():
        connection.execute(f"CREATE {'TABLE' if database else 'VIEW'} IF NOT EXISTS {table} AS FROM {source}")
    connection.execute("CHECKPOINT")
    return connection


def copy_stored_files(cluster: Cluster, folder: Path) -> dict[str, str]:
    """Gives DuckDB the very files that Varve reads."""
    keys = dict(line.split("=", 1) for line in (cluster.dir / "secrets/store-keys").read_text().splitlines())
    endpoint = f"http://{cluster.node('store').address}"
    sources = {}
    for table, number, key in cluster.sql("SELECT table_name, file_id, object_key FROM sys.files"):
        file = folder / table / f"{number:020}.parquet"
        file.parent.mkdir(parents=True, exist_ok=True)
        if not file.exists():
            file.write_bytes(signed_request("GET", endpoint, f"/varve/db/{key}", keys))
        sources[table] = f"read_parquet('{file.parent}/*.parquet')"
    return sources


def cpu_by_role(cluster: Cluster) -> Counter[str]:
    """In milliseconds."""
    used: Counter[str] = Counter()
    for process in cluster.processes():
        used[process.cmdline()[1]] += round(1000 * sum(process.cpu_times()[:2]))
    return used


def median_ms(run: Callable[[str], Rows], query: str, repeats: int) -> float:
    times = []
    for _ in range(repeats):
        start = time.perf_counter()
        run(query)
        times.append(1000 * (time.perf_counter() - start))
    return statistics.median(times)


def with_floats_of(theirs: Rows, ours: Rows) -> Rows:
    """DuckDB's averages and quotients are floats, where Varve's are exact."""
    floats = {place for row in theirs for place, value in enumerate(row) if isinstance(value, float)}
    return [
        [float(value) if place in floats and value is not None else value for place, value in enumerate(row)]
        for row in ours
    ]


def compare(options: argparse.Namespace, cluster: Cluster, engines: dict[str, Callable[[str], Rows]]) -> None:
    numbers = options.queries or sorted(int(file.stem) for file in (tpc.DATA / options.suite).glob("*.sql"))
    print(f"| Query | {' | '.join(engines)} | Varve's CPU | Coordinator's |\n|---|{'--:|' * (len(engines) + 2)}")
    totals = [0.0] * (len(engines) + 2)
    for number in numbers:
        query = tpc.query(options.suite, number)
        answer, *expected = (run(query) for run in engines.values())
        for rows in expected:
            tpc.assert_same_rows(tpc.in_any_order(with_floats_of(rows, answer)), tpc.in_any_order(rows))
        if options.repeats == 0:
            print(f"| {number} | agrees |")
            continue
        before = cpu_by_role(cluster)
        row = [median_ms(run, query, options.repeats) for run in engines.values()]
        cpu = cpu_by_role(cluster) - before
        row += [cpu.total() / options.repeats, cpu["coordinator"] / options.repeats]
        totals = [total + value for total, value in zip(totals, row, strict=True)]
        print(f"| {number} | {' | '.join(f'{value:,.0f}' for value in row)} |")
    if options.repeats > 0:
        print(f"| Sum | {' | '.join(f'{value:,.0f}' for value in totals)} |")
        print(f"\nIn milliseconds. The coordinator did {totals[-1] / totals[-2]:.1%} of Varve's work.")


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    with contextlib.ExitStack() as stack:
        folder = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="varve-tpc-")))
        cluster = stack.enter_context(
            Cluster(folder / "cluster", port=0, workers=options.workers, worker_threads=options.worker_threads)
        )
        cluster.resize(options.workers)
        if not cluster.sql("FROM sys.tables"):
            tpc.load(cluster, options.suite)
        session = stack.enter_context(cluster.connect(prepare_threshold=None))
        for setting in ["result_reuse=off", *options.set]:
            session.execute(f"SET {setting}".encode())

        engines: dict[str, Callable[[str], Rows]] = {VARVE: lambda query: session.execute(query.encode()).fetchall()}
        files = copy_stored_files(cluster, folder / "files")
        for peer, name, database in (("parquet", ON_PARQUET, None), ("native", ON_NATIVE, folder / "native.duckdb")):
            if peer in options.peers:
                connection = stack.enter_context(open_duckdb(files, options.cores, database))
                engines[name] = lambda query, on=connection: on.execute(query).fetchall()  # type: ignore[misc]
        compare(options, cluster, engines)


if __name__ == "__main__":
    main()
