"""Prints a run on separate hosts."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from bench.harness.report import latencies_of, percentile_ms
from bench.harness.traffic import Reply
from bench.hosts.meters import Usage

WINDOW_S = 10
# Of sys.queries.
COUNTERS = (
    "queued_ms",
    "worker_us",
    "output_bytes",
    "bytes_from_peers",
    "bytes_from_store",
    "files_stolen",
    "files_reissued",
)


@dataclass
class Result:
    start: float
    seconds: float
    replies: list[Reply]
    usages: dict[str, Usage]
    statements: list[tuple[Any, ...]]  # The text of some, and their COUNTERS.
    load_seconds: list[float]
    events: list[str]
    client_busy: float

    @property
    def rate(self) -> float:
        in_time = (reply.error is None and reply.done <= self.start + self.seconds for reply in self.replies)
        return sum(in_time) / self.seconds

    @property
    def answered(self) -> list[Reply]:
        return [reply for reply in self.replies if reply.error is None]


def print_result(title: str, result: Result, each_node: bool) -> None:
    latencies, errors = latencies_of(result.replies), Counter(reply.error for reply in result.replies if reply.error)
    median, p99, slowest = (percentile_ms(latencies, share) for share in (0.5, 0.99, 1))
    print(
        f"{title}: {result.rate:.1f} queries/s; median {median:.0f} ms, p99 {p99:.0f} ms, max {slowest:.0f} ms; "
        f"{len(latencies) - errors.total()} right, {errors.total()} refused or failed"
    )
    for error, count in errors.most_common(2):
        print(f"  {count} times: {error[:150]}")
    print_windows(result)
    for event in result.events:
        print(f"  {event}")
    print_nodes(result, each_node)
    print_shapes(result)
    delay = percentile_ms([reply.sent - reply.due for reply in result.replies], 0.99)
    print(
        f"  {len(result.load_seconds)} loads, the slowest {max(result.load_seconds, default=0):.1f} s; the client's "
        f"busiest process used {result.client_busy:.0%} of a core, and its p99 delay in sending was {delay:.0f} ms"
    )


def print_windows(result: Result) -> None:
    windows: dict[int, list[Reply]] = defaultdict(list)
    for reply in result.replies:
        if reply.due < result.start + result.seconds:
            windows[int((reply.due - result.start) / WINDOW_S)].append(reply)
    texts = []
    for _, replies in sorted(windows.items()):
        answered = [reply.latency for reply in replies if reply.error is None]
        refused = len(replies) - len(answered)
        texts.append(f"{percentile_ms(answered or [0], 0.99):.0f}" + (f"({refused})" if refused else ""))
    print(f"  p99 of each {WINDOW_S} s, in ms (refused): {' '.join(texts)}")


def traffic_text(usages: Sequence[Usage], direction: str) -> str:
    totals: dict[str, float] = defaultdict(float)
    for usage in usages:
        for purpose, amount in usage.bytes_by_purpose(direction).items():
            totals[purpose] += amount / usage.seconds / len(usages) / 1e6
    parts = [f"{purpose} {rate:.2f}" for purpose, rate in sorted(totals.items()) if rate >= 0.005]
    return f"{direction} {', '.join(parts) or 0}"


def print_nodes(result: Result, each_node: bool) -> None:
    for role in ("worker", "coordinator", "meta", "store"):
        nodes = {name: usage for name, usage in result.usages.items() if usage.role == role}
        if not nodes:
            continue
        usages, cores = list(nodes.values()), [usage.cores for usage in nodes.values()]
        mean = statistics.mean(cores)
        cpu_ms = 1000 * sum(usage.growth["cpu_seconds_total"] for usage in usages) / len(result.answered)
        print(
            f"  {len(nodes)} {role}: {cpu_ms:.1f} ms of CPU a query; cores {min(cores):.2f} to {max(cores):.2f}, mean "
            f"{mean:.2f}, busiest/mean {max(cores) / max(mean, 1e-9):.2f}; largest "
            f"{max(usage.last['resident_bytes'] for usage in usages) / 1e9:.2f} GB; mean MB/s "
            f"{traffic_text(usages, 'sent')}; {traffic_text(usages, 'received')}"
        )
        for name, usage in sorted(nodes.items()) if each_node else []:
            traffic = "; ".join(traffic_text([usage], direction) for direction in ("sent", "received"))
            print(f"    {name}: {usage.cores:.2f} cores; MB/s {traffic}")


def print_shapes(result: Result) -> None:
    shape_of = {reply.query.sql: reply.query.shape for reply in result.answered}
    counters = defaultdict(list)
    for sql, *values in result.statements:
        counters[shape_of.get(sql)].append(values)
    print(f"  {'':19}median ms  p99 ms  queued ms  worker ms  output MB  peers MB  store MB  stolen  reissued")
    for shape in sorted(set(shape_of.values()) & counters.keys()):
        latencies = latencies_of([reply for reply in result.answered if reply.query.shape == shape])
        queued, work, output, peers, store, stolen, reissued = map(statistics.fmean, zip(*counters[shape], strict=True))
        print(
            f"  {shape:19}{percentile_ms(latencies, 0.5):9.0f}{percentile_ms(latencies, 0.99):8.0f}"
            f"{queued:11.1f}{work / 1e3:11.1f}{output / 1e6:11.3f}{peers / 1e6:10.2f}"
            f"{store / 1e6:10.2f}{stolen:8.1f}{reissued:10.1f}"
        )
