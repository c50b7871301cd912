"""The figures of one run."""

from collections import Counter

from bench.harness.portal.holding import STRETCH_S, Judge, latency, objection, percentile
from bench.harness.portal.traffic import Reply, Traffic
from bench.harness.portal.writes import Write


def failures(replies: list[Reply]) -> int:
    return sum(reply.outcome.error is not None for reply in replies)


def line(name: str, replies: list[Reply]) -> str:
    times = ", ".join(f"p{100 * share:.0f} {1000 * latency(replies, share):7.1f} ms" for share in (0.5, 0.99))
    return f"{name:>28}: {len(replies):7} sent, {failures(replies):6} failed, {times}"


def report(traffic: Traffic, writes: list[Write]) -> None:
    measured, usage, rate, judge = traffic.measured, traffic.usage, traffic.rate(), Judge()
    judge.add(measured, traffic.start)
    for second, tiles in sorted(judge.tiles.items()):
        print(line(f"tiles from {second} s", tiles))
    for scope in sorted({reply.query.scope for reply in measured}):
        print(line(scope, [reply for reply in measured if reply.query.scope == scope]))
    for kind, sent in Counter(write.kind for write in writes).items():
        times = [write.acknowledged - write.began for write in writes if write.kind == kind and write.version]
        median, most = percentile(times, 0.5), percentile(times, 1)
        print(f"{kind}: {len(times)} of {sent}, median {median:.2f} s, at most {most:.2f} s")
    for error, count in Counter(error[:80] for error in judge.errors).most_common(2):
        print(f"{count} times: {error}")

    cpu = ", ".join(f"{role} {1000 * cores / max(rate, 1e-9):.2f}" for role, cores in sorted(usage.cores_used.items()))
    if usage.cores_used:
        print(f"{sum(usage.cores_used.values()):.1f} cores busy. CPU, in ms a query: {cpu}")
        memory = f"Peak memory {usage.peak_memory_bytes / 1e9:.1f} GB; " if usage.peak_memory_bytes else ""
        print(f"{memory}{usage.store_bytes_read / 1e6:.0f} MB from the store")
    repeats = 1 - len({reply.query.sql for reply in traffic.replies}) / len(traffic.replies)
    print(f"{repeats:.0%} repeat a text, but for its comment")
    print(
        f"Tiles' worst p99 in {STRETCH_S} s: {judge.worst_p99:.2f} s. "
        f"Analysts': {latency(judge.analysts, 0.99):.2f} s. {failures(measured)} failed."
    )
    print(f"{'Did not hold' if objection(traffic, writes) else 'Held'}: {rate:.1f} queries a second")
