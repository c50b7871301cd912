"""Varve past its capacity: a surge, heavy queries beside dashboards, and autoscaling. Every answer is checked."""

import argparse
import os
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle, groupby, islice
from pathlib import Path
from threading import Event

from bench.dashboards import dashboards, sales
from bench.dashboards.dashboards import Query
from bench.dashboards.scenarios import Bench
from bench.harness import traffic
from bench.harness.contest import pinned
from bench.harness.oracle import Oracle
from bench.harness.report import percentile_ms, print_run
from bench.harness.traffic import Reply
from bench.harness.varve_cluster import load_tables, new_cluster, watch_usage

RUNS = ["surge", "analysts", "surge-analysts", "autoscale"]
HEAVY = {
    "long_scan": """SELECT payment, month(sale_date), sum(revenue - cost), sum(discount), avg(quantity) > 3 FROM sales
        GROUP BY 1, 2 ORDER BY 1, 2""",
    "large_grouping": """SELECT product_id, channel, sum(revenue) FROM sales
        GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20""",
    "distinct": "SELECT channel, count(DISTINCT customer_id) FROM sales GROUP BY 1 ORDER BY 1",
}
# So many senders' connections that no query waits for one, even while the queues take a burst.
SENDERS = 14
NORMAL_LOAD = 0.5
SURGE_LOAD = 5
RECOVERY_S = 5
# Of the capacity at MIN_SIZE.
LOAD_BEFORE_STEP = 0.25

type Phase = tuple[float, float]  # Queries a second, and seconds.


def whole_table(shape: str, sql: str) -> Query:
    return Query(shape, " ".join(sql.split()), sales.LAST_DAY.replace(month=1, day=1), sales.LAST_DAY)


def run_phases(bench: Bench, phases: list[Phase], start: float) -> list[Reply]:
    schedule: list[tuple[float, Query]] = []
    offset = 0.0
    for number, (rate, seconds) in enumerate(phases):
        schedule += [(offset + at, query) for at, query in dashboards.arrivals(f"{bench.seed}/{number}", rate, seconds)]
        offset += seconds
    return traffic.open_loop(bench.varve(reuse=False), schedule, start, SENDERS)


@contextmanager
def beside(bench: Bench, queries: list[Query], clients: int, start: float, pause_s: float = 0) -> Iterator[list[Reply]]:
    """Clients that go round the queries from `start` until the block ends, and then finish the one in hand."""
    replies: list[Reply] = []
    stop = Event()

    def keep_asking(number: int) -> None:
        client = bench.varve(reuse=False).connect(number)
        traffic.sleep_until(start)
        for query in islice(cycle(queries), number, None):
            if stop.wait(pause_s):
                return
            replies.append(traffic.ask(client, query, time.monotonic()))

    with ThreadPoolExecutor() as pool:
        running = [pool.submit(keep_asking, number) for number in range(clients)]
        try:
            yield replies
        finally:
            stop.set()
        for client in running:
            client.result()


def summary(replies: list[Reply]) -> str:
    if not replies:
        return "none"
    times = [reply.latency for reply in replies]
    failed = sum(reply.error is not None for reply in replies)
    figures = ", ".join(f"{name} {percentile_ms(times, share):.0f}" for name, share in [("median", 0.5), ("p99", 0.99)])
    return f"{len(replies)} queries, {failed} failed; {figures}, max {percentile_ms(times, 1):.0f} ms"


def print_errors(replies: list[Reply]) -> None:
    for error, count in Counter(reply.error for reply in replies if reply.error).items():
        print(f"    {count} times: {error}")


def print_heavy(replies: list[Reply]) -> None:
    for shape in sorted({reply.query.shape for reply in replies}):
        print(f"    {shape}: {summary([reply for reply in replies if reply.query.shape == shape])}")
    print_errors(replies)


def measure_capacity(bench: Bench) -> float:
    seconds = bench.seconds / 2
    with watch_usage(bench.cluster) as usage:
        replies = bench.contest.closed_loop(bench.varve(reuse=False), seconds, f"capacity {bench.seed}")
    bench.oracle.check(replies)
    print_run("Closed loop", replies, seconds, usage)
    return len(replies) / seconds


