"""Prints a run's figures."""

import math
import statistics
from collections import Counter

from bench.dashboards.dashboards import MORE_SHAPES, SHAPES
from bench.harness.traffic import Reply
from bench.harness.varve_cluster import Usage


def percentile_ms(values: list[float], share: float) -> float:
    return 1000 * sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def latencies_of(replies: list[Reply]) -> list[float]:
    """A query that failed or was refused counts as infinitely slow."""
    return [math.inf if reply.error else reply.latency for reply in replies]


def print_run(title: str, replies: list[Reply], seconds: float, usage: Usage) -> None:
    latencies = latencies_of(replies)
    errors = Counter(reply.error for reply in replies if reply.error)
    cpu = ", ".join(f"{role} {used:.2f}" for role, used in sorted(usage.cores_used.items()))
    print(
        f"{title}: {(len(replies) - errors.total()) / seconds:.1f} queries/s; "
        f"median {percentile_ms(latencies, 0.5):.1f} ms, p99 {percentile_ms(latencies, 0.99):.0f} ms, "
        f"max {percentile_ms(latencies, 1):.0f} ms; {len(replies) - errors.total()} right, {errors.total()} failed\n"
        f"    peak memory {usage.peak_memory_bytes / 1e9:.2f} GB; store reads {usage.store_bytes_read / 1e6:.2f} MB; "
        f"cores used: {cpu}; p99 delay in sending {percentile_ms([r.sent - r.due for r in replies], 0.99):.1f} ms"
    )
    for error, count in errors.most_common(3):
        print(f"    {count} times: {error}")


def print_shapes(title: str, replies: list[Reply]) -> None:
    medians = {
        shape: statistics.median(latencies)
        for shape in SHAPES | MORE_SHAPES
        if (latencies := [reply.latency for reply in replies if reply.query.shape == shape])
    }
    print(f"{title}: " + ", ".join(f"{shape} {1000 * median:.3g} ms" for shape, median in medians.items()))
