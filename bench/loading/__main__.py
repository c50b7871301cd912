"""Bulk loads beside DuckDB, many writers on one table, and dashboards after many small loads. All are checked."""

import argparse
import os
import sys
from itertools import product
from pathlib import Path

from bench.dashboards.sales import Sales
from bench.loading import ageing, beside, bulk, writers

RUNS = ["bulk", "writers", "ageing", "beside"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--year-rows", type=int, default=200_000_000, help="of the year that the days are taken from")
    parser.add_argument("--days", type=int, nargs="+", default=[9, 91], help="the sizes of the bulk loads")
    parser.add_argument("--inputs", nargs="+", choices=bulk.INPUTS, default=list(bulk.INPUTS))
    parser.add_argument("--formats", nargs="+", choices=bulk.FORMATS, default=list(bulk.FORMATS))
    parser.add_argument("--memory-gb", type=int, default=4, help="for DuckDB, and for the coordinator's loads")
    parser.add_argument("--writers", type=int, default=256)
    parser.add_argument("--statements", nargs="+", choices=writers.STATEMENTS, default=list(writers.STATEMENTS))
    parser.add_argument("--seconds", type=float, default=20, help="that the writers or the dashboards run")
    parser.add_argument("--small-loads", type=int, default=5000, help="that age the table")
    parser.add_argument("--cores", type=int, default=12, help="for Varve or DuckDB; the writers use the others")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(cores) or cores)
    data = Sales((options.data / f"sales-{options.year_rows}-1").resolve(), options.year_rows, 1)
    if "bulk" in options.runs:
        data.generate()
        for format_, name, days in product(options.formats, options.inputs, options.days):
            bulk.run(name, format_, data.table_files()["sales"][:days], cores, options.memory_gb)
    if "writers" in options.runs:
        for name in options.statements:
            writers.run(name, options.writers, options.seconds, cores)
    if "ageing" in options.runs:
        data.generate()
        ageing.run(data, options.small_loads, options.seconds, cores)
    if "beside" in options.runs:
        data.generate()
        beside.run(data, max(options.days), options.seconds, cores)


if __name__ == "__main__":
    main()
