"""Varve at its target size on one host: millions of files, hundreds of workers, thousands of users."""

import argparse
import os
import sys
from pathlib import Path

from bench.dashboards.sales import Sales
from bench.harness.varve_cluster import new_cluster
from bench.scale import catalog, connections, soak, tiles, workers


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not fill it")
    parser.add_argument("--cores", type=int, default=20, help="for Varve")
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--rows", type=int, default=50_000_000, help="of the dashboards' table, for soak")
    runs = parser.add_subparsers(dest="run", required=True)
    run = runs.add_parser("catalog", help=catalog.__doc__)
    run.add_argument("--files", nargs="*", type=int, default=[80_000, 800_000, 8_000_000])
    run.add_argument("--keep", action="store_true", help="skip the clone, restores and collection")
    run = runs.add_parser("workers", help=workers.__doc__)
    run.add_argument("--workers", type=int, default=512)
    run.add_argument("--files", nargs="+", type=int, default=[10_000, 100_000])
    run.add_argument("--rate", type=float, default=100)
    run = runs.add_parser("tiles", help=tiles.__doc__)
    run.add_argument("--workers", nargs="+", type=int, default=[1, 8, 64, 512])
    run.add_argument("--tiles", type=int, default=6000)
    run = runs.add_parser("users", help=connections.__doc__)
    run.add_argument("--connections", type=int, default=4000)
    run.add_argument("--rates", nargs="+", type=float, default=[300, 1000, 2000, 3000])
    run.add_argument("--seconds", type=float, default=20)
    run = runs.add_parser("soak", help=soak.__doc__)
    run.add_argument("--minutes", type=int, default=60)
    run.add_argument("--rate", type=float, default=100)
    return parser.parse_args()


def sales_data(options: argparse.Namespace) -> Sales:
    data = Sales((options.data / f"sales-{options.rows}-1").resolve(), options.rows, 1)
    data.generate()
    return data


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    sizes = {"workers": 8, "coordinators": 2, "worker_threads": 2, "worker_memory": "512MB", "cache_size": "1GB"}
    if options.run == "soak":  # So that every cache reaches its bound early, and further growth is a leak.
        sizes |= {"cache_size": "256MB", "coordinator_memory": "1GB"}
    # A coordinator that a run kills holds collection up until its lease times out.
    with new_cluster(options.dir, cores, gc_interval="10s", lease_timeout="30s", **sizes) as cluster:
        if options.run == "catalog":
            catalog.run(cluster, options.files, upkeep=not options.keep)
        elif options.run == "workers":
            workers.run(cluster, options.workers, options.files, options.rate)
        elif options.run == "tiles":
            tiles.run(cluster, options.workers, options.tiles)
        elif options.run == "soak":
            soak.run(cluster, sales_data(options), cores, options.minutes, options.rate)
        else:
            connections.run(cluster, options.connections, options.rates, options.seconds)


if __name__ == "__main__":
    main()
