"""Skewed dashboard traffic on nodes that each have a link of their own, with reuse off and a load every 2 s.

shaped:  starts a cluster on this machine, with each node in a network namespace.
prepare: fills a running cluster. Then remote measures it.
wide:    scans tables of many tiny files on a running cluster.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.harness.varve_cluster import RemoteCluster
from bench.hosts import wide
from bench.hosts.data import Data
from bench.hosts.meters import add_metrics_arguments, meters_of
from bench.hosts.oracle import Oracle
from bench.hosts.report import print_result
from bench.hosts.rig import Rig
from bench.hosts.shaped import ShapedCluster
from bench.hosts.users import Mix, Plan
from tools.namespaces import ISOLATION, why_no_isolation

DEFAULTS = "defaults"
CLIENTS_A_THREAD = 1.5


def pair(text: str) -> tuple[float, float]:
    first, second = text.split(":")
    return float(first), float(second)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    shaped, prepare, remote, scans = (
        commands.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        for name in ("shaped", "prepare", "remote", "wide")
    )
    for command, rows in ((shaped, 100_000_000), (prepare, 1_000_000_000), (remote, 1_000_000_000)):
        command.add_argument("--rows", type=int, default=rows)
        command.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps what is prepared")
    for command in (prepare, remote, scans):
        command.add_argument("dsns", nargs="+", metavar="DSN", help="one for each coordinator")
    for command in (remote, scans):
        add_metrics_arguments(command)
    scans.add_argument("--workers", type=int, default=512)
    scans.add_argument("--files", type=int, nargs="+", default=[10_000, 100_000])
    scans.add_argument("--seconds", type=float, default=60, help="for each table")
    remote.add_argument("--warehouse", default="main")
    remote.add_argument("--workers", type=int, nargs="+", default=[], help="measure at each of these sizes")
    shaped.add_argument("--links", type=float, nargs="+", default=[300, 1000, 10000], help="a worker's Mbit/s")
    shaped.add_argument("--workers", type=int, default=8)
    shaped.add_argument("--coordinators", type=int, default=2)
    shaped.add_argument("--worker-threads", type=int, default=1)
    shaped.add_argument("--worker-memory", default="768MB")
    shaped.add_argument("--cache-size", default="500MB")
    shaped.add_argument("--coordinator-memory", default="1GB")
    shaped.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    for command, seconds, variants in ((shaped, 6, [DEFAULTS, "work_stealing=off"]), (remote, 30, [DEFAULTS])):
        command.add_argument("--variants", nargs="+", default=variants, help=f"{DEFAULTS}, or NAME=VALUE,...")
        command.add_argument("--runs", type=int, default=1, help="of each variant, in turns")
        command.add_argument("--seed", default="1")
        command.add_argument("--warm-up", type=float, default=seconds, help="seconds")
        command.add_argument("--seconds", type=float, default=seconds, help="of a closed loop")
        command.add_argument("--clients", type=int, help=f"of a closed loop; else {CLIENTS_A_THREAD} a worker's thread")
        command.add_argument("--open", type=pair, nargs="+", metavar="RATE:SECONDS", help="an open loop's phases")
        command.add_argument("--connections", type=int, default=500, help="of an open loop")
        command.add_argument("--resize", type=pair, nargs="+", default=[], metavar="SECOND:SIZE")
        command.add_argument("--shapes", nargs="+", choices=Mix.shapes, default=Mix.shapes, metavar="SHAPE")
        command.add_argument("--small", action="store_true", help="only one store's trend over a day")
        command.add_argument("--last-days", type=int, default=0, help="only the newest days, without distinct counts")
        command.add_argument("--each-node", action="store_true", help="print each node's CPU and bytes")
    return parser.parse_args()


def closed_loop(rig: Rig, options: argparse.Namespace, seed: str, seconds: float) -> Plan:
    return Plan.closed(mix_of(options), seed, options.clients or round(CLIENTS_A_THREAD * rig.threads()), seconds)


def mix_of(options: argparse.Namespace) -> Mix:
    if options.small:
        return Mix(["store_trend"], small=True)
    # The oracle knows distinct counts for whole windows only.
    shapes = [shape for shape in options.shapes if not options.last_days or shape != "distinct_customers"]
    return Mix(shapes, last_days=options.last_days)


def warm_up(rig: Rig, options: argparse.Namespace) -> None:
    if options.warm_up:
        rig.warm_up(closed_loop(rig, options, f"warm-up {options.seed}", options.warm_up))


def measure(rig: Rig, options: argparse.Namespace, title: str) -> list[str]:
    """Gives a line for each variant."""
    rates: dict[str, list[str]] = {variant: [] for variant in options.variants}
    for run in range(options.runs):
        seed = f"{options.seed}/{run}"
        if options.open:
            plan = Plan.open(mix_of(options), seed, options.open)
        else:
            plan = closed_loop(rig, options, seed, options.seconds)
        for variant in options.variants:
            result = rig.run(plan, [] if variant == DEFAULTS else variant.split(","), options.resize)
            print_result(f"{title}, {variant}", result, options.each_node)
            rates[variant].append(f"{result.rate:.1f}")
    return [f"{title}, {variant}: {', '.join(figures)} queries/s" for variant, figures in rates.items()]


def prepare(cluster: RemoteCluster, data: Data) -> None:
    data.source.dimension_files()
    with ThreadPoolExecutor(1) as pool:
        sums = pool.submit(Oracle, data)
        data.fill(cluster)
        sums.result()
    [(files, size)] = cluster.sql("SELECT count(*), sum(bytes) FROM sys.files WHERE table_name = 'sales'")
    print(f"{data.rows:,} rows are in {files} files of {size / 10**9:.1f} GB in all")


def run_remote(options: argparse.Namespace, data: Data) -> list[str]:
    meters = meters_of(options)
    rig, lines = Rig(RemoteCluster(options.dsns), data, meters, options.connections, options.warehouse), []
    for size in options.workers or [None]:
        if size:
            rig.cluster.resize(size, options.warehouse)
        warm_up(rig, options)
        lines += measure(rig, options, f"{rig.threads()} threads")
    return lines


def run_shaped(options: argparse.Namespace, data: Data) -> list[str]:
    if not options.isolated:
        if reason := why_no_isolation():
            raise SystemExit(f"No shaped links, because {reason}")
        os.execvp(ISOLATION[0], [*ISOLATION, sys.executable, "-m", "bench.hosts", *sys.argv[1:], "--isolated"])
    worker_flags = {name: getattr(options, name) for name in ("worker_threads", "worker_memory", "cache_size")}
    flags = {"host": worker_flags, "coordinator": {"coordinator_memory": options.coordinator_memory}}
    hosts = max([options.workers, *(int(size) for _, size in options.resize)])
    data.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=data.folder, prefix="run-") as name:
        scratch, prepared, lines = Path(name), data.folder / "store", []
        cluster = ShapedCluster(scratch / "nodes", options.coordinators, hosts, flags)
        if prepared.exists():
            link_objects(prepared, scratch / "store")
        with cluster.running(scratch / "store", options.workers):
            if not prepared.exists():
                prepare(cluster.sql, data)
                link_objects(scratch / "store", scratch / "prepared")
                shutil.move(scratch / "prepared", prepared)
            rig = Rig(cluster.sql, data, cluster.meters, options.connections)
            warm_up(rig, options)
            for mbit in options.links:
                cluster.set_links(mbit)
                lines += measure(rig, options, f"{mbit:g} Mbit/s")
    return lines


def link_objects(source: Path, target: Path) -> None:
    """The stand-in store never changes an object's file, so hard links make a copy."""
    target.mkdir()
    subprocess.run(["cp", "--archive", "--link", source / "data", target], check=True)


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    if options.command == "wide":
        wide.run(RemoteCluster(options.dsns), meters_of(options), options.workers, options.files, options.seconds)
        return
    data = Data((options.data / f"hosts-{options.rows}").resolve(), options.rows)
    if options.command == "prepare":
        prepare(RemoteCluster(options.dsns), data)
    else:
        print("", *(run_shaped if options.command == "shaped" else run_remote)(options, data), sep="\n")


if __name__ == "__main__":
    main()
