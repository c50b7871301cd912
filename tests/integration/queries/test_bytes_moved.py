"""Dashboards on busy workers move few bytes. Links are free here, so bytes stand for their time between hosts."""

import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import duckdb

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


def test_many_workers_merge_their_groups_before_texts_are_joined(make_cluster):
    """Some keys have no partner, some two, and some share their texts."""
    cluster, peer = make_cluster(workers=6, worker_threads=1, dialect="duckdb"), duckdb.connect()
    tables = [
        """CREATE TABLE items AS SELECT (n % 239000)::INT AS item, nullif('item number ' || n % 230000, 'item number 7')
            AS title FROM range(240000) r(n)""",
        "CREATE TABLE sold (item INT, cents BIGINT, note VARCHAR)",
    ]
    load = """INSERT INTO sold SELECT nullif(n * 7 % 241001, 5), n % 1009, 'n' || n % 13 FROM range(7200000) r(n)"""
    for statement in [*tables, "ALTER TABLE sold SET (file_rows = 240000, auto_compact = false)", load]:
        cluster.sql(statement)
    for statement in [*tables, load]:
        peer.execute(statement)
    measures = ["sum(cents), count(*)", "avg(cents), min(note), max(cents) FILTER (note > 'n3')", "1"]
    for join, measure in itertools.product(["JOIN", "LEFT JOIN"], measures):
        groups = f"SELECT title, {measure} FROM sold {join} items USING (item) GROUP BY 1"
        plan = "".join(line for (line,) in cluster.sql("EXPLAIN " + groups))
        assert plan.count("; shuffled") == 2, plan
        for query in groups, groups + " ORDER BY 2 DESC, 1 NULLS FIRST LIMIT 9":
            assert Counter(cluster.sql(query)) == Counter(peer.execute(query).fetchall())
