"""A retailer's reporting portal, beside loads and corrections: the workload of record."""

import argparse
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from bench.harness.varve_cluster import Usage, Varve, load_missing_tables, new_cluster, watch_usage
from bench.retail import events, oracle, peer
from bench.retail.data import WIDE_VIEW, Retailer
from bench.retail.report import report
from bench.retail.traffic import Reply, Share
from bench.retail.users import Portal
from bench.retail.writes import Write, keep_writing, plan_writes
from tools.local_cluster import Cluster

TIME_TO_CONNECT_S = 3
WRITTEN_TABLES = ("sales", "products", "stores")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="keeps the source files and the cluster, for later runs")
    add("--cluster", default="cluster", help="its folder in there; give each build of Varve its own")
    add("--lines", type=lambda text: int(float(text)), default=200_000_000)
    add("--data-seed", type=int, default=1)
    add("--seed", type=int, default=1, help="of the users, their queries and the writes")
    add("--prepare", action="store_true", help="only make and load the data")
    add("--setup", type=Path, help="SQL to run before the traffic")
    add("--rate", type=float, help="queries a second; without it, a closed loop")
    add("--clients", type=int, default=24, help="of a closed loop")
    add("--connections", type=int, default=400, help="of an open loop")
    add("--senders", type=int, default=4, help="processes")
    add("--warm-up", type=float, default=150, help="seconds")
    add("--seconds", type=float, default=300)
    add("--set", action="append", default=[], help="a session's setting, such as result_reuse=off")
    add("--no-writes", action="store_true")
    add("--peer", action="store_true", help="DuckDB then takes its turn; without writes, and with result_reuse off")
    add("--load-every", type=float, default=1.5)
    add("--correct-every", type=float, default=20)
    add("--change-dimension-every", type=float, default=30)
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


def prepare(cluster: Cluster, retailer: Retailer) -> int:
    """Loads the tables, or takes back an earlier run's writes. Returns the version that then holds."""
    loaded = cluster.dir / "loaded-version"
    with cluster.connect() as db:
        if loaded.exists():
            for table in WRITTEN_TABLES:
                db.execute(f"RESTORE TABLE {table} TO VERSION {int(loaded.read_text())}".encode())
        else:
            began = time.monotonic()
            load_missing_tables(cluster, retailer.table_files())
            print(f"Loaded in {time.monotonic() - began:.0f} s")
        db.execute(WIDE_VIEW.encode())
        loaded.write_text(db.info.parameter_status("varve.version") or "")
    return int(loaded.read_text())


def run(
    cluster: Cluster, portal: Portal, writes: list[Write], options: argparse.Namespace
) -> tuple[list[Reply], Usage, float]:
    """Also gives the time at which the warm-up ended."""
    varve = Varve(tuple(cluster.dsns), tuple(options.set))
    start = time.monotonic() + TIME_TO_CONNECT_S
    end = start + options.warm_up + options.seconds
    rate = options.rate and options.rate / options.senders
    connections = max((options.connections if rate else options.clients) // options.senders, 1)
    shares = [
        Share(varve, portal, f"{options.seed}-{n}", rate, connections, start, end) for n in range(options.senders)
    ]
    kinds = {write.kind for write in writes}
    with (
        ProcessPoolExecutor(options.senders, multiprocessing.get_context("spawn")) as senders,
        ThreadPoolExecutor(max(len(kinds) + len(options.events), 1)) as chores,
    ):
        sending = [senders.submit(share.send) for share in shares]
        writing = [
            chores.submit(keep_writing, cluster.connect(), [one for one in writes if one.kind == kind], start, end)
            for kind in kinds
        ]
        happening = [chores.submit(events.bring_about, one, cluster, start + options.warm_up) for one in options.events]
        time.sleep(max(start + options.warm_up - time.monotonic(), 0))
        with watch_usage(cluster) as usage:
            time.sleep(max(end - time.monotonic(), 0))
        for writer in writing:
            writer.result()
        for event in happening:
            print(event.result())
        return [reply for sender in sending for reply in sender.result()], usage, start + options.warm_up


def main() -> None:
    options = parse_arguments()
    retailer = Retailer(options.dir, options.lines, options.data_seed)
    retailer.table_files()
    cores = sorted(os.sched_getaffinity(0))
    periods = {
        "load": options.load_every,
        "correction": options.correct_every,
        "dimension": options.change_dimension_every,
    }
    cluster = new_cluster(
        options.dir / f"{options.cluster}-{options.lines}-{options.data_seed}",
        cores[: options.cores],
        workers=options.workers,
        worker_threads=max(options.cores // options.workers, 1),
        worker_memory=options.worker_memory,
        coordinator_memory=options.coordinator_memory,
        cache_size=options.cache_size,
    )
    with tempfile.TemporaryDirectory() as scratch, cluster:
        cluster.resize(options.workers)  # An earlier run may have left another size.
        portal = Portal(retailer, prepare(cluster, retailer), options.seed)
        if options.setup:
            cluster.varve("sql", input=options.setup.read_text())
        if options.prepare:
            return
        if options.cold:
            cluster.empty_caches()
        seconds = options.warm_up + options.seconds
        writes = plan_writes(retailer, {} if options.no_writes else periods, seconds, options.seed, Path(scratch))
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        replies, usage, start = run(cluster, portal, writes, options)
        os.sched_setaffinity(0, cores)
        if not options.peer:
            cluster.down()  # The oracle needs the memory.
        checked = oracle.check(retailer, writes, replies, options.checks)
        print(f"{checked} of {len(replies)} answers were computed anew, and agree. All were fresh.")
        period = start, start + options.seconds
        report(replies, writes, usage, *period)
        if options.peer:
            varve, tiles = (
                Varve(tuple(cluster.dsns), tuple(options.set)),
                peer.some_of_each_shape(portal, options.seed),
            )
            peer.compare(retailer, cluster, varve, cores[: options.cores], replies, period, tiles)


if __name__ == "__main__":
    main()
