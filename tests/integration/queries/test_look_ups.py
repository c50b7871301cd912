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


def test_a_joined_table_is_looked_up_whole_after_its_writes(cluster):
    """A filter must not prune the files of its last writes, or each would have the rest indexed anew."""
    cluster.sql("CREATE TABLE items AS SELECT i AS item, i * 7919 % 1000 AS brand FROM range(400000) r(i)")
    cluster.sql("CREATE TABLE sold AS SELECT i * 31 % 400000 AS item, i % 10 AS units FROM range(1200000) r(i)")
    cluster.sql("INSERT INTO items VALUES (400000, 7)")
    items = [i * 31 % 400_000 for i in range(1_200_000)]
    with cluster.connect(options="-c derived_files=off") as db:
        for brand in (7, 8):
            query = f"SELECT count(DISTINCT item), sum(units) FROM sold JOIN items USING (item) WHERE brand = {brand}"
            rows = [i for i, item in enumerate(items) if item * 7919 % 1000 == brand]
            expected = (len({items[i] for i in rows}), sum(i % 10 for i in rows))
            assert db.execute(query).fetchall() == [expected]
            plan = "\n".join(line for (line,) in db.execute(f"EXPLAIN {query}"))
            [(files,)] = cluster.sql("SELECT file_count FROM sys.tables WHERE table_name = 'items'")
            assert f"Table: items  Files: {files}, read by every worker" in plan or files == 1, plan


@pytest.mark.parametrize("first", [0, -(2**40) - 150_000])
def test_few_scattered_keys_of_a_large_table_keep_all_their_rows(cluster, first):
    parts, uses = f"parts_{abs(first)}", f"uses_{abs(first)}"
    cluster.sql(f"CREATE TABLE {parts} AS SELECT i + {first} AS part, i * 7919 % 500 AS kind FROM range(300000) r(i)")
    cluster.sql(f"""CREATE TABLE {uses} AS SELECT CASE WHEN i % 97 > 0 THEN i * 104729 % 310007 + {first} END AS part, i
                    FROM range(700001) r(i)""")
    kinds = {i: part * 7919 % 500 for i in range(700_001) if i % 97 and (part := i * 104729 % 310007) < 300_000}
    for most in (0, 2, 9):
        rows = [i for i, kind in kinds.items() if kind <= most]
        test = f"EXISTS (FROM {parts} p WHERE p.part = u.part AND kind <= {most})"
        assert cluster.sql(f"SELECT count(*), sum(i) FROM {uses} u WHERE {test}") == [(len(rows), sum(rows))]
        assert cluster.sql(f"SELECT count(*) FROM {uses} u WHERE NOT {test}") == [(700_001 - len(rows),)]


def test_a_search_finds_its_rows_by_filters_that_are_only_on_the_disk(make_cluster):
    cluster = make_cluster(workers=1, worker_memory="256MB")
    cluster.sql("CREATE TABLE visits AS SELECT i * 7919 % 20000003 AS visitor, i FROM range(20000000) r(i)")
    with cluster.connect(options="-c derived_files=off") as db:
        for row in range(0, 20_000_000, 499_979):
            rows = [row, row // 3 + 1][: 1 + row % 2]
            visitors = ", ".join(str(one * 7919 % 20_000_003) for one in rows)
            query = f"SELECT count(*), sum(i) FROM visits WHERE visitor IN ({visitors})"
            assert db.execute(query).fetchall() == [(len(rows), sum(rows))]


def test_a_few_keys_are_sought_by_bloom_filters_however_many_files_the_table_has(cluster):
    rows = "SELECT md5(i::text)::uuid AS id, i FROM range(2100000) r(i)"
    cluster.sql(f"CREATE TABLE in_many_files WITH (file_rows = 60000, auto_compact = false) AS {rows}")
    cluster.sql("CREATE TABLE sought AS SELECT md5((i * 700001)::text)::uuid AS id FROM range(5) r(i)")
    query = "SELECT i FROM in_many_files JOIN (SELECT id FROM sought LIMIT 9) few USING (id) ORDER BY i"
    assert cluster.sql(query) == [(0,), (700_001,), (1_400_002,)]
    assert any("optional: id IN" in line for (line,) in cluster.sql(f"EXPLAIN ANALYZE {query}"))
