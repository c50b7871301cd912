"""Loads, changes of rows and changes of looked-up tables race on two coordinators, under summaries that get masks."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.metrics import count
from tests.support.summaries import checked, explain

ROWS = 150_000
WRITES = 12
SUMMARIES = {
    "daily": "SELECT day, shop, sum(amount), min(amount), count(DISTINCT basket) FROM sales GROUP BY 1, 2",
    "by_dept": """SELECT date_trunc('day', sold_at), region, dept, sum(amount), count(*) FROM sales
        LEFT JOIN shops USING (shop) LEFT JOIN items USING (item) LEFT JOIN brands USING (brand) GROUP BY 1, 2, 3""",
}
ACROSS_CELLS = "SELECT shop, count(DISTINCT basket) FROM sales GROUP BY 1"
# Each is a digest of all groups, so that one wrong cell shows.
QUERIES = [f"SELECT count(*), sum(hash(c)) FROM ({query}) c" for query in [*SUMMARIES.values(), ACROSS_CELLS]]


def lines(first, end):
    return f"""SELECT n AS line, b AS basket, day, day + to_minutes(b % 1440) AS sold_at,
                 nullif(hash(-b) % 300, 0)::int AS shop, 'i' || hash(n, 1) % 1005 AS item, (n % 97)::int AS amount
               FROM (SELECT n, n // 3 AS b, DATE '2026-01-01' + (hash(b) % 140)::int AS day
                     FROM range({first}, {end}) r(n))"""


def load(rng):
    """Half of the loads continue baskets that the table has."""
    first = rng.randrange(2 * ROWS)
    return f"INSERT INTO sales {lines(first, first + 20)}"


def change(rng):
    line, item = rng.randrange(ROWS), f"'i{rng.randrange(1005)}'"
    return rng.choice([
        f"DELETE FROM sales WHERE line BETWEEN {line} AND {line + 5}",
        f"UPDATE sales SET amount = amount + 1 WHERE item = {item}",
        f"UPDATE sales SET day = day + 1, sold_at = sold_at + INTERVAL '1 day' WHERE line = {line}",
        f"""MERGE INTO sales t USING ({lines(line, line + 6)}) s ON t.line = s.line
            WHEN MATCHED THEN UPDATE SET amount = 0 WHEN NOT MATCHED THEN INSERT""",
        f"UPDATE items SET brand = {rng.randrange(100)} WHERE item = {item}",
        f"DELETE FROM items WHERE item = {item}",
        f"UPDATE brands SET dept = {rng.randrange(8)} WHERE brand = {rng.randrange(100)}",
        f"""CREATE OR REPLACE TABLE shops AS
            SELECT shop, CASE WHEN shop = {rng.randrange(300)} THEN 0 ELSE region END AS region FROM shops""",
    ])  # fmt: skip


def transaction(rng):
    return f"BEGIN; {change(rng)}; SAVEPOINT s; {change(rng)}; ROLLBACK TO s; {load(rng)}; {change(rng)}; COMMIT"


def write(cluster, coordinator, rng):
    with cluster.connect(coordinator) as db:
        for _ in range(WRITES):
            try:
                db.execute(rng.choice([change, change, transaction])(rng))
            except psycopg.errors.SerializationFailure:
                db.execute("ROLLBACK")


def keep_loading(cluster, rng, done):
    with cluster.connect() as db:
        while not done.wait(0.2):
            db.execute(load(rng))


def keep_comparing(cluster, coordinator, done):
    with cluster.connect(coordinator, options="-c result_reuse=off") as db:
        while not done.is_set():
            with db.transaction():
                for query in QUERIES:
                    checked(db, query)


@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_SUMMARY_SEEDS", "1"))))
def test_racing_writers_leave_every_answer_right(make_cluster, seed):
    cluster, done = make_cluster(coordinators=2, dialect="duckdb"), threading.Event()
    rngs = [random.Random(f"{seed} {thread}") for thread in range(3)]
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE sales WITH (file_rows = 40000) AS {lines(0, ROWS)};
            CREATE TABLE items AS SELECT 'i' || n AS item, n % 100 AS brand FROM range(1000) r(n);
            CREATE TABLE brands AS SELECT n AS brand, n % 8 AS dept FROM range(98) r(n);
            CREATE TABLE shops AS SELECT n::int AS shop, n % 30 AS region FROM range(298) r(n)""")
        for name, query in SUMMARIES.items():
            db.execute(f"CREATE SUMMARY {name} AS {query}")
        db.execute("OPTIMIZE sales")
        assert [checked(db, query) for query in QUERIES] == [{"daily"}, {"by_dept"}, {"daily"}]
        with ThreadPoolExecutor(5) as pool:
            others = [pool.submit(keep_comparing, cluster, coordinator, done) for coordinator in (0, 1)]
            others.append(pool.submit(keep_loading, cluster, rngs[2], done))
            try:
                list(pool.map(write, [cluster] * 2, (0, 1), rngs))
            finally:
                done.set()
            for other in others:
                other.result()
        assert count(cluster, "summary_prepared_states") > 0
        # A wrong cell outlasts later steps, so this also checks states that no reader met in time.
        db.execute("OPTIMIZE sales")
        assert [checked(db, query) for query in QUERIES[:2]] == [{"daily"}, {"by_dept"}], explain(db, QUERIES[1])
