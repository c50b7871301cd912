"""What a resize, a hot file, a full scan and empty caches cost the dashboards, with reuse off and answers checked."""

import argparse
import os
import sys
import tempfile
from pathlib import Path

from bench.dashboards.sales import Sales
from bench.elasticity import beside_scans, cold, hot_file, owners, resize
from bench.elasticity.rig import Rig
from bench.harness.oracle import Oracle

RUNS = {
    "owners": owners.run,
    "resize": resize.run,
    "hot-file": hot_file.run,
    "beside-scans": beside_scans.run,
    "cold": cold.run,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=list(RUNS))
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the clusters, so that the next run need not load them")
    parser.add_argument("--rows", type=int, default=200_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--cores", type=int, default=12, help="for Varve; clients use the others")
    parser.add_argument("--workers", type=int, help="64 before a resize, and otherwise 8")
    parser.add_argument("--seconds", type=float, default=20, help="of each phase")
    parser.add_argument("--rate", type=float, help="queries a second in open loops, instead of a share of the capacity")
    parser.add_argument("--set", action="append", default=[], help="a setting, such as 'work_stealing = off'")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    data = Sales((options.data / f"sales-{options.rows}-1").resolve(), options.rows, 1)
    data.generate()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(cores) or cores)
    with tempfile.TemporaryDirectory(prefix="varve-") as temporary:
        folder = options.dir or Path(temporary)
        rig = Rig(
            folder,
            cores,
            data,
            Oracle(data),
            options.seconds,
            str(options.seed),
            options.workers,
            options.rate,
            tuple(options.set),
        )
        for name in options.runs:
            RUNS[name](rig)


if __name__ == "__main__":
    main()
