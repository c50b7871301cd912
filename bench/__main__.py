"""The dashboards benchmark: Varve beside DuckDB on the same cores, with every answer checked."""

import argparse
import os
import sys
import time
from pathlib import Path

from bench.oracle import Oracle
from bench.sales import Sales
from bench.scenarios import Bench
from bench.varve_cluster import load_tables, new_cluster

RUNS = ["capacity", "alone", "steady", "storm"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--rows", type=int, default=200_000_000)
    parser.add_argument("--data-seed", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--cores", type=int, default=12, help="for Varve or the peer; clients use the others")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=25, help="of each run")
    parser.add_argument("--rounds", type=int, default=3, help="of the closed loop")
    parser.add_argument("--rates", nargs="+", type=float, default=[20], help="queries a second in the open loop")
    parser.add_argument("--no-peers", action="store_true")
    parser.add_argument("--set", action="append", default=[], help="a setting, such as 'work_stealing = off'")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    data = Sales(
        (options.data / f"sales-{options.rows}-{options.data_seed}").resolve(), options.rows, options.data_seed
    )
    data.generate()
    with new_cluster(options.dir, cores, workers=options.workers, coordinators=options.coordinators) as cluster:
        started = time.monotonic()
        load_tables(cluster, data)
        files, size = cluster.sql("SELECT count(*), sum(bytes) FROM sys.files WHERE table_name = 'sales'")[0]
        print(
            f"{data.rows:,} sales in {files} files, {size / 10**9:.2f} GB, ready in {time.monotonic() - started:.0f} s"
        )
        print(f"{options.workers} workers and {options.coordinators} coordinators on {len(cores)} cores")

        peers = not options.no_peers and not {"capacity", "alone"}.isdisjoint(options.runs)
        bench = Bench(cluster, data, Oracle(data), cores, options.seconds, options.seed, tuple(options.set), peers)
        bench.warm_up()
        if "capacity" in options.runs:
            bench.capacity(options.rounds)
        if "alone" in options.runs:
            bench.alone()
        if "steady" in options.runs:
            for rate in options.rates:
                bench.open_loop(rate, reuse=False, disturbed=False)
                bench.open_loop(rate, reuse=True, disturbed=False)
        if "storm" in options.runs:
            bench.open_loop(options.rates[0], reuse=False, disturbed=True)


if __name__ == "__main__":
    main()
