"""The figures of one run."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from bench.harness.portal.traffic import ANALYSTS_SHAPES, Reply
from bench.harness.portal.writes import Write
from bench.harness.varve_cluster import Usage

STRETCH_S = 10
TILES_P99_S = 1
ANALYSTS_P99_S = 10


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else 0


def latency(replies: list[Reply], share: float) -> float:
    return percentile((reply.latency for reply in replies if not reply.outcome.error), share)


def failures(replies: list[Reply]) -> int:
    return sum(reply.outcome.error is not None for reply in replies)


def rate_of(replies: list[Reply], start: float, end: float) -> float:
    return sum(start <= reply.outcome.done < end and not reply.outcome.error for reply in replies) / (end - start)


def line(name: str, replies: list[Reply]) -> str:
    times = ", ".join(f"p{100 * share:.0f} {1000 * latency(replies, share):7.1f} ms" for share in (0.5, 0.99))
    return f"{name:>28}: {len(replies):7} sent, {failures(replies):6} failed, {times}"


def stretches(replies: list[Reply], start: float) -> dict[int, list[Reply]]:
    found = defaultdict(list)
    for reply in replies:
        found[int((reply.due - start) // STRETCH_S) * STRETCH_S].append(reply)
    return dict(sorted(found.items()))


def report(replies: list[Reply], writes: list[Write], usage: Usage, start: float, end: float) -> None:
    """Replies that were due before `start` are the warm-up's."""
    by_time = stretches([reply for reply in replies if reply.query.shape not in ANALYSTS_SHAPES], start)
    for second, tiles in by_time.items():
        print(line(f"tiles from {second} s", tiles))
    measured = [reply for reply in replies if reply.due >= start]
    for shape in sorted({reply.query.shape for reply in measured}):
        print(line(shape, [reply for reply in measured if reply.query.shape == shape]))
    for scope in sorted({reply.query.scope for reply in measured}):
        print(line(scope, [reply for reply in measured if reply.query.scope == scope]))
    for kind, planned in Counter(write.kind for write in writes).items():
        times = [write.acknowledged - write.began for write in writes if write.kind == kind and write.version]
        median, most = percentile(times, 0.5), percentile(times, 1)
        print(f"{kind}: {len(times)} of {planned}, median {median:.2f} s, at most {most:.2f} s")
    for error, count in Counter(reply.outcome.error[:80] for reply in measured if reply.outcome.error).most_common(2):
        print(f"{count} times: {error}")

    rate = rate_of(replies, start, end)
    cpu = ", ".join(f"{role} {1000 * cores / max(rate, 1e-9):.2f}" for role, cores in sorted(usage.cores_used.items()))
    if usage.cores_used:
        print(f"{sum(usage.cores_used.values()):.1f} cores busy. CPU, in ms a query: {cpu}")
        memory = f"Peak memory {usage.peak_memory_bytes / 1e9:.1f} GB; " if usage.peak_memory_bytes else ""
        print(f"{memory}{usage.store_bytes_read / 1e6:.0f} MB from the store")
    print(f"{1 - len({reply.query.sql for reply in replies}) / len(replies):.0%} repeat a text, but for its comment")
    worst = max((latency(tiles, 0.99) for second, tiles in by_time.items() if second >= 0), default=0)
    analysts = latency([reply for reply in measured if reply.query.shape in ANALYSTS_SHAPES], 0.99)
    holds = worst < TILES_P99_S and analysts < ANALYSTS_P99_S and not failures(measured)
    holds &= all(write.version for write in writes)
    print(
        f"Tiles' worst p99 in {STRETCH_S} s: {worst:.2f} s. Analysts': {analysts:.2f} s. {failures(measured)} failed."
    )
    print(f"{'Held' if holds else 'Did not hold'}: {rate:.1f} queries a second")
