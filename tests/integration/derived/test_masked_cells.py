"""Steps of summaries whose files are too large to be written again, and so get masks."""

import os
import random

import pytest

from tests.support.metrics import count
from tests.support.summaries import checked

STAR = "sales JOIN items USING (item) JOIN days USING (day)"
SUMMARIES = {
    "daily": "SELECT day, shop, sum(amount), min(amount), count(DISTINCT basket) FROM sales GROUP BY 1, 2",
    "by_aisle": f"SELECT week, shop, aisle, sum(amount), count(*) FROM {STAR} GROUP BY 1, 2, 3",
}
# Each is a digest of all cells, so that one wrong cell shows.
QUERIES = {name: f"SELECT count(*), sum(hash(c)) FROM ({query}) c" for name, query in SUMMARIES.items()}


def lines(first, end):
    return f"""SELECT n AS line, b AS basket, DATE '2026-01-01' + (hash(b) % 140)::int AS day,
                 (hash(-b) % 300)::int AS shop, (hash(n, 1) % 3000)::int AS item, (n % 97)::int AS amount
               FROM (SELECT n, n // 3 AS b FROM range({first}, {end}) r(n))"""


def random_write(rng, step):
    few = f"shop = {rng.randrange(300)} AND day = DATE '2026-01-01' + {rng.randrange(140)}"
    return rng.choice([
        f"DELETE FROM sales WHERE {few} AND amount > 30",
        f"UPDATE sales SET amount = amount + 1 WHERE {few}",
        f"UPDATE sales SET shop = {rng.randrange(300)} WHERE basket = {rng.randrange(200_000)}",
        f"INSERT INTO sales {lines(600_000 + 50 * step, 600_050 + 50 * step)}",
        f"UPDATE items SET aisle = {rng.randrange(10)} WHERE item = {rng.randrange(3000)}",
    ])  # fmt: skip


@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_SUMMARY_SEEDS", "2"))))
def test_masks_pile_up_and_each_cell_stays_right(make_cluster, seed):
    cluster, rng = make_cluster(workers=3, dialect="duckdb"), random.Random(seed)
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE sales WITH (file_rows = 100000) AS {lines(0, 600_000)};
            CREATE TABLE items AS SELECT n::int AS item, n % 10 AS aisle FROM range(3000) r(n);
            CREATE TABLE days AS SELECT DATE '2026-01-01' + n::int AS day, n // 7 AS week FROM range(140) r(n)""")
        for name, query in SUMMARIES.items():
            db.execute(f"CREATE SUMMARY {name} AS {query}")
        db.execute("OPTIMIZE sales")
        builds, masked = count(cluster, "summary_builds"), 0
        for step in range(30):
            if step == 12:
                db.execute("ALTER TABLE sales SET (cluster_by = 'period(day, 28), shop')")
            write = random_write(rng, step)
            db.execute(write)
            for name, query in QUERIES.items():
                assert checked(db, query) == {name}, write
            masked += db.execute("SELECT count(*) FROM sys.derived WHERE len(object_keys) > file_count").fetchone()[0]
        assert masked > 20
        assert count(cluster, "summary_builds") == builds


def test_a_best_seller_moves_by_large_steps(make_cluster):
    """Its new aisle gets further pieces of sums and sets, but its counts of baskets must be computed again."""
    cluster = make_cluster(workers=2, dialect="duckdb")
    cells = "SELECT day, aisle, {} FROM sales LEFT JOIN items USING (item) GROUP BY ALL"
    measures = {"sums": "sum(amount), min(line), distinct_set(shop)", "baskets": "count(DISTINCT basket)"}
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE sales AS SELECT * REPLACE (if(line % 4 = 0, line % 8, item) AS item)
              FROM ({lines(0, 600_000)});
            CREATE TABLE items AS SELECT n::int AS item, n % 10 AS aisle FROM range(3000) r(n)""")
        for name, measure in measures.items():
            db.execute(f"CREATE SUMMARY {name} AS {cells.format(measure)}")
        db.execute("OPTIMIZE sales")
        builds = count(cluster, "summary_builds")
        for write in [
            "UPDATE items SET aisle = 1 WHERE item = 0",
            "UPDATE items SET aisle = 5 - aisle WHERE item IN (0, 4)",
            "UPDATE items SET aisle = 2 WHERE item = 4; UPDATE sales SET item = 4, line = -1 WHERE line = 7",
        ]:
            db.execute(write)
            for name, measure in measures.items():
                query = cells.format(measure.replace("distinct_set(", "count(DISTINCT "))
                for aisle in range(6):
                    assert checked(db, query.replace("GROUP", f"WHERE aisle = {aisle} GROUP")) == {name}, write
        assert count(cluster, "summary_builds") == builds
        assert count(cluster, "summary_steps") - count(cluster, "summary_small_steps") >= 6
