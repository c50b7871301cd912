"""A look-up of a few rows fetches their other columns only from the row groups that have them."""

import hashlib

import pytest

ROWS = 1_200_000
CLUSTER_OPTIONS = {"workers": 1}


def key_of(row):
    return row * 7919 % 1_200_007 * 5


@pytest.fixture(scope="module")
def table_bytes(cluster):
    cluster.sql(f"""CREATE TABLE lines AS SELECT i * 7919 % 1200007 * 5 AS key, i % 9 AS shop, md5(i::text) AS note,
                      md5((-i)::text) AS other, ARRAY['shop ' || i % 9] AS names FROM range({ROWS}) r(i)""")
    cluster.sql("CREATE TABLE shops AS SELECT i AS shop, 'shop ' || i AS name FROM range(9) r(i)")
    return cluster.sql("SELECT sum(bytes)::bigint FROM sys.files")[0][0]


@pytest.mark.parametrize("rows", [[700_001], [3, 1_100_000]])
@pytest.mark.parametrize("tables", ["lines JOIN shops USING (shop)", "(SELECT *, names[1] AS name FROM lines) t"])
def test_a_cold_look_up_fetches_little(cluster, table_bytes, rows, tables):
    cluster.empty_caches()
    keys = ", ".join(str(key_of(row)) for row in rows)
    query = f"SELECT name, note, other FROM {tables} WHERE key IN ({keys})"
    expected = {(f"shop {i % 9}", *(hashlib.md5(str(n).encode()).hexdigest() for n in (i, -i))) for i in rows}
    with cluster.connect(options="-c result_reuse=off") as db:
        for _ in range(6):
            assert set(db.execute(query)) == expected
    [(fetched,)] = cluster.sql("SELECT sum(bytes_from_store) FROM sys.queries WHERE sql = %s", [query])
    assert 0 < fetched < table_bytes / 3
