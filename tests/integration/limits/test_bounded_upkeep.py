"""Upkeep keeps a coordinator within its memory flag, as statements do."""

import contextlib

import psycopg

from tools.node_memory import Peaks

FLAG = 256 << 20
KEYS = 3_900_000


def test_a_copy_by_a_large_dimension_is_built_or_refused(make_cluster):
    cluster = make_cluster(workers=1, coordinator_memory=f"{FLAG >> 20}MB")
    key = f"(hash(i % {KEYS}) >> 2)::BIGINT AS id"
    cluster.sql(f"CREATE TABLE customers AS SELECT {key}, 'name' || i AS name FROM range({KEYS}) r(i)")
    cluster.sql(f"CREATE TABLE sales AS SELECT {key}, 1 AS amount FROM range(5000000) r(i)")
    steps = [
        "CREATE SORTED COPY by_name AS SELECT id, amount FROM sales JOIN customers USING (id) ORDER BY name",
        "UPDATE customers SET name = 'other' WHERE name = 'name7'",
    ]
    with Peaks(cluster.nodes("coordinator")) as peaks:
        for step in steps:
            cluster.sql(step)
            with contextlib.suppress(psycopg.errors.OutOfMemory):
                cluster.sql("OPTIMIZE sales")
    assert max(peaks.by_name.values()) < FLAG * 1.25, peaks.by_name