def surge(bench: Bench, capacity: float, analysts: int) -> None:
    calm = (NORMAL_LOAD * capacity, bench.seconds * 0.4)
    phases = [calm, (SURGE_LOAD * capacity, bench.seconds), (calm[0], RECOVERY_S + calm[1])]
    start = time.monotonic() + 2 * traffic.LEAD_SECONDS
    began, ended = start + calm[1], start + calm[1] + bench.seconds
    watch = whole_table("operator", "SELECT state, count(*) FROM sys.queries GROUP BY 1")
    with (
        pinned(bench.other_cores),
        watch_usage(bench.cluster) as usage,
        beside(bench, [watch], 1, began, pause_s=1) as watched,
        beside(bench, [whole_table(*entry) for entry in HEAVY.items()], analysts, began) as heavy,
    ):
        replies = run_phases(bench, phases, start)
    bench.oracle.check(replies + heavy)

    during = [reply for reply in replies if began <= reply.due < ended]
    refused = [reply for reply in during if reply.error]
    completed = [reply for reply in replies if began <= reply.done < ended and not reply.error]
    rate = len(completed) / bench.seconds
    shapes = Counter(reply.query.shape for reply in completed)
    print(
        f"Surge to {SURGE_LOAD * capacity:.0f}/s beside {analysts} analysts: {rate:.1f} completed a second, "
        f"{rate / capacity:.0%} of the closed loop; rarest shape {min(shapes[s] for s in dashboards.SHAPES)} times, "
        f"commonest {max(shapes.values())}\n"
        f"    before: {summary([reply for reply in replies if reply.due < began])}\n"
        f"    answered: {summary([reply for reply in during if not reply.error])}\n"
        f"    in its second half: {summary([r for r in during if not r.error and 2 * r.due > began + ended])}\n"
        f"    refused: {summary(refused)}; {Counter(str(reply.error)[:32] for reply in refused).most_common(3)}\n"
        f"    its last reply came {max(reply.done for reply in during) - ended:.1f} s after its end\n"
        f"    next {RECOVERY_S} s: {summary([reply for reply in replies if 0 <= reply.due - ended < RECOVERY_S])}\n"
        f"    after: {summary([reply for reply in replies if reply.due - ended >= RECOVERY_S])}\n"
        f"    sys.queries meanwhile: {summary([reply for reply in watched if reply.due < ended])}\n"
        f"    peak memory {usage.peak_memory_bytes / 1e9:.2f} GB; "
        f"p99 delay in sending {percentile_ms([reply.sent - reply.due for reply in replies], 0.99):.1f} ms"
    )
    print_heavy(heavy)


def beside_analysts(bench: Bench, capacity: float, analysts: int) -> None:
    start = time.monotonic() + 2 * traffic.LEAD_SECONDS
    with (
        pinned(bench.other_cores),
        watch_usage(bench.cluster) as usage,
        beside(bench, [whole_table(*entry) for entry in HEAVY.items()], analysts, start) as heavy,
    ):
        replies = run_phases(bench, [(NORMAL_LOAD * capacity, bench.seconds)], start)
    bench.oracle.check(replies + heavy)
    print_run(f"Dashboards beside {analysts} analysts", replies, bench.seconds, usage)
    print_heavy(heavy)


def autoscale(bench: Bench, sizes: list[int]) -> None:
    """Start the cluster with few threads a worker, or more workers add no capacity."""
    before = len(bench.cluster.nodes("worker"))
    bench.cluster.resize(sizes[0])
    bench.warm_up()
    rate = LOAD_BEFORE_STEP * measure_capacity(bench)
    phases = [(rate, 0.5 * bench.seconds), (10 * rate, 2.5 * bench.seconds), (rate, 7 * bench.seconds)]
    bench.cluster.sql(f"ALTER WAREHOUSE main SET MIN_SIZE = {sizes[0]}, MAX_SIZE = {sizes[1]}")
    start = time.monotonic() + 2 * traffic.LEAD_SECONDS
    watch = whole_table(
        "size", "SELECT size, (SELECT count(*) FROM sys.workers WHERE state = 'ready') FROM sys.warehouses"
    )
    with pinned(bench.other_cores), beside(bench, [watch], 1, start, pause_s=0.5) as watched:
        replies = run_phases(bench, phases, start)
    bench.cluster.sql(f"ALTER WAREHOUSE main SET SIZE = {before}")
    bench.oracle.check(replies)

    print("Autoscaling under " + ", then ".join(f"{rate:.0f}/s for {seconds:g} s" for rate, seconds in phases))
    for rows, same in groupby(watched, lambda reply: reply.rows):
        print(f"    at {next(same).due - start:.0f} s, size and ready workers: {rows}")
    for number, part in groupby(sorted(replies, key=lambda r: r.due), lambda r: int((r.due - start) // 5)):
        print(f"    from {5 * number} s: {summary(list(part))}")
    print_errors(replies)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS[:3])
    parser.add_argument("--data", type=Path, default=Path(".deps/bench-data"), help="keeps the generated source files")
    parser.add_argument("--dir", type=Path, help="keeps the cluster, so that the next run need not load it")
    parser.add_argument("--rows", type=int, default=200_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the queries")
    parser.add_argument("--cores", type=int, default=12, help="for Varve; clients use the others")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--worker-threads", type=int, default=2)
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=20, help="of the surge; other phases are in proportion")
    parser.add_argument("--analysts", type=int, default=3, help="each sends one heavy query after another")
    parser.add_argument("--sizes", type=int, nargs=2, default=[2, 12], help="MIN_SIZE and MAX_SIZE for autoscaling")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    cores = sorted(os.sched_getaffinity(0))[-options.cores :]
    data = sales.Sales((options.data / f"sales-{options.rows}-1").resolve(), options.rows, 1)
    data.generate()
    shape = {name: getattr(options, name) for name in ("workers", "worker_threads", "coordinators")}
    with new_cluster(options.dir, cores, **shape) as cluster:
        load_tables(cluster, data)
        bench = Bench(cluster, data, Oracle(data), cores, options.seconds, options.seed)
        if options.runs != ["autoscale"]:
            for sql in HEAVY.values():
                cluster.sql(sql)
            bench.warm_up()
            capacity = measure_capacity(bench)
        if "surge" in options.runs:
            surge(bench, capacity, 0)
        if "analysts" in options.runs:
            for analysts in sorted({1, options.analysts}):
                beside_analysts(bench, capacity, analysts)
        if "surge-analysts" in options.runs:
            surge(bench, capacity, options.analysts)
        if "autoscale" in options.runs:
            autoscale(bench, options.sizes)


if __name__ == "__main__":
    main()
