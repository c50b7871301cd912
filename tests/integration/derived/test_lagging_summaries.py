"""A summary that has missed writes catches up."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.metrics import count
from tests.support.summaries import checked, without_upkeep
from tools.local_cluster import wait_until

ROWS = 9_000_000  # A smaller table would be built again in passing, and no query of it would wait.
CELLS = """SELECT day, area, aisle, sum(amount), count(DISTINCT basket)
    FROM sales LEFT JOIN shops USING (shop) LEFT JOIN items USING (item) GROUP BY ALL"""
DIGEST = f"SELECT count(*), sum(hash(c)) FROM ({CELLS}) c"
TOTAL = "SELECT area, sum(amount) FROM sales LEFT JOIN shops USING (shop) GROUP BY ALL ORDER BY ALL"
ELSEWHERE = "-c warehouse=other -c result_reuse=off"


def fill(cluster, rows):
    cluster.sql(f"""CREATE TABLE shops AS SELECT n::int AS shop, n % 12 AS area FROM range(96) r(n);
        CREATE TABLE items AS SELECT n::int AS item, n % 12 AS aisle FROM range(3000) r(n);
        CREATE TABLE sales AS SELECT n // 3 AS basket, (n // 300000)::int AS day, (hash(n // 3) % 96)::int AS shop,
          (hash(n, 1) % 3000)::int AS item, (n % 7)::int AS amount FROM range({rows}) r(n);
        CREATE SUMMARY cells AS {CELLS}""")
    cluster.sql("OPTIMIZE sales")


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(workers=1, dialect="duckdb", gc_interval="1s")
    fill(cluster, ROWS)
    cluster.sql("CREATE WAREHOUSE other SIZE = 1")
    cluster.wait_for_workers(1, "other")
    return cluster


def serves(cluster):
    return cluster.sql("SELECT serves_now FROM sys.derived WHERE name = 'cells'") == [(True,)]


def miss_changes(db):
    """A shop has rows in each aisle, and an item in each area. A shop's rows are too many for a small step."""
    for number in range(4):
        db.execute(f"UPDATE items SET aisle = (aisle + 1) % 12 WHERE item = {number}")
        db.execute(f"UPDATE sales SET amount = 9 WHERE day = {number} AND shop = {number + 50}")
        db.execute("INSERT INTO sales FROM sales WHERE basket = 77 LIMIT 1")
        if number % 2:
            db.execute(f"UPDATE shops SET area = (area + 5) % 12 WHERE shop = {number}")


def test_missed_changes_that_together_touch_all_cells_need_no_build(cluster):
    with cluster.connect(options=ELSEWHERE) as db:
        with without_upkeep(cluster):
            miss_changes(db)
            assert not serves(cluster)
            builds = count(cluster, "summary_builds")
        wait_until(lambda: serves(cluster), "the summary to catch up")
        assert count(cluster, "summary_builds") == builds
        assert count(cluster, "summary_halved_steps") > 0
        assert checked(db, DIGEST) == {"cells"}


class BuiltAgainError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=BuiltAgainError, reason="bug 7365")
def test_missed_changes_that_have_left_retention_need_no_build(cluster):
    with cluster.connect(options=ELSEWHERE) as db:
        with without_upkeep(cluster):
            miss_changes(db)
            for table in ("sales", "shops", "items"):
                db.execute(f"ALTER TABLE {table} SET (retention = '1s')")
            changes = "SELECT count(*) FROM sys.history WHERE operation = 'UPDATE' AND readable"
            wait_until(lambda: db.execute(changes).fetchone() == (0,), "the changes to leave retention")
            builds = count(cluster, "summary_builds")
        wait_until(lambda: serves(cluster), "the summary to catch up")
        assert checked(db, DIGEST) == {"cells"}
        if count(cluster, "summary_builds") > builds:
            raise BuiltAgainError


@pytest.mark.xfail(strict=True, raises=BuiltAgainError, reason="bug 7075")
def test_a_correction_and_a_large_move_in_one_commit_need_no_build(cluster):
    with cluster.connect(options=ELSEWHERE) as db:
        builds = count(cluster, "summary_builds")
        with db.transaction():
            db.execute("UPDATE shops SET area = 0 WHERE shop = 1")
            db.execute("UPDATE sales SET amount = 9 WHERE basket % 100000 < 10")
        wait_until(lambda: serves(cluster), "the summary to catch up")
        assert checked(db, DIGEST) == {"cells"}
        if count(cluster, "summary_builds") > builds:
            raise BuiltAgainError


@pytest.mark.xfail(strict=True, raises=BuiltAgainError, reason="bug 7076")
def test_an_update_of_few_rows_that_rewrites_the_table_needs_no_build(make_cluster):
    cluster = make_cluster(workers=1, dialect="duckdb")
    query = "SELECT day, sum(units) FROM readings GROUP BY 1"
    with cluster.connect() as db:
        db.execute(f"""CREATE TABLE readings AS SELECT n AS id, n // 40000 AS day, n % 7 AS units
              FROM range({ROWS}) r(n);
            CREATE SUMMARY cells AS {query}""")
        db.execute("OPTIMIZE readings")
        builds = count(cluster, "summary_builds")
        db.execute("SET masks = never")
        db.execute(f"UPDATE readings SET units = 9 WHERE id % {ROWS // 30} = 0")
        wait_until(lambda: serves(cluster), "the summary to catch up")
        assert checked(db, query) == {"cells"}
        if count(cluster, "summary_builds") > builds:
            raise BuiltAgainError


def test_a_crowd_of_dear_queries_waits_for_the_step(cluster):
    done = threading.Event()

    def keep_asking():
        answers = set()
        with cluster.connect(options=ELSEWHERE) as db:
            while not done.is_set():
                answers.add(tuple(db.execute(TOTAL)))
        return answers

    with cluster.connect(options=ELSEWHERE) as db, ThreadPoolExecutor(8) as pool:
        try:
            with without_upkeep(cluster):
                db.execute("UPDATE shops SET area = 0 WHERE shop = 1")
                expected = tuple(db.execute(TOTAL))
                assert count(cluster, "summary_waits") == 0, "a lone query reads rows at once"
                crowd = [pool.submit(keep_asking) for _ in range(8)]
                wait_until(lambda: count(cluster, "summary_waits") > 0, "a query to wait")
            wait_until(lambda: serves(cluster), "the summary to catch up")
        finally:
            done.set()
        assert set().union(*(asked.result() for asked in crowd)) == {expected}
        assert checked(db, TOTAL) == {"cells"}


def test_a_step_that_touches_most_of_a_table_runs_in_pieces(make_cluster):
    cluster = make_cluster(workers=2, dialect="duckdb")
    fill(cluster, 4 * ROWS)
    with cluster.connect() as db:
        db.execute("UPDATE shops SET area = area + 1 WHERE shop < 6")
        wait_until(lambda: serves(cluster), "the summary to catch up")
        assert count(cluster, "summary_steps_in_pieces") > 0
        assert checked(db, DIGEST) == {"cells"}
