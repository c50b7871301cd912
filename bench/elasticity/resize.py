"""The warehouse grows by half and shrinks again, at 70% of its capacity. Every phase gets the same arrivals."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

from bench.dashboards import dashboards
from bench.elasticity.rig import Rig, cached_bytes, drawn_from
from bench.harness import traffic
from bench.harness.report import percentile_ms, print_run
from bench.harness.varve_cluster import watch_usage
from tools.local_cluster import Cluster

LOAD = 0.7
RESIZE_AFTER_S = 2
# Asking calls every worker, so it would disturb them if it were frequent.
POLL_S = 0.5


def resize_at(cluster: Cluster, moment: float, size: int) -> float:
    """Gives the seconds until exactly `size` workers were listed, all ready."""
    with cluster.connect() as connection:
        traffic.sleep_until(moment)
        connection.execute(f"ALTER WAREHOUSE main SET SIZE = {size}".encode())
        while connection.execute("SELECT state FROM sys.workers").fetchall() != [("ready",)] * size:
            time.sleep(POLL_S)
    return time.monotonic() - moment


def phase(
    rig: Rig, cluster: Cluster, title: str, schedule: list[tuple[float, dashboards.Query]], size: int | None = None
) -> tuple[float, int]:
    """Gives the p99, and the bytes read from the store."""
    start = time.monotonic() + traffic.LEAD_SECONDS
    with watch_usage(cluster) as usage, ThreadPoolExecutor() as pool:
        resizing = pool.submit(resize_at, cluster, start + RESIZE_AFTER_S, size) if size else None
        replies = traffic.open_loop(rig.varve(cluster), schedule, start)
    rig.oracle.check(replies)
    print_run(title + (f" in {resizing.result():.1f} s" if resizing else ""), replies, rig.seconds, usage)
    return percentile_ms(
        [math.inf if reply.error else reply.latency for reply in replies], 0.99
    ), usage.store_bytes_read


def measure_capacity(rig: Rig, workers: int) -> float:
    mix = [query for _, query in dashboards.arrivals(rig.seed, 400, 1)]
    with rig.cluster("year", workers) as cluster:
        rig.warm_up(cluster, mix)
        return rig.closed_loop(cluster, f"Capacity of {workers} workers", drawn_from(mix), rig.seconds)


def run(rig: Rig) -> None:
    small = rig.workers or 64
    large = small * 3 // 2
    # On fixed cores more workers only add overhead, and the load must be 70% at most throughout.
    rate = rig.rate or LOAD * min(measure_capacity(rig, size) for size in (small, large))
    schedule = dashboards.arrivals(rig.seed, rate, rig.seconds)
    with rig.cluster("year", small) as cluster:
        rig.warm_up(cluster, (query for _, query in schedule))
        steady_small, _ = phase(rig, cluster, f"Steady at {small}", schedule)
        cached = cached_bytes(cluster)
        growing, read_growing = phase(rig, cluster, f"Growing to {large}", schedule, large)
        steady_large, read_large = phase(rig, cluster, f"Steady at {large}", schedule)
        shrinking, read_shrinking = phase(rig, cluster, f"Shrinking to {small}", schedule, small)
    print(
        f"At {rate:.1f} queries/s, p99 against the steady p99 at {small} and at {large}: "
        f"growing {growing / steady_small:.2f} and {growing / steady_large:.2f}, "
        f"shrinking {shrinking / steady_small:.2f} and {shrinking / steady_large:.2f}; store reads "
        f"{(read_growing + read_large + read_shrinking) / cached:.2%} of {cached / 1e6:.0f} MB cached"
    )
