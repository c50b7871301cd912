"""Dashboards on a schema without cluster_by, with reuse off: Varve beside DuckDB's own storage."""

import argparse
import os
import random
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Protocol

from bench.dashboards.dashboards import Query
from bench.harness.alone import print_alone
from bench.harness.contest import Contest, sampled
from bench.harness.peers import DuckDBNative
from bench.harness.plain_oracle import Oracle
from bench.harness.varve_cluster import Varve, load_missing_tables, new_cluster

Draw = Callable[[random.Random], list[Query]]
RUNS = ["capacity", "alone"]


class Data(Protocol):
    @property
    def native_copy(self) -> Path: ...

    def table_files(self) -> dict[str, list[Path]]: ...

    def generate(self) -> None: ...


def fresh_queries(draw_dashboard: Draw, seed: str) -> Iterator[Query]:
    """The shapes in equal shares, for a closed loop."""
    rng = random.Random(seed)
    while True:
        yield from draw_dashboard(rng)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="*", choices=RUNS, default=RUNS)
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--data-seed", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--cores", type=int, default=12, help="for Varve or the peer; clients use the others")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=25, help="of each closed loop")
    parser.add_argument("--rounds", type=int, default=3, help="of the closed loop")
    parser.add_argument("--sample", type=int, help="so many answers of each loop are checked; by default all")
    return parser.parse_args()


def main(fact_table: str, make_data: Callable[[Path, int, int], Data], draw_dashboard: Draw) -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    os.environ["TZ"] = "UTC"  # For the peer's process, as in a session of Varve's.
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    folder = (options.data / f"{fact_table}-{options.rows}-{options.data_seed}").resolve()
    data = make_data(folder, options.rows, options.data_seed)
    data.generate()
    with new_cluster(options.dir, cores, workers=options.workers, coordinators=options.coordinators) as cluster:
        load_missing_tables(cluster, data.table_files())
        files, size = cluster.sql("SELECT count(*), sum(bytes) FROM sys.files WHERE table_name = %s", [fact_table])[0]
        print(f"{options.rows:,} {fact_table} in {files} files, {size / 10**9:.2f} GB")
        if not options.runs:
            return
        check = sampled(Oracle(data.native_copy).check, options.sample)
        contest = Contest(cluster, cores, partial(fresh_queries, draw_dashboard), check)
        peer, varve = DuckDBNative(data.native_copy), Varve(tuple(cluster.dsns), ("result_reuse = off",))
        cluster.sql(f"SELECT min(hash(COLUMNS(*))) FROM {fact_table}")
        for engine in (peer, varve):
            contest.check(contest.closed_loop(engine, options.seconds / 2, f"warm-up {options.seed}"))
        if "capacity" in options.runs:
            contest.capacity([peer, varve], options.rounds, options.seconds, options.seed)
        if "alone" in options.runs:
            print_alone(contest, peer, varve, draw_dashboard, options.seed)
