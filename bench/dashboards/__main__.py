"""The dashboards benchmark: Varve beside DuckDB and ClickHouse on the same cores, with every answer checked."""

import argparse
import os
import sys
import time
from pathlib import Path

from bench.dashboards import dashboards
from bench.dashboards.sales import Sales
from bench.dashboards.scenarios import PEERS, Bench
from bench.harness.oracle import Oracle
from bench.harness.varve_cluster import load_tables, new_cluster

RUNS = ["capacity", "alone", "repeated", "steady", "highest", "storm"]
# Of the highest rate, if that was searched for. Otherwise the storm runs at --storm-rate.
STORM_SHARE = 0.7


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
    parser.add_argument("--rates", nargs="+", type=float, default=[100], help="queries a second in the open loop")
    parser.add_argument("--storm-rate", type=float, help="queries a second; the first of --rates if not given")
    parser.add_argument("--reuse", nargs="+", choices=["on", "off"], default=["off", "on"], help="in the open loop")
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--more-shapes", action="store_true", help="the other six shapes, except in the open loop")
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

        peers = () if {"capacity", "alone"}.isdisjoint(options.runs) else tuple(options.peers)
        shapes = dashboards.MORE_SHAPES if options.more_shapes else dashboards.SHAPES
        settings = tuple(options.set)
        bench = Bench(cluster, data, Oracle(data), cores, options.seconds, options.seed, settings, peers, shapes)
        bench.warm_up()
        if "capacity" in options.runs:
            bench.capacity(options.rounds)
        if "alone" in options.runs:
            bench.alone()
        if "repeated" in options.runs:
            bench.repeated()
        for reuse in (setting == "on" for setting in options.reuse):
            storm_rate = options.storm_rate or options.rates[0]
            for rate in options.rates if "steady" in options.runs else []:
                bench.open_loop(rate, reuse)
            if "highest" in options.runs:
                storm_rate = STORM_SHARE * bench.highest_rate(options.rates[-1], reuse)
            if "storm" in options.runs:
                bench.open_loop(storm_rate, reuse, disturbed=True)


if __name__ == "__main__":
    main()
