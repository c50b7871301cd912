"""Dashboards on busy workers move few bytes. Links are free here, so bytes stand for their time between hosts."""

from concurrent.futures import ThreadPoolExecutor

ROWS = 12_000_000
FILES = 6
STORES = 1000
CLIENTS = 16
QUERIES_EACH = 20
TILE = "SELECT store, sum(cents), count(*) FROM t WHERE product % 40 <> {} GROUP BY 1 ORDER BY 1 LIMIT 3"


def test_busy_workers_neither_read_through_each_other_nor_go_back_to_the_store(make_cluster):
    # Six files are uneven on four workers, none of which has room for them all.
    cluster = make_cluster(workers=4, worker_threads=1, worker_memory="256MB", cache_size="100MB")
    cluster.sql("CREATE TABLE t (store INTEGER, product INTEGER, cents BIGINT)")
    cluster.sql(f"ALTER TABLE t SET (file_rows = {ROWS // FILES}, auto_compact = false)")
    cluster.sql(f"INSERT INTO t SELECT i % {STORES}, hash(i) % 100000, hash(-i) >> 24 FROM range({ROWS}) AS ids(i)")
    [(table_bytes,)] = cluster.sql("SELECT sum(bytes) FROM sys.files")

    def ask(queries, options=""):
        with cluster.connect(options=f"-c result_reuse=off {options}") as connection:
            return [connection.execute(TILE.format(number)).fetchall() for number in range(queries)]

    expected = ask(QUERIES_EACH, "-c work_stealing=off")
    [(began,)] = cluster.sql("SELECT now()")
    with ThreadPoolExecutor(CLIENTS) as pool:
        assert list(pool.map(ask, [QUERIES_EACH] * CLIENTS)) == [expected] * CLIENTS

    [(queries, moved, from_store, output)] = cluster.sql(
        """SELECT count(*), sum(bytes_from_peers), sum(bytes_from_store), avg(output_bytes) FROM sys.queries
           WHERE sql LIKE 'SELECT store,%%' AND started_at > %s""",
        [began],
    )
    assert queries == CLIENTS * QUERIES_EACH
    # Each of these queries reads the whole table.
    assert moved < 0.005 * queries * float(table_bytes)
    assert from_store < 0.001 * queries * float(table_bytes)
    assert output < 4 * STORES * 50
