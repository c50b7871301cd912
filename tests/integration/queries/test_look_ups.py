"""Filters spare a cold scan the chunks that it would fetch in vain."""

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
    return cluster.sql("SELECT sum(bytes)::bigint FROM sys.files WHERE table_name = 'lines'")[0][0]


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


def test_a_filter_that_statistics_prove_reads_nothing(cluster):
    cluster.sql(
        f"CREATE TABLE ticks AS SELECT i * 1000000 + (hash(i) % 999)::int AS t, i % 2 AS n FROM range({ROWS}) r(i)"
    )
    [(size,)] = cluster.sql("SELECT sum(bytes) FROM sys.files WHERE table_name = 'ticks'")
    cluster.empty_caches()
    query = "SELECT sum(n) FROM ticks WHERE t >= 1000000000"
    assert cluster.sql(query) == [((ROWS - 1000) / 2,)]
    [(fetched,)] = cluster.sql("SELECT bytes_from_store FROM sys.queries WHERE sql = %s", [query])
    assert 0 < fetched < size / 3


def test_bloom_filters_come_back_from_the_disk(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE orders AS SELECT md5(i::text)::uuid AS id, i FROM range(1000000) r(i)")

    def bytes_to_find(number):
        with cluster.connect() as db:
            assert db.execute(f"SELECT i FROM orders WHERE id = md5('{number}')::uuid").fetchall() == [(number,)]
            return db.execute("""SELECT bytes_from_cache + bytes_from_store FROM sys.queries
                WHERE pid = pg_backend_pid() AND state <> 'running'""").fetchone()[0]

    whole, *_ = [bytes_to_find(number) for number in range(7)]
    worker = cluster.nodes("worker")[0]
    cluster.stop_node(worker.name)
    cluster.start_node(worker.name)
    cluster.wait_for_workers(1)
    assert bytes_to_find(765_432) < whole / 3
