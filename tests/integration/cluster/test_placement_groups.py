"""A tile asks one worker however many files it reads, and a large scan still asks all."""

import uuid

import pytest

from tests.support.cluster import wait_until
from tests.support.metrics import count, metrics

WORKERS = 5
WEEKS = 24
ROWS_A_WEEK = 100_000
STORES = 40
DAY = f"DATE '2024-01-01' + (i * 7 // {ROWS_A_WEEK})::INT"
ROWS = (
    f"SELECT {DAY} AS day, (i % {STORES})::INT AS store, 'S' || (100 + i % {STORES}) AS code, i % 5000 AS item, i AS x"
)


def fill(cluster, table, order):
    cluster.sql(f"CREATE TABLE {table} WITH (auto_compact = false) AS {ROWS} FROM range(0) t(i)")
    cluster.sql(f"ALTER TABLE {table} SET (file_rows = {ROWS_A_WEEK})")
    cluster.sql(f"INSERT INTO {table} {ROWS} FROM range({WEEKS * ROWS_A_WEEK}) t(i)")
    cluster.sql(f"ALTER TABLE {table} SET (cluster_by = 'period(day, 7), {order}')")


def add_loads(cluster, table):
    for load in range(6):
        first = WEEKS * ROWS_A_WEEK - 1000 * (load + 1)
        cluster.sql(f"INSERT INTO {table} {ROWS} FROM range({first}, {first + 1000}) t(i)")


@pytest.fixture
def shop(make_cluster):
    cluster = make_cluster(workers=WORKERS, dialect="duckdb")
    fill(cluster, "sales", "store")
    cluster.sql("OPTIMIZE sales")
    add_loads(cluster, "sales")
    return cluster


def run(cluster, query, settings=""):
    """Gives the rows, and the bytes that came from peers and from the store."""
    tag = uuid.uuid4().hex
    with cluster.connect() as connection:
        connection.execute(f"SET result_reuse = off; {settings}")
        rows = connection.execute(f"{query} /* {tag} */").fetchall()
    [fetched] = cluster.sql("SELECT bytes_from_peers, bytes_from_store FROM sys.queries WHERE contains(sql, %s)", [tag])
    return rows, fetched


def workers_asked(cluster, query):
    """Checks the answer against that of a scan which goes to its files' owners.

    A cold scan, or one on a busy machine, may get help. So this gives the fewest workers of a few runs."""
    expected, _ = run(cluster, query, "SET work_stealing = off")
    assert expected
    asked = []
    for _ in range(5):
        before = count(cluster, "workers_asked")
        assert run(cluster, query)[0] == expected
        asked.append(count(cluster, "workers_asked") - before)
    return min(asked)


def test_a_stores_tiles_and_the_last_loads_ask_one_worker(shop):
    for query in (
        "SELECT day, sum(x) FROM sales WHERE store = 7 GROUP BY day ORDER BY day",
        "SELECT item, sum(x) FROM sales WHERE store IN (21, 22) GROUP BY item ORDER BY 2 DESC LIMIT 5",
        "SELECT count(DISTINCT x), median(x) FROM sales WHERE store = 39",
        f"SELECT store, sum(x) FROM sales WHERE day >= DATE '2024-01-01' + {7 * (WEEKS - 1)} GROUP BY 1 ORDER BY 1",
    ):
        assert workers_asked(shop, query) == 1, query


def test_many_groups_of_a_few_stores_are_ranked_by_their_one_worker(shop):
    top = "EXPLAIN SELECT x, sum(item) FROM sales WHERE store BETWEEN 7 AND 14 GROUP BY x ORDER BY 2 DESC, 1 LIMIT 5"
    assert not any(exchange in str(run(shop, top)[0]) for exchange in ("shuffled", "leading groups"))
    assert "leading groups" in str(run(shop, top, "SET work_stealing = off")[0])


def test_wide_scans_and_unsorted_files_go_to_their_owners(shop):
    assert workers_asked(shop, "SELECT sum(x) FROM sales WHERE store BETWEEN 5 AND 30") > 2
    fill(shop, "coded", "code")
    query = "SELECT sum(x) FROM coded WHERE code = 'S107'"
    assert workers_asked(shop, query) > 2
    shop.sql("OPTIMIZE coded")
    assert workers_asked(shop, query) == 1


def test_tiles_on_a_sorted_copy_and_on_a_summary_ask_one_worker(shop):
    shop.sql("CREATE SORTED COPY by_item AS SELECT item, day, x FROM sales ORDER BY item")
    shop.sql("CREATE SUMMARY by_day AS SELECT sum(x) FROM sales GROUP BY day, store")
    shop.sql("OPTIMIZE sales")
    add_loads(shop, "sales")
    for name, query in (
        ("by_item", "SELECT day, max(x) FROM sales WHERE item = 4500 GROUP BY day ORDER BY day"),
        ("by_day", "SELECT day, sum(x) FROM sales GROUP BY day ORDER BY day"),
    ):
        assert f"Served by {name}" in str(shop.sql(f"EXPLAIN {query}"))
        assert workers_asked(shop, query) == 1, query


def test_a_groups_entries_follow_it_through_resizes(shop):
    tiles = [f"SELECT sum(x) FROM sales WHERE store = {store} AND day < DATE '2024-06-01'" for store in (3, 18, 33)]
    answers = [run(shop, tile)[0] for tile in tiles]
    for size in (2, 7):
        for tile in tiles * 3:
            run(shop, tile)
        shop.resize(size)
        for tile, answer in zip(tiles, answers, strict=True):
            rows, (_, from_store) = run(shop, tile)
            assert (rows, from_store) == (answer, 0)


def test_a_cold_start_warms_a_groups_worker_and_no_other(shop):
    tile = "SELECT sum(x) FROM sales WHERE store = 7 AND day < DATE '2024-06-01'"
    shop.empty_caches()
    for _ in range(3):
        answer, _ = run(shop, tile)
    shop.empty_caches(forget=False)

    def warmed():
        return sorted(metrics(worker)["varve_warmed_files_total"] for worker in shop.nodes("worker"))

    wait_until(lambda: warmed()[-1] >= 22, "a file for each of the tile's weeks")
    assert run(shop, tile) == (answer, (0, 0))
    assert sum(warmed()[:-1]) == 0


def test_a_tile_is_answered_while_any_one_worker_is_paused(shop):
    tile = "SELECT day, sum(x) FROM sales WHERE store = 7 GROUP BY day ORDER BY day"
    answer, _ = run(shop, tile)
    for number in range(WORKERS):
        shop.pause(f"worker-main-{number}")
        assert run(shop, tile)[0] == answer
        shop.resume(f"worker-main-{number}")


@pytest.mark.parametrize("far_store", [99_999, -99_999])
def test_one_far_key_leaves_the_others_spread(make_cluster, far_store):
    cluster = make_cluster(workers=WORKERS, dialect="duckdb")
    fill(cluster, "sales", "store")
    cluster.sql(f"INSERT INTO sales (day, store) VALUES (DATE '2024-01-01', {far_store})")
    cluster.sql("OPTIMIZE sales")

    def units():
        return [metrics(worker)["varve_short_units_total"] for worker in cluster.nodes("worker")]

    def reader_of(store):
        tile = f"SELECT sum(x) FROM sales WHERE store = {store}"
        assert workers_asked(cluster, tile) == 1
        before = units()
        run(cluster, tile)
        begun = [now - then for now, then in zip(units(), before, strict=True)]
        return begun.index(max(begun))

    assert len({reader_of(store) for store in range(0, STORES, 5)}) > 1
