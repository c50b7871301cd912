"""The retail portal, with what the benchmark of record leaves out: set-up SQL, events and a peer."""

import argparse
import math
import os
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

from bench.harness.contest import cores_besides, pinned
from bench.harness.portal import checks, costs
from bench.harness.portal.traffic import Loop, Reply, Traffic, drive
from bench.harness.portal.writes import Write, writing
from bench.harness.sender import allow_many_connections
from bench.harness.varve_cluster import Varve, new_cluster, watch_usage
from bench.retail import events, local, oracle, peer
from bench.retail.data import Retailer
from bench.retail.report import report
from bench.retail.users import SCOPE_SHARES, Portal
from bench.retail.writes import WRITE_PERIODS_S, make_write
from tools.local_cluster import Cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="keeps the source files and the cluster, for later runs")
    add("--cluster", default="cluster", help="its folder in there; give each build of Varve its own")
    add("--lines", type=lambda text: int(float(text)), default=200_000_000)
    add("--data-seed", type=int, default=1)
    add("--seed", type=int, default=1, help="of the users, their queries and the writes")
    add("--prepare", action="store_true", help="only make and load the data")
    add("--setup", type=Path, help="SQL to run before the traffic; later runs keep its effects")
    add("--rate", type=float, help="queries a second; without it, a closed loop")
    add("--most-ad-hoc", type=float, default=math.inf, help="queries a second; those past it are left out")
    add("--clients", type=int, default=24, help="of a closed loop")
    add("--connections", type=int, default=400, help="of an open loop")
    add("--senders", type=int, default=4, help="processes")
    add("--warm-up", type=float, default=150, help="seconds")
    add("--seconds", type=float, default=300)
    add("--set", action="append", default=[], help="a session's setting, such as result_reuse=off")
    add("--no-writes", action="store_true")
    add("--peer", action="store_true", help="DuckDB then takes its turn; without writes, and with result_reuse off")
    add("--load-every", type=float, default=WRITE_PERIODS_S["load"])
    add("--correct-every", type=float, default=WRITE_PERIODS_S["correction"])
    add("--change-dimension-every", type=float, default=WRITE_PERIODS_S["dimension"])
    add("--resize", type=events.resize, nargs="+", default=[], metavar="SECOND:WORKERS", help="after the warm-up")
    add("--kill", type=events.kill, nargs="+", default=[], metavar="SECOND", help="a worker, which is then replaced")
    add("--cold", action="store_true", help="empty the workers' disk caches first")
    add("--checks", type=int, default=520, help="answers to compute anew with DuckDB")
    add("--cores", type=int, default=12, help="the first so many are Varve's, and the others the clients'")
    add("--workers", type=int, default=1)
    add("--worker-memory", default="12GB")
    add("--coordinator-memory", default="4GB")
    add("--cache-size", default="24GB")
    options = parser.parse_args()
    options.events = sorted(options.resize + options.kill, key=lambda event: event.second)
    if not all(0 <= event.second < options.seconds for event in options.events):
        parser.error("--resize and --kill take seconds from 0 to below --seconds")
    if options.peer:
        if options.rate or options.events:
            parser.error("--peer compares calm, closed loops: leave out --rate, --resize and --kill")
        options.no_writes = True
        options.set.append("result_reuse=off")
    return options


def engine(cluster: Cluster, options: argparse.Namespace) -> Varve:
    return Varve(tuple(cluster.dsns), tuple(options.set))


def run(cluster: Cluster, portal: Portal, options: argparse.Namespace) -> Traffic:
    connections = options.connections if options.rate else options.clients
    loop = Loop(
        *(engine(cluster, options), portal, str(options.seed), connections, options.seconds, options.warm_up),
        rate=options.rate,
        senders=options.senders,
        most_ad_hoc=options.most_ad_hoc,
    )
    return drive(loop, events.during(options.events, cluster, watch_usage(cluster)))


def own_cluster(options: argparse.Namespace, cores: list[int]) -> Cluster:
    return new_cluster(
        options.dir / f"{options.cluster}-{options.lines}-{options.data_seed}",
        cores,
        workers=options.workers,
        worker_threads=max(options.cores // options.workers, 1),
        worker_memory=options.worker_memory,
        coordinator_memory=options.coordinator_memory,
        cache_size=options.cache_size,
    )


def check(retailer: Retailer, writes: list[Write], replies: list[Reply], options: argparse.Namespace) -> None:
    judge = oracle.Oracle(retailer)
    scopes = Counter(reply.query.scope for reply in checks.check(judge, writes, replies, options.checks))
    print(f"{scopes.total()} of {len(replies)} answers were computed anew, and agree. All were fresh.")
    print("By scope: " + ", ".join(f"{scope} {scopes[scope]}" for scope in SCOPE_SHARES))


def measure(cluster: Cluster, retailer: Retailer, portal: Portal, options: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    periods = {
        "load": options.load_every,
        "correction": options.correct_every,
        "dimension": options.change_dimension_every,
    }
    writes: list[Write] = []
    with tempfile.TemporaryDirectory() as scratch:
        make, rows = partial(make_write, retailer), Path(scratch)
        with (
            pinned(cores_besides(cores[: options.cores])),
            writing(cluster, make, {} if options.no_writes else periods, options.seed, rows, writes),
        ):
            traffic = run(cluster, portal, options)
        print(costs.by_shape(costs.recent_costs(cluster, traffic), traffic.measured))
        if not options.peer:
            cluster.down()  # The oracle needs the memory.
        check(retailer, writes, traffic.replies, options)
    report(traffic, writes)
    if options.peer:
        tiles = peer.some_of_each_shape(portal, options.seed)
        peer.compare(retailer, cluster, engine(cluster, options), cores[: options.cores], traffic, tiles)


def main() -> None:
    options = parse_arguments()
    allow_many_connections()
    retailer = Retailer(options.dir, options.lines, options.data_seed)
    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    with own_cluster(options, cores) as cluster:
        cluster.resize(options.workers)  # An earlier run may have left another size.
        first_version = local.prepare(cluster, retailer, options.setup)
        if options.cold:
            cluster.empty_caches(forget=False)
        if not options.prepare:
            measure(cluster, retailer, Portal(retailer, first_version, options.seed), options)


if __name__ == "__main__":
    main()
