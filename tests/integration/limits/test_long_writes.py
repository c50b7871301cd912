"""A write is charged for the memory that it holds, and not for all the rows that have passed through it."""

import pytest

from tests.support.metrics import metrics

CLUSTER_OPTIONS = {"workers": 1, "worker_memory": "256MB"}
# Decoded, each table takes several times the worker's memory. Vectors of such narrow values are small objects.
FILLINGS = {
    "constant": ("0", 27),
    "mostly_null": ("CASE WHEN i % 1000 = {n} THEN {n} END", 40),
    "narrow": ("(i % ({n} + 2))::SMALLINT", 60),
}


def memory_stops(cluster):
    return sum(metrics(node).get("varve_memory_stops_total", 0) for node in cluster.nodes("worker"))


@pytest.mark.parametrize("kind", FILLINGS)
def test_a_table_that_compresses_well_is_merged_and_copied(cluster, kind):
    value, columns = FILLINGS[kind]
    filling = ", ".join(f"{value.format(n=n)} AS z{n}" for n in range(columns))
    rows = f"SELECT i, {filling} FROM range(800000) r(i)"
    cluster.sql(f"CREATE TABLE {kind} WITH (auto_compact = false) AS {rows}")
    for _ in range(4):
        cluster.sql(f"INSERT INTO {kind} {rows}")
    digest = "SELECT count(*), sum(hash(i, z0, z20)) FROM {}"
    before, stops = cluster.sql(digest.format(kind)), memory_stops(cluster)

    cluster.sql(f"OPTIMIZE {kind}")
    assert cluster.sql(f"SELECT count(*) FROM sys.files WHERE table_name = '{kind}'") == [(1,)]
    cluster.sql(f"CREATE TABLE {kind}_again AS FROM {kind}")
    assert cluster.sql(digest.format(kind)) == cluster.sql(digest.format(f"{kind}_again")) == before
    assert memory_stops(cluster) == stops
