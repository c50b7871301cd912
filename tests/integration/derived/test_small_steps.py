"""Small steps subtract and add. Cells have few rows here, so they often empty, turn NULL or lose an extreme."""

import os
import random

import pytest

from tests.support.metrics import count
from tests.support.summaries import SHORT_HASHES, checked

ROWS = 60_000
STAR = """sales LEFT JOIN items USING (item) LEFT JOIN days USING (day) LEFT JOIN cards USING (card)"""
SUMMARIES = {
    "total": "SELECT sum(amount), max(price), count(refund) FROM sales",
    "keys_alone": "SELECT day, shop, till FROM sales GROUP BY ALL",
    "zero_sums": "SELECT day, shop, till, sum(refund), sum(amount - price), sum(price) FROM sales GROUP BY ALL",
    "extremes": f"SELECT week, shop, aisle, min(price), max(price), min(till), max(weight) FROM {STAR} GROUP BY ALL",
    "baskets": f"SELECT week, shop, aisle, count(DISTINCT basket), count(*), sum(weight) FROM {STAR} GROUP BY ALL",
    "two_counts": f"SELECT day, aisle, count(DISTINCT basket), count(DISTINCT voucher) FROM {STAR} GROUP BY ALL",
    "hours": f"SELECT date_trunc('hour', sold_at), tier, amount > 0, sum(amount) FROM {STAR} GROUP BY ALL",
    "sets": f"SELECT week, tier, shop, distinct_set(voucher), count(amount) FROM {STAR} GROUP BY ALL",
    "only_sets": f"SELECT aisle, till, distinct_set(basket), distinct_set(shop) FROM {STAR} GROUP BY ALL",
}


def queries(rng):
    """Each is a digest of all groups, so that one wrong cell shows. Counts add up only within one aisle."""
    across_cells = [
        f"SELECT count(DISTINCT basket) FROM {STAR} GROUP BY ALL",
        f"SELECT tier, distinct_set(voucher) FROM {STAR} GROUP BY ALL",
    ]
    for query in [*SUMMARIES.values(), *across_cells]:
        fixes = [f"WHERE aisle = {aisle}" for aisle in rng.sample(range(12), 3)] if "DISTINCT" in query else [""]
        text = " UNION ALL ".join(query.replace("GROUP BY", f"{fix} GROUP BY") for fix in fixes)
        yield f"SELECT count(*), sum(hash(c)) FROM ({text.replace('distinct_set(', 'count(DISTINCT ')}) c"


def lines(first, end, salt=0):
    """The weights are sums of halves, which add up alike in any order."""
    return f"""SELECT n AS line, nullif(b, 7) AS basket, day, day + to_hours(b % 3) AS sold_at,
          nullif(hash(-b) % 150, 0)::int AS shop, 't' || b % 2 AS till, nullif(hash(n, 1) % 520, 1)::int AS item,
          'c' || hash(b, 2) % 310 AS card, CASE WHEN n % 5 = 0 THEN n // 20 END AS voucher,
          (hash(n, 3, {salt}) % 5)::int - 2 AS amount, (hash(n, 4, {salt}) % 9)::int::decimal(8, 2) AS price,
          CASE WHEN hash(n, 5, {salt}) % 9 < 2 THEN (n % 3)::int - 1 END AS refund, (n % 11 / 2)::double AS weight
        FROM (SELECT n, n // 4 AS b, DATE '2026-01-01' + (hash(b) % 72)::int AS day FROM range({first}, {end}) r(n))"""


def set_up(db):
    db.execute(f"""CREATE TABLE sales AS {lines(0, ROWS)};
        CREATE TABLE items AS SELECT n::int AS item, n % 12 AS aisle FROM range(500) r(n);
        CREATE TABLE cards AS SELECT 'c' || n AS card, n % 8 AS tier FROM range(300) r(n);
        CREATE TABLE days AS SELECT DATE '2026-01-01' + n::int AS day, n // 7 AS week FROM range(70) r(n)""")
    # Summaries serve only if they have far fewer cells than the table has rows.
    db.execute(f"INSERT INTO sales (line) SELECT NULL FROM range({2 * ROWS})")
    for name, query in SUMMARIES.items():
        db.execute(f"CREATE SUMMARY {name} AS {query}")
    db.execute("OPTIMIZE sales")


