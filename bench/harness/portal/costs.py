"""Where the CPU and the time went, by the coordinators' record of their last 10,000 statements."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from statistics import fmean
from typing import NamedTuple

from bench.harness.portal.holding import latency
from bench.harness.portal.traffic import Query, Reply, Traffic
from tools.local_cluster import Cluster

# The record keeps only the first 4 KB of a statement.
COMPARED_CHARACTERS = 3500
DEAREST_SCOPES_SHOWN = 8


class Cost(NamedTuple):
    query: Query
    elapsed_ms: float
    queued_ms: float
    worker_ms: float
    coordinator_ms: float
    store_bytes: int
    files: int
    is_derived: bool
    is_kept: bool

    @property
    def cpu_ms(self) -> float:
        return self.worker_ms + self.coordinator_ms


def recent_costs(cluster: Cluster, traffic: Traffic) -> list[Cost]:
    """Call it as soon as the traffic has ended."""
    by_text = {reply.query.sql[:COMPARED_CHARACTERS]: reply.query for reply in traffic.measured}
    records = cluster.sql(
        """SELECT sql, elapsed_ms, queued_ms, worker_cpu_ms, coordinator_cpu_ms, bytes_from_store,
             files_total - files_pruned, coalesce(served_by NOT LIKE 'not %%', false),
             coalesce(savings, '') LIKE '%%kept result%%'
           FROM sys.queries WHERE state NOT IN ('queued', 'running') AND started_at >= to_timestamp(%s)""",
        [time.time() - time.monotonic() + traffic.start],
    )
    return [Cost(query, *rest) for sql, *rest in records if (query := by_text.get(sql[:COMPARED_CHARACTERS]))]


def markdown(rows: Iterable[Sequence[object]]) -> str:
    """The first row is the heading."""
    heading, *body = rows
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in [heading, ["---"] * len(heading), *body])


def mean(costs: list[Cost], figure: str) -> float:
    return fmean(getattr(cost, figure) for cost in costs) if costs else 0


def dearest(costs: list[Cost], replies: list[Reply], name_of: Callable[[Query], str], most: int | None = None) -> str:
    """A table of the groups of queries that `name_of` makes, with the one that took the most CPU first."""
    costs_of, replies_of = defaultdict(list), defaultdict(list)
    for cost in costs:
        costs_of[name_of(cost.query)].append(cost)
    for reply in replies:
        replies_of[name_of(reply.query)].append(reply)
    cpu_ms = {name: mean(costs_of[name], "cpu_ms") * len(own) for name, own in replies_of.items()}
    heading = ["", "Queries", "CPU", "Workers, ms", "Coordinator, ms", "p50, ms", "p99, ms", "Derived", "Kept"]
    rows = [
        [
            name,
            f"{len(replies_of[name]) / len(replies):.1%}",
            f"{cpu_ms[name] / (sum(cpu_ms.values()) or 1):.1%}",
            *(f"{mean(costs_of[name], figure):.1f}" for figure in ("worker_ms", "coordinator_ms")),
            *(f"{1000 * latency(replies_of[name], share):.0f}" for share in (0.5, 0.99)),
            *(f"{mean(costs_of[name], figure):.0%}" for figure in ("is_derived", "is_kept")),
        ]
        for name in sorted(cpu_ms, key=lambda name: -cpu_ms[name])[:most]
    ]
    return markdown([heading, *rows])


def by_shape(costs: list[Cost], replies: list[Reply]) -> str:
    with_scopes = dearest(costs, replies, lambda query: f"{query.shape}, {query.scope}", DEAREST_SCOPES_SHOWN)
    return dearest(costs, replies, lambda query: query.shape) + "\n\n" + with_scopes


def by_speed(costs: list[Cost]) -> str:
    """A table of what the typical queries and the slowest ones spent their time on, as means."""
    ordered, count = sorted(costs, key=lambda cost: cost.elapsed_ms), len(costs)
    slowest = ordered[int(0.99 * count) :]
    groups = {"Middle fifth": ordered[int(0.4 * count) : int(0.6 * count)], "Slowest 1%": slowest, "All": ordered}
    heading = ["", "Took, ms", "Queued", "Workers' CPU", "Coordinator's", "Files", "Store, MB", "Derived", "Kept"]
    rows = [
        [
            name,
            *(f"{mean(own, one):.1f}" for one in ("elapsed_ms", "queued_ms", "worker_ms", "coordinator_ms", "files")),
            f"{mean(own, 'store_bytes') / 1e6:.2f}",
            *(f"{mean(own, figure):.0%}" for figure in ("is_derived", "is_kept")),
        ]
        for name, own in groups.items()
    ]
    commonest = Counter(f"{cost.query.shape}, {cost.query.scope}" for cost in slowest).most_common(4)
    names = "; ".join(f"{name} ({number / len(slowest):.0%})" for name, number in commonest)
    return markdown([heading, *rows]) + f"\n\nThe slowest were most often: {names}."
