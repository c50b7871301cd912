"""The dashboards' byte hit rate while full scans read a table ten times the size of the caches."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from bench.dashboards import dashboards, sales
from bench.dashboards.dashboards import Query
from bench.elasticity.rig import Rig, cached_bytes
from bench.harness import traffic
from bench.harness.report import print_run
from bench.harness.varve_cluster import watch_usage
from tools.local_cluster import Cluster

TABLE_TO_CACHES = 10
# The columns that the dashboards read, over these days, fill over half of the caches.
HOT_DAYS = 37
RATE = 30
ANALYSTS = 2
FULL_SCAN = Query("full_scan", "SELECT bit_xor(hash(COLUMNS(*))) FROM sales", sales.LAST_DAY, sales.LAST_DAY)


def keep_scanning(engine: traffic.Engine, start: float, end: float) -> list[traffic.Reply]:
    client = engine.connect(0)
    traffic.sleep_until(start)
    replies = []
    while (now := time.monotonic()) < end:
        replies.append(traffic.ask(client, FULL_SCAN, now))
    return replies


def phase(rig: Rig, cluster: Cluster, schedule: list[tuple[float, Query]], seconds: float, analysts: int) -> None:
    (since,) = cluster.sql("SELECT max(started_at) FROM sys.queries")[0]
    start = time.monotonic() + traffic.LEAD_SECONDS
    with watch_usage(cluster) as usage, ThreadPoolExecutor() as pool:
        scanning = [
            pool.submit(keep_scanning, rig.varve(cluster), start + 2 * n, start + seconds) for n in range(analysts)
        ]
        replies = traffic.open_loop(rig.varve(cluster), schedule, start)
    scans = traffic.flatten(future.result() for future in scanning)
    rig.oracle.check(replies + scans)
    counters = "sum(bytes_from_cache), sum(bytes_from_peers), sum(bytes_from_store)"
    where = "started_at > %s AND contains(sql, 'sale_date BETWEEN')"
    cache, peers, store = sources = cluster.sql(f"SELECT {counters} FROM sys.queries WHERE {where}", [since])[0]
    total = sum(sources)
    print_run(f"Dashboards beside {analysts} analysts", replies, seconds, usage)
    print(
        f"    {sum(scan.error is None for scan in scans)} of {len(scans)} full scans finished; the dashboards' bytes: "
        f"{cache / total:.2%} from the worker's own cache, {peers / total:.2%} from peers, "
        f"{store / total:.2%} from the store"
    )


def run(rig: Rig) -> None:
    workers, seconds = rig.workers or 8, 2 * rig.seconds
    capacity = rig.table_bytes("year") // TABLE_TO_CACHES
    oldest = sales.LAST_DAY - timedelta(HOT_DAYS - 1)
    offered = dashboards.arrivals(rig.seed, 2 * (rig.rate or RATE), seconds)
    schedule = [(moment, query) for moment, query in offered if query.first_day >= oldest]
    with rig.cluster("year", workers, capacity // workers) as cluster:
        rig.warm_up(cluster, (query for _, query in schedule))
        print(f"The dashboards fill {cached_bytes(cluster) / 1e6:.0f} MB of {capacity / 1e6:.0f} MB of caches")
        phase(rig, cluster, schedule, seconds, ANALYSTS)
