"""Dashboards on unclustered data with large dimensions and text keys: Varve beside DuckDB's own storage."""

import argparse
import os
import sys
from pathlib import Path

from bench.harness.alone import print_alone
from bench.harness.contest import Contest, sampled
from bench.harness.peers import DuckDBNative
from bench.harness.plain_oracle import Oracle
from bench.harness.traffic import Engine
from bench.harness.varve_cluster import Varve, load_missing_tables, new_cluster
from bench.unclustered import reuse, tiles
from bench.unclustered.shop import Shop
from tools.local_cluster import Cluster

RUNS = ["capacity", "alone", "reuse"]
FLAGS_OF_UP = ["workers", "coordinators", "worker_memory", "coordinator_memory", "cache_size"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="*", choices=RUNS, default=RUNS)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--rows", type=int, default=200_000_000)
    parser.add_argument("--customers", type=int, default=20_000_000)
    parser.add_argument("--data-seed", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--cores", type=int, default=12, help="for Varve or the peer; clients use the others")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--worker-memory", help="of each")
    parser.add_argument("--coordinator-memory", help="of each")
    parser.add_argument("--cache-size", help="of each worker")
    parser.add_argument("--seconds", type=float, default=25, help="of each closed loop")
    parser.add_argument("--rounds", type=int, default=3, help="of the closed loop")
    parser.add_argument("--rates", nargs="+", type=float, default=[300], help="queries a second, with reuse on")
    parser.add_argument("--open-seconds", type=float, default=60, help="of each open loop")
    parser.add_argument("--sample", type=int, help="so many answers of each loop are checked; by default all")
    parser.add_argument("--no-peer", action="store_true", help="in the closed loop, while tuning")
    return parser.parse_args()


def undo_changes(cluster: Cluster) -> None:
    """Those of an earlier open loop."""
    first = "SELECT min(version), max(version) FROM sys.history WHERE table_name = %s AND rows_added > 0"
    last = "SELECT arg_max(operation, version) FROM sys.history WHERE table_name = %s AND operation <> 'COMPACT'"
    for table in ("sales", "products"):
        loaded, changed = cluster.sql(first, [table])[0]
        if changed > loaded and cluster.sql(last, [table]) != [("RESTORE",)]:
            cluster.sql(f"RESTORE TABLE {table} TO VERSION {loaded}")


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    size = options.rows, options.customers, options.data_seed
    data = Shop((options.data / "shop-{}-{}-{}".format(*size)).resolve(), *size)
    data.generate()
    with new_cluster(options.dir, cores, **{name: getattr(options, name) for name in FLAGS_OF_UP}) as cluster:
        load_missing_tables(cluster, data.table_files())
        undo_changes(cluster)
        cluster.wait_for_workers(options.workers)
        files, stored = cluster.sql("SELECT count(*), sum(bytes) FROM sys.files WHERE table_name = 'sales'")[0]
        print(f"{data.rows:,} sales in {files} files, {stored / 10**9:.2f} GB; workers: {options.workers}")
        if not options.runs:
            return
        oracle = Oracle(data.native_copy)
        contest = Contest(cluster, cores, tiles.fresh_queries, sampled(oracle.check, options.sample))
        peer, varve = DuckDBNative(data.native_copy), Varve(tuple(cluster.dsns), ("result_reuse = off",))
        engines: list[Engine] = [varve] if options.no_peer else [peer, varve]
        cluster.sql("SELECT min(hash(COLUMNS(*))) FROM sales")
        for engine in engines if "capacity" in options.runs else [varve]:
            contest.closed_loop(engine, options.seconds / 2, f"warm-up {options.seed}")
        if "capacity" in options.runs:
            contest.capacity(engines, options.rounds, options.seconds, options.seed)
        if "alone" in options.runs:
            print_alone(contest, peer, varve, tiles.draw_dashboard, options.seed)
        for rate in options.rates if "reuse" in options.runs else []:
            reuse.run(cluster, data, cores, rate, options.open_seconds, options.seed, options.sample)
            undo_changes(cluster)


if __name__ == "__main__":
    main()
