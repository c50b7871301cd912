"""Each dashboard query on empty caches, against the time that the store itself needs for the same reads."""

import math
import statistics
import time
from itertools import islice

from bench.dashboards import dashboards
from bench.elasticity.rig import Rig
from bench.harness import traffic
from bench.harness.varve_cluster import STORE_LATENCY_MS

ROUNDS = 3
# The stand-in's latency is log-normal, with this ratio of the 99th percentile to the median.
P99_TO_MEDIAN = 4.2
STORE_BYTES_A_SECOND = 6e9  # Measured: journal/stand-in-store.md.


def slowest_of(requests: int) -> float:
    """The median time until all of these requests, sent at once, are answered."""
    normal = statistics.NormalDist()
    spread = math.log(P99_TO_MEDIAN) / normal.inv_cdf(0.99)
    return STORE_LATENCY_MS / 1e3 * math.exp(spread * normal.inv_cdf(0.5 ** (1 / requests)))


def store_seconds(files: int, requests: int, size: int) -> float:
    """Footers first, then the chunks that they locate, with no limit on the requests in flight."""
    return slowest_of(files) + slowest_of(max(requests - files, 1)) + size / STORE_BYTES_A_SECOND


def run(rig: Rig) -> None:
    workers = rig.workers or 8
    runs: dict[str, list[tuple[float, ...]]] = {shape: [] for shape in dashboards.SHAPES}
    with rig.cluster("recent", workers) as cluster:
        for query in islice(dashboards.fresh_queries(rig.seed), ROUNDS * len(runs)):
            cluster.empty_caches()
            cluster.wait_for_workers(workers)
            # The coordinator has restarted too, and its own first reads are not what is measured.
            cluster.sql(f"EXPLAIN {query.sql}")
            client = rig.varve(cluster).connect(0)
            before = cluster.status()["store"]
            replies = [traffic.ask(client, query, time.monotonic()) for _ in range(2)]
            after = cluster.status()["store"]
            if errors := [reply.error for reply in replies if reply.error]:
                raise RuntimeError(errors[0])
            rig.oracle.check(replies)
            ((files,),) = cluster.sql("SELECT max(files_counted) FROM sys.queries")
            requests, size = (after[counter] - before[counter] for counter in ("gets", "data_bytes_read"))
            cold, warm = (reply.latency for reply in replies)
            floor = store_seconds(files, requests, size)
            runs[query.shape].append((files, requests, size / 1e6, warm * 1e3, cold * 1e3, floor * 1e3, cold / floor))
    print(f"Medians of {ROUNDS} runs   Files    GETs      MB  Again, ms   Cold   Store   Ratio   Worst")
    for shape, rows in runs.items():
        *figures, ratio = map(statistics.median, zip(*rows, strict=True))
        print(f"{shape:18}", *(f"{figure:7.0f}" for figure in figures), f"{ratio:7.2f} {max(r[-1] for r in rows):7.2f}")
