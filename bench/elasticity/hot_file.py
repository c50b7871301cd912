"""Throughput when nine queries in ten read the same file, against that when they are spread over all files."""

import random
from collections.abc import Iterator
from datetime import timedelta
from functools import partial

from bench.dashboards import dashboards, sales
from bench.dashboards.dashboards import Query
from bench.elasticity.rig import DAY_FILES, Rig

HOT_SHARE = 0.9


def tiles_of(days_back: int) -> list[Query]:
    """Every shape of the dashboards, over one day."""
    day = sales.LAST_DAY - timedelta(days_back)
    parameters = {"first": day, "last": day, "region": "Region 1", "category": "Category 1", "store": 1}
    return [Query(shape, sql.format(**parameters), day, day) for shape, (_, sql) in dashboards.SHAPES.items()]


def run(rig: Rig) -> None:
    days = [tiles_of(back) for back in range(DAY_FILES)]

    def queries(hot_share: float, seed: str) -> Iterator[Query]:
        rng = random.Random(seed)
        while True:
            yield rng.choice(days[0] if rng.random() < hot_share else rng.choice(days))

    with rig.cluster("days", rig.workers or 8) as cluster:
        rig.warm_up(cluster, (query for tiles in days for query in tiles))
        for _ in range(2):
            even = rig.closed_loop(cluster, "Even traffic", partial(queries, 0), rig.seconds / 2)
            hot = rig.closed_loop(cluster, "One hot file", partial(queries, HOT_SHARE), rig.seconds / 2)
            print(f"With {HOT_SHARE:.0%} of queries on one file: {hot / even:.0%} of the even throughput")
