"""Times what users call besides dashboards, small and large, beside DuckDB or the store's own latency."""

import argparse
import os
import sys
from pathlib import Path

import duckdb

from bench.dashboards.sales import Sales
from bench.features import changes, exports, lifecycle
from bench.features.rig import Rig
from bench.harness.contest import cores_besides, pinned
from bench.harness.varve_cluster import new_cluster

RUNS = {
    "sessions": lifecycle.sessions,
    "loads": changes.loads,
    "exports": exports.exports,
    "changes": changes.changes,
    "restarts": lifecycle.restarts,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=list(RUNS))
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="for the cluster and scratch files; must not hold a cluster yet")
    parser.add_argument("--days", type=int, default=20, help="of sales, 548,000 rows each")
    parser.add_argument("--cores", type=int, default=12, help="for Varve or DuckDB; clients use the others")
    parser.add_argument("--workers", type=int, default=4)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    data = Sales((options.data / "sales-200000000-1").resolve(), 200_000_000, 1)
    data.generate()
    files = data.table_files()["sales"][-options.days :]
    with new_cluster(options.dir, cores, workers=options.workers) as cluster:
        with pinned(cores):
            peer = duckdb.connect(cluster.dir / "peer.duckdb", config={"threads": len(cores)})
        peer.execute("SET enable_progress_bar = false")
        print("| What | Rows | Varve, ms | DuckDB, ms |\n|---|--:|--:|--:|")
        with pinned(cores_besides(cores)):
            rig = Rig(cluster, cores, peer, data, files)
            rig.load()
            for name, run in RUNS.items():
                if name in options.runs:
                    run(rig)


if __name__ == "__main__":
    main()
