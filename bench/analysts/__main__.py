"""Analysts' heavy queries: against DuckDB, beside dashboards, and far larger than memory. Answers are checked."""

import argparse
import os
import sys
import time
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

from bench.analysts import contest, memory, queries
from bench.dashboards import sales
from bench.dashboards.scenarios import Bench
from bench.harness import traffic
from bench.harness.contest import pinned
from bench.harness.oracle import Oracle
from bench.harness.report import print_run
from bench.harness.varve_cluster import load_tables, new_cluster, watch_usage
from bench.overload.surges import beside, print_heavy, run_phases, summary

RUNS = ["alone", "beside", "memory"]
QUERIES_OF_AN_ANALYST = 10_000


def beside_dashboards(bench: Bench, rate: float, analysts: int) -> None:
    start = time.monotonic() + 2 * traffic.LEAD_SECONDS
    with pinned(bench.other_cores), watch_usage(bench.cluster) as usage, ExitStack() as stack:
        asked = []
        for number in range(analysts):
            own = islice(queries.fresh_queries(f"{bench.seed}/{number}"), QUERIES_OF_AN_ANALYST)
            asked.append(stack.enter_context(beside(bench, list(own), 1, start)))
        replies = run_phases(bench, [(rate, bench.seconds)], start)
    heavy = traffic.flatten(asked)
    bench.oracle.check(replies + heavy)
    print_run(f"Dashboards at {rate:g}/s with reuse off, beside {analysts} analysts", replies, bench.seconds, usage)
    print(f"The analysts: {summary(heavy)}")
    print_heavy(heavy)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--rows", type=int, default=200_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--cores", type=int, default=12, help="for Varve; clients use the others")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--worker-threads", type=int, default=2)
    parser.add_argument("--worker-memory", default="2GB")
    parser.add_argument("--cache-size", default="1400MB")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--rate", type=float, default=150, help="dashboard queries a second")
    parser.add_argument("--analysts", type=int, default=3, help="each sends one heavy query after another")
    parser.add_argument("--small-workers", type=int, default=4, help="for the memory run")
    parser.add_argument("--small-memory", default="256MB", help="of each of those")
    parser.add_argument("--export-rows", type=int, default=100_000_000)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    data = sales.Sales((options.data / f"sales-{options.rows}-1").resolve(), options.rows, 1)
    data.generate()
    shape = {name: getattr(options, name) for name in ("workers", "worker_threads", "worker_memory", "cache_size")}
    with new_cluster(options.dir, cores, **shape) as cluster:
        load_tables(cluster, data)
        bench = Bench(cluster, data, Oracle(data), cores, options.seconds, options.seed)
        for query in islice(queries.fresh_queries("warm-up"), 3 * len(queries.SHAPES)):
            cluster.sql(query.sql)
        if "alone" in options.runs:
            contest.run(bench, data)
        if "beside" in options.runs:
            bench.contest.closed_loop(bench.varve(reuse=False), options.seconds / 6, "warm-up")
            beside_dashboards(bench, options.rate, options.analysts)
        if "memory" in options.runs:
            cluster.down()
            cluster.up(workers=options.small_workers, worker_memory=options.small_memory)
            cluster.wait_for_workers(options.small_workers)
            memory.run(cluster, data, options.export_rows)


if __name__ == "__main__":
    main()
