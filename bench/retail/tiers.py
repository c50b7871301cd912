"""The retail portal with less memory than hot data, and no page cache.

It takes the options of `retail`, but --worker-memory is a list such as 4GB,500MB,250MB, whose first holds all.
"""

import argparse
import contextlib
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from bench.harness.portal.holding import latency
from bench.retail import local
from bench.retail.__main__ import check, own_cluster, parse_arguments, run
from bench.retail.data import Retailer
from bench.retail.report import failures
from bench.retail.users import Portal
from tools.local_cluster import Cluster

DROP_EVERY_S = 5


def cache_files(folders: list[Path]) -> list[Path]:
    return [file for folder in folders for file in folder.glob("data/cache/*")]


def drop_pages(folders: list[Path]) -> None:
    for path in cache_files(folders):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def without_page_cache(folders: list[Path]) -> Iterator[None]:
    """The workers are told to use none. This drops whatever they leave there all the same."""
    stop = threading.Event()

    def keep_dropping() -> None:
        while not stop.is_set():
            drop_pages(folders)
            stop.wait(DROP_EVERY_S)

    with ThreadPoolExecutor(1) as dropper:
        dropping = dropper.submit(keep_dropping)
        try:
            yield
        finally:
            stop.set()
        dropping.result()


def disk_traffic(workers: list[psutil.Process], after_s: float = 0) -> tuple[int, int]:
    """The bytes that they have read from the disk, and written, so many seconds from now."""
    time.sleep(after_s)
    counters = [worker.io_counters() for worker in workers]
    return sum(one.read_bytes for one in counters), sum(one.write_bytes for one in counters)


def measure(cluster: Cluster, retailer: Retailer, portal: Portal, options: argparse.Namespace) -> float:
    nodes = cluster.nodes("worker")
    folders, workers = [node.dir for node in nodes], [psutil.Process(node.pid) for node in nodes]
    with without_page_cache(folders), ThreadPoolExecutor(1) as meter:
        at_start = meter.submit(disk_traffic, workers, options.warm_up)
        traffic = run(cluster, portal, options)
        read, written = disk_traffic(workers)
    resident = sum(worker.memory_info().rss - worker.memory_info().shared for worker in workers)
    fetched = cluster.status()["store"]["data_bytes_read"]
    cluster.down()
    held = sum(file.stat().st_blocks * 512 for file in cache_files(folders))
    rate, measured, usage = traffic.rate(), traffic.measured, traffic.usage
    print(
        f"{options.worker_memory}: {rate:.1f} queries a second, p99 {latency(measured, 0.99):.2f} s, "
        f"{failures(measured)} failed. A query took {1000 * usage.cores_used['worker'] / rate:.2f} ms of workers, "
        f"{1000 * usage.cores_used['coordinator'] / rate:.2f} of the coordinator, and read "
        f"{(read - at_start.result()[0]) / 1e6 / rate / options.seconds:.2f} MB.\n"
        f"  MB since the start: {fetched / 1e6:.0f} fetched, {written / 1e6:.0f} written. "
        f"At the end: {held / 1e6:.0f} on disk, {resident / 1e6:.0f} resident."
    )
    if options.checks:
        check(retailer, [], traffic.replies, options)
    return rate


def main() -> None:
    options = parse_arguments()
    os.environ["VARVE_PAGE_CACHE_MB"] = "0"
    retailer = Retailer(options.dir, options.lines, options.data_seed)
    rates: list[float] = []
    for memory in options.worker_memory.split(","):
        options.worker_memory = memory
        with own_cluster(options, sorted(os.sched_getaffinity(0))[: options.cores]) as cluster:
            version = local.prepare(cluster, retailer)
            if options.cold and not rates:
                cluster.empty_caches()
            rates.append(measure(cluster, retailer, Portal(retailer, version, options.seed), options))
    print("Of the first rate: " + ", ".join(f"{rate / rates[0]:.0%}" for rate in rates))


if __name__ == "__main__":
    main()
