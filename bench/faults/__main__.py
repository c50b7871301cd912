"""What single faults cost. A wrong answer or an unexpected error ends the run."""

import argparse
import os
import sys

from bench.faults import metadata, retention, scans
from bench.harness.varve_cluster import new_cluster

RUNS = ["lost", "slow", "metadata", "retention"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--cores", type=int, default=20, help="for Varve; more than it has workers")
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--effort", type=int, default=1500, help="how costly a row is to scan")
    parser.add_argument("--faults", type=int, default=200, help="scans that lose a worker")
    parser.add_argument("--rounds", type=int, default=5, help="scans with a slow worker")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]

    if "lost" in options.runs:
        with new_cluster(None, cores, workers=8, worker_threads=1) as cluster:
            scans.lost_workers(scans.Scan(cluster, options.files, options.effort), 8, options.faults, options.seed)
    if "slow" in options.runs:
        with new_cluster(None, cores, workers=16, worker_threads=1) as cluster:
            scans.slow_worker(scans.Scan(cluster, options.files, 2 * options.effort), options.rounds, options.seed)
    if "metadata" in options.runs:
        with new_cluster(None, cores, workers=2, coordinators=2) as cluster:
            traffic = metadata.Traffic(cluster, seconds=4)
            metadata.one_replica_down(traffic)
            metadata.all_disks_emptied(traffic)
            metadata.no_majority(traffic)
            metadata.store_outage(traffic)
    if "retention" in options.runs:
        with new_cluster(None, cores, workers=2, retention="2s", gc_interval="500ms") as cluster:
            retention.outlive_retention(cluster, retention_s=2, factor=100)


if __name__ == "__main__":
    main()