def random_write(rng):
    line, day = rng.randrange(ROWS), f"DATE '2026-01-01' + {rng.randrange(72)}"
    few = rng.choice([
        f"line % 997 = {line % 997}",
        f"basket = {line // 4}",
        f"shop = {rng.randrange(150)} AND day = {day}",
        f"item = {rng.randrange(520)}",
    ])  # fmt: skip
    change = rng.choice([
        "amount = 0", "refund = NULL", "refund = 1", "price = price + 1", "weight = 9", "voucher = 3", "till = NULL",
        f"item = {rng.randrange(520)}", f"basket = {line // 4}", "day = day + 1", "line = line",
    ])  # fmt: skip
    return rng.choice([
        f"DELETE FROM sales WHERE {few}",
        f"UPDATE sales SET {change} WHERE {few}",
        f"UPDATE sales SET {change} WHERE {few}",
        f"INSERT INTO sales {lines(line * 2 + 1, line * 2 + 12)}",
        f"INSERT INTO sales FROM sales WHERE {few}",
        f"""MERGE INTO sales t USING ({lines(line, line + 30, salt=line)}) s ON t.line = s.line
            WHEN MATCHED AND s.amount = 2 THEN DELETE WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT""",
        f"UPDATE items SET aisle = {rng.choice([rng.randrange(14), 'NULL'])} WHERE item % 260 = {rng.randrange(260)}",
        f"UPDATE items SET aisle = {rng.randrange(12)} WHERE item = {rng.randrange(8)}",
        f"DELETE FROM items WHERE item = {rng.randrange(500)}",
        "UPDATE items SET aisle = (aisle + 1) % 14",
        f"UPDATE days SET week = {rng.randrange(10)} WHERE day = {day}",
        f"UPDATE cards SET tier = {rng.randrange(8)} WHERE card = 'c{rng.randrange(300)}'",
    ])  # fmt: skip


@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_SUMMARY_SEEDS", "2"))))
def test_netted_cells_are_those_of_the_rows(make_cluster, seed):
    cluster, rng = make_cluster(workers=2, dialect="duckdb"), random.Random(seed)
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        served = set()
        for _ in range(25):
            write = random_write(rng)
            db.execute(write)
            for query in queries(rng):
                served |= checked(db, query)
        assert served == set(SUMMARIES)
        assert count(cluster, "summary_small_steps") > 0.8 * count(cluster, "summary_steps")
        assert 0 < count(cluster, "summary_doubts") < count(cluster, "summary_small_steps")
        assert not any("without a state" in node.log() for node in cluster.nodes("coordinator"))


def test_no_answer_rests_on_a_hash(make_cluster):
    cluster, rng = make_cluster(workers=2, dialect="duckdb", env=SHORT_HASHES), random.Random(0)
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        for _ in range(25):
            db.execute(random_write(rng))
        assert set().union(*(checked(db, query) for query in queries(rng))) == set(SUMMARIES)
        assert count(cluster, "summary_small_steps") > 0


def test_rows_change_and_members_move_in_one_small_step(make_cluster):
    cluster, rng = make_cluster(workers=2, dialect="duckdb"), random.Random(0)
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        for item in range(10, 22):
            with db.transaction():
                db.execute(f"""UPDATE items SET aisle = (aisle + 5) % 12 WHERE item = {item};
                    UPDATE sales SET price = price + 1 WHERE item = {item} AND line % 3 = 0;
                    UPDATE sales SET line = -line WHERE item = {item} AND line % 4 = 0;
                    DELETE FROM sales WHERE item = {item} AND line % 5 = 0;
                    UPDATE sales SET item = {item} + (item = {item})::int WHERE line % 997 = {item} OR
                      (item = {item} AND line % 7 = 0);
                    INSERT INTO sales FROM sales WHERE item = {item} AND line % 11 = 0""")
                db.execute(random_write(rng))
            for query in queries(rng):
                checked(db, query)
        assert count(cluster, "summary_small_steps") > 0.9 * count(cluster, "summary_steps") > 50


