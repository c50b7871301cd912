"""An online marketplace's portal in a closed loop, beside writes. It has no set-up: Varve runs on its defaults."""

import argparse
import os
import tempfile
import time
from pathlib import Path

from bench.harness.contest import cores_besides, pinned
from bench.harness.portal.checks import check
from bench.harness.portal.report import report
from bench.harness.portal.traffic import TIME_TO_CONNECT_S, Share, drive
from bench.harness.varve_cluster import Varve, load_missing_tables, new_cluster, watch_usage
from bench.marketplace.data import WIDE_VIEW, Marketplace
from bench.marketplace.oracle import Oracle
from bench.marketplace.users import Portal
from bench.marketplace.writes import plan_writes
from tools.local_cluster import Cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--rows", type=lambda text: int(float(text)), default=100_000_000)
    add("--dir", type=Path, required=True, help="keeps the source files and the cluster, for later runs")
    add("--cluster", default="cluster", help="its name in there; give each build of Varve its own")
    add("--prepare", action="store_true", help="only make and load the data")
    add("--seed", type=int, default=1, help="of the users, their queries and the writes")
    add("--data-seed", type=int, default=1)
    add("--warm-up", type=float, default=120, help="seconds")
    add("--seconds", type=float, default=120)
    add("--checks", type=int, default=220, help="answers to compute anew with DuckDB")
    add("--clients", type=int, default=24)
    add("--senders", type=int, default=4, help="processes")
    add("--cores", type=int, default=12, help="the first so many are Varve's, and the others the clients'")
    for size, default in {"worker-memory": "12GB", "coordinator-memory": "4GB", "cache-size": "24GB"}.items():
        add(f"--{size}", default=default)
    return parser.parse_args()


def prepare(cluster: Cluster, files: dict[str, list[Path]]) -> None:
    """Loads the tables, or takes back an earlier run's writes."""
    loaded, written = cluster.dir / "loaded-version", cluster.dir / "written"
    if not loaded.exists():
        load_missing_tables(cluster, files)
        with cluster.connect() as db:
            db.execute(WIDE_VIEW.encode())
            loaded.write_text(db.info.parameter_status("varve.version") or "")
    if written.exists():
        with cluster.connect() as db:
            for table in ("order_items", "listings", "sellers"):
                db.execute(f"RESTORE TABLE {table} TO VERSION {loaded.read_text()}".encode())
            loaded.write_text(db.info.parameter_status("varve.version") or "")
        written.unlink()


def measure(cluster: Cluster, market: Marketplace, cores: list[int], options: argparse.Namespace) -> None:
    varve, portal = Varve(tuple(cluster.dsns)), Portal(market, options.seed)
    seconds, clients = options.warm_up + options.seconds, max(options.clients // options.senders, 1)
    with tempfile.TemporaryDirectory() as scratch:
        writes = plan_writes(market, seconds, options.seed, Path(scratch))
        (cluster.dir / "written").touch()
        start = time.monotonic() + TIME_TO_CONNECT_S
        seeds = [f"{options.seed}-{number}" for number in range(options.senders)]
        shares = [Share(varve, portal, seed, None, clients, start, start + seconds, float("inf")) for seed in seeds]
        with pinned(cores_besides(cores)):
            replies, usage = drive(cluster, shares, "order_items", writes, options.warm_up, watch_usage(cluster))
        cluster.down()  # The oracle needs the memory.
        checked = check(Oracle(market.table_files(options.dir)), writes, replies, options.checks)
    shapes = {reply.query.shape for reply in checked}
    print(f"{len(checked)} of {len(replies)} answers, of {len(shapes)} shapes, were computed anew, and agree.")
    report(replies, writes, usage, start + options.warm_up, start + seconds)


def main() -> None:
    options = parse_arguments()
    market = Marketplace(options.rows, options.data_seed)
    files = market.table_files(options.dir)
    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    folder = options.dir / f"marketplace-{options.cluster}-{market.rows}-{market.seed}"
    sizes = {name: getattr(options, name) for name in ("worker_memory", "coordinator_memory", "cache_size")}
    with new_cluster(folder, cores, workers=1, worker_threads=len(cores), **sizes) as cluster:
        prepare(cluster, files)
        if not options.prepare:
            measure(cluster, market, cores, options)


if __name__ == "__main__":
    main()
