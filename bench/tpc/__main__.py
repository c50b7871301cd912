"""TPC-H, TPC-DS and a wide table of long texts on a cluster, beside its peers on the same cores.

Every answer is checked against DuckDB's. Each suite prints a table of its queries, and the end sums them up.
"""

import argparse
import contextlib
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from bench.harness import clickhouse
from bench.harness.portal.costs import markdown
from bench.tpc import wide
from bench.tpc.peers import PEERS, Engine
from tests.support import tpc
from tests.support.tpc import Rows
from tools.local_cluster import Cluster

# Shorter queries are left out of the worst ratio.
LONG_MS = 100


class Times(NamedTuple):
    """These are one query's milliseconds. The lists have Varve's first, and infinity for a peer that refused it."""

    first: list[float]
    warm: list[float]
    cpu: float
    coordinator_cpu: float

    @property
    def faster_peer(self) -> float:
        return min(self.warm[1:], default=math.nan)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    suites = ["tpch-10", "tpcds-10", "wide-20"]
    add("--suites", nargs="+", default=suites, help="each with its scale; that of `wide` is millions of rows")
    add("--data", type=Path, default=tpc.DATA, help="keeps the suites' files; the missing ones are made")
    add("--queries", type=int, nargs="+", help="by default all")
    add("--workers", type=int, default=8)
    add("--cores", type=int, default=12, help="the last of this process's, for Varve and for its peers")
    add("--worker-threads", type=int, default=2)
    add("--worker-memory", default="1500MB")
    add("--repeats", type=int, default=3, help="timed runs, after a first one that is checked")
    add("--set", nargs="+", default=[], metavar="NAME=VALUE", help="settings of Varve's session")
    peers = list(PEERS) if clickhouse.LIBRARY.exists() else ["DuckDB"]
    add("--peers", nargs="*", choices=PEERS, default=peers, help="`make bench` installs ClickHouse")
    add("--dir", type=Path, help="keeps the loaded tables for later runs")
    return parser.parse_args()


def provide(data: Path, suite: str) -> str:
    """Gives the suite's folder."""
    folder = data.resolve() / suite
    if not folder.exists():
        kind, scale = suite.split("-")
        if kind == "wide":
            unfinished = folder.with_name(f"{suite}.unfinished")
            shutil.rmtree(unfinished, ignore_errors=True)
            unfinished.mkdir(parents=True)
            wide.generate(float(scale), unfinished)
            unfinished.rename(folder)
        else:
            subprocess.run([".deps/tpc/bin/python", "tools/tpc_data.py", data, kind, scale], check=True)
    return str(folder)


def cpu_by_role(cluster: Cluster) -> Counter[str]:
    """In milliseconds."""
    used: Counter[str] = Counter()
    for process in cluster.processes():
        used[process.cmdline()[1]] += round(1000 * sum(process.cpu_times()[:2]))
    return used


def timed(run: Engine, query: str) -> tuple[Rows, float]:
    start = time.perf_counter()
    try:
        return run(query), 1000 * (time.perf_counter() - start)
    except clickhouse.Refusal:
        return [], math.inf


def with_floats_of(theirs: Rows, ours: Rows) -> Rows:
    """DuckDB's averages and quotients are floats, where Varve's are exact."""
    floats = {place for row in theirs for place, value in enumerate(row) if isinstance(value, float)}
    return [
        [float(value) if place in floats and value is not None else value for place, value in enumerate(row)]
        for row in ours
    ]


def measure(query: str, repeats: int, cluster: Cluster, engines: dict[str, Engine]) -> Times:
    first = {name: timed(run, query) for name, run in engines.items()}
    if "DuckDB" in first:
        ours, theirs = first["Varve"][0], first["DuckDB"][0]
        tpc.assert_same_rows(tpc.in_any_order(with_floats_of(theirs, ours)), tpc.in_any_order(theirs))
    before = cpu_by_role(cluster)
    warm = [
        math.inf if math.isinf(first[name][1]) else statistics.median(timed(run, query)[1] for _ in range(repeats))
        for name, run in engines.items()
    ]
    cpu = cpu_by_role(cluster) - before
    return Times([ms for _, ms in first.values()], warm, cpu.total() / repeats, cpu["coordinator"] / repeats)


def run_suite(options: argparse.Namespace, suite: str) -> dict[int, Times]:
    source = provide(options.data, suite)
    with contextlib.ExitStack() as stack:
        folder = (options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="varve-tpc-")))) / suite
        shape = {name: getattr(options, name) for name in ("workers", "worker_threads", "worker_memory")}
        cluster = stack.enter_context(Cluster(folder / "cluster", port=0, **shape))
        cluster.resize(options.workers)
        if not cluster.sql("FROM sys.tables"):
            tpc.load(cluster, source)
        cluster.empty_caches()
        session = stack.enter_context(cluster.connect(prepare_threshold=None))
        for setting in ["result_reuse=off", *options.set]:
            session.execute(f"SET {setting}".encode())
        engines: dict[str, Engine] = {"Varve": lambda query: session.execute(query.encode()).fetchall()}
        for peer in options.peers:
            engines[peer] = stack.enter_context(PEERS[peer](tpc.tables(source), options.cores, folder))

        heading = [*engines, "Varve's first run", "Its CPU", "Coordinator's"]
        print(f"\n## {suite}, in milliseconds\n\n| Query | {' | '.join(heading)} |\n|---|{'--:|' * len(heading)}")
        times = {}
        for number in options.queries or sorted(int(file.stem) for file in Path(source).glob("*.sql")):
            own = times[number] = measure(tpc.query(source, number), options.repeats, cluster, engines)
            row = [*own.warm, own.first[0], own.cpu, own.coordinator_cpu]
            print(f"| {number} | {' | '.join('refused' if math.isinf(ms) else f'{ms:,.0f}' for ms in row)} |")
        return times


def summary(times: dict[int, Times], peers: list[str]) -> dict[str, str]:
    all_times = times.values()
    ours, theirs = sum(one.warm[0] for one in all_times), sum(one.faster_peer for one in all_times)
    long = {number: one.warm[0] / one.faster_peer for number, one in times.items() if one.warm[0] > LONG_MS}
    worst = max(long, key=long.__getitem__, default=None)
    first_runs = {
        f"First runs of {name}": f"{sum(one.first[place] for one in all_times):,.0f}"
        for place, name in enumerate(["Varve", *peers])
        if name != "ClickHouse"
    }
    return {
        "Varve": f"{ours:,.0f}",
        "Each query's faster peer": f"{theirs:,.0f}",
        "Ratio": f"{ours / theirs:.2f}",
        f"Worst ratio over {LONG_MS} ms": "" if worst is None else f"{long[worst]:.2f}, of query {worst}",
        **first_runs,
        "Varve's CPU": f"{sum(one.cpu for one in all_times):,.0f}",
        "Coordinator's": f"{sum(one.coordinator_cpu for one in all_times):,.0f}",
    }


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    options.cores = len(os.sched_getaffinity(0))
    sums = {suite: summary(run_suite(options, suite), options.peers) for suite in options.suites}
    rows = [[suite, *figures.values()] for suite, figures in sums.items()]
    print(f"\n## Sums, with {options.workers} workers on {options.cores} cores\n")
    print(markdown([["Suite", *sums[options.suites[0]]], *rows]))


if __name__ == "__main__":
    main()