def test_a_member_leaves_a_huge_class_in_a_small_step(make_cluster):
    """Neither its days nor that class's members narrow the cells down, but it has rows in only a few of them."""
    cluster = make_cluster(workers=2, dialect="duckdb")
    query = "SELECT day, aisle, sum(amount) FROM sales LEFT JOIN items USING (item) GROUP BY ALL"
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE items AS SELECT n AS item, if(n < 3000, n, -1) AS aisle FROM range(150000) r(n);
            CREATE TABLE sales AS SELECT n // 12000 AS day, n % 4000 AS item, n % 9 AS amount FROM range(1200000) r(n);
            CREATE SUMMARY by_aisle AS {query}""")
        db.execute("OPTIMIZE sales")
        before = count(cluster, "summary_small_steps")
        db.execute("UPDATE items SET aisle = 7 WHERE item = 3000")
        assert checked(db, f"SELECT count(*), sum(hash(c)) FROM ({query}) c") == {"by_aisle"}
        assert count(cluster, "summary_small_steps") > before


def test_a_move_reads_only_the_changed_members_and_finds_their_rows_in_a_copy(make_cluster):
    cluster, rng = make_cluster(workers=2, dialect="duckdb"), random.Random(0)
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        db.execute("CREATE SORTED COPY by_item AS SELECT * FROM sales ORDER BY item")
        db.execute("OPTIMIZE sales")
        db.execute("SET masks = always")
        for item in range(8):
            db.execute(f"INSERT INTO sales FROM sales WHERE item = {item} AND line % 2 = 0")
            db.execute(rng.choice([
                f"UPDATE items SET aisle = {rng.randrange(12)} WHERE item = {item}",
                f"UPDATE items SET item = item + 500 WHERE item = {item}",
                f"DELETE FROM items WHERE item = {item}",
            ]))  # fmt: skip
            served = set().union(*(checked(db, query) for query in queries(rng)))
            assert "baskets" in served
        assert count(cluster, "summary_revised_classes") >= 6


@pytest.mark.parametrize("time", ["day", "sold_at"])
def test_a_move_seeks_baskets_and_witnesses_beside_its_rows(make_cluster, time):
    """That holds only while each basket has one day and shop, and the later writes end that."""
    cluster, rng = make_cluster(workers=2, dialect="duckdb"), random.Random(0)
    by_time = f"SELECT {time}, shop, aisle, count(DISTINCT basket) FROM {STAR} GROUP BY ALL"
    with cluster.connect(options="-c result_reuse=off") as db:
        set_up(db)
        db.execute("UPDATE sales SET shop = 0 WHERE shop IS NULL")
        db.execute(f"ALTER TABLE sales SET (cluster_by = 'period({time}, 7), shop')")
        db.execute(f"CREATE SUMMARY by_time AS {by_time}")
        db.execute("OPTIMIZE sales")
        spoilers = ["shop = (shop + 70) % 150", "day = day + 30, sold_at = sold_at + INTERVAL 30 DAYS", "shop = NULL"]
        for item in range(12):
            others = f"basket IN (SELECT basket FROM sales WHERE item = {item} AND line % 3 = 0) AND item <> {item}"
            with db.transaction():
                db.execute(f"UPDATE items SET aisle = (aisle + 5) % 12 WHERE item = {item}")
                if item % 3 == 1:
                    db.execute(f"DELETE FROM sales WHERE {others} AND line % 2 = 0")
                    db.execute(f"INSERT INTO sales FROM sales WHERE {others}")
            for query in [*queries(rng), f"SELECT count(*), sum(hash(c)) FROM ({by_time}) c"]:
                checked(db, query)
            if item >= 8 and spoilers:
                db.execute(f"UPDATE sales SET {spoilers.pop(0)} WHERE item % 12 = 11 AND item > 20")
        for _ in range(8):
            db.execute(random_write(rng))
            for query in queries(rng):
                checked(db, query)
        assert count(cluster, "summary_nearby_searches") > 0
        assert count(cluster, "summary_witness_searches") > 0
