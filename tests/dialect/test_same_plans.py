"""PostgreSQL's meaning resolves to the ordinary functions, so kernels and pruning see what they would in DuckDB's."""

import pytest

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize(
    ("in_postgres", "in_duckdb"),
    [
        ("ORDER BY id DESC LIMIT 3", "ORDER BY id DESC NULLS FIRST LIMIT 3"),
        (r"WHERE sku LIKE 'AB\_1%'", "WHERE prefix(sku, 'AB_1')"),
        ("WHERE id = ANY ('{1,5}')", "WHERE id IN (1, 5)"),
        ("WHERE sku::text = 'AB_1' AND id IS NOT NULL", None),
        ("WHERE sku ILIKE '%b%' AND sku ~ '^AB'", None),
        ("WHERE substr(sku, 1, 2) || 'x' = 'ABx'", None),
    ],
)
def test_plans_are_equal(cluster, in_postgres, in_duckdb):
    cluster.sql(
        "CREATE TABLE IF NOT EXISTS t WITH (cluster_by = 'id', file_rows = 100) "
        "AS SELECT i AS id, 'AB_' || i AS sku FROM range(1000) r(i)"
    )
    with cluster.connect(options="-c dialect=duckdb") as duckdb:
        expected = duckdb.execute(f"EXPLAIN SELECT id FROM t {in_duckdb or in_postgres}".encode()).fetchall()
    assert cluster.sql(f"EXPLAIN SELECT id FROM t {in_postgres}") == expected
