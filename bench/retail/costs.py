"""Where the CPU went, by the coordinators' record of their last statements."""

from collections import defaultdict
from collections.abc import Callable

from psycopg.rows import dict_row

from bench.harness.portal.traffic import ANALYSTS_SHAPES, Query, Reply
from tools.local_cluster import Cluster

DEAREST_SHOWN = 14
Cost = tuple[Query, float, float, str]  # The ms of workers and of the coordinator, and the savings.


def recent_costs(cluster: Cluster, replies: list[Reply]) -> list[Cost]:
    """Empty for a release that does not record them."""
    by_text = {reply.query.sql: reply.query for reply in replies}
    with cluster.connect() as db:
        records = db.cursor(row_factory=dict_row).execute("SELECT * FROM sys.queries").fetchall()
    return [
        (query, record["worker_cpu_ms"], record["coordinator_cpu_ms"], record.get("savings", ""))
        for record in records
        if "worker_cpu_ms" in record and (query := by_text.get(record["sql"]))
    ]


def report_costs(costs: list[Cost]) -> None:
    def report_by(name_of: Callable[[Query], str]) -> None:
        groups = defaultdict(list)
        for cost in costs:
            groups[name_of(cost[0])].append(cost)
        sums = [(sum(c[1] for c in own), sum(c[2] for c in own), len(own), name) for name, own in groups.items()]
        for worker, coordinator, count, name in sorted(sums, reverse=True)[:DEAREST_SHOWN]:
            print(
                f"{name:>36}: CPU of workers {worker / count:7.1f} ms, coordinator {coordinator / count:5.1f} ms;"
                f" {(worker + coordinator) / len(costs):5.2f} ms of the mean query"
            )

    report_by(lambda query: f"{query.shape}, {query.scope}")
    report_by(lambda query: query.scope)
    if tiles := [savings for query, _, _, savings in costs if query.shape not in ANALYSTS_SHAPES]:
        results, plans = (sum(kept in savings for savings in tiles) for kept in ("kept result", "kept plan"))
        print(
            f"Kept results served {results / len(tiles):.1%} of the last {len(tiles)} tiles,"
            f" and kept plans {plans / max(len(tiles) - results, 1):.1%} of the others"
        )
