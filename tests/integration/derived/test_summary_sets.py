"""A summary's sets serve distinct counts that do not add up, in any plan and under writes."""

import psycopg
import pytest

from tests.integration.derived import test_random_derived as histories
from tests.support.metrics import count
from tests.support.summaries import checked, explain

CLUSTER_OPTIONS = {"workers": 3, "dialect": "duckdb"}
# Shops are few, buyers scattered, orders rising, and cards have no bounds that a bitmap could hold.
ROWS = """SELECT DATE '2026-01-01' + (n // 20000)::int AS day, nullif(hash(n) % 300, 7)::int AS item,
    n % 7 = 0 AS promo, nullif(hash(n + 1) % 90, 3)::smallint - 20 AS shop,
    nullif(hash(n // 8) % 3000000, 5)::int AS buyer, n // 6 - 1000 AS basket,
    (hash(n // 40) >> 1)::bigint * (n // 40 % 2 * 2 - 1) AS card,
    DATE '2026-03-01' + (n % 50)::int AS due, (n % 100)::int AS amount FROM range({}, {}) r(n)"""
SETS = "sum(amount), distinct_set(buyer), distinct_set(basket), distinct_set(card), distinct_set(due)"
QUERIES = [
    "SELECT count(DISTINCT buyer), count(DISTINCT basket), count(DISTINCT card), count(DISTINCT due) FROM sales",
    "SELECT promo, count(DISTINCT buyer), sum(amount) FROM sales WHERE day >= '2026-01-04' GROUP BY 1",
    "SELECT day, promo, count(DISTINCT basket), count(DISTINCT card) FROM sales GROUP BY ROLLUP (1, 2)",
    "SELECT day, count(DISTINCT card), count(DISTINCT day) FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    "SELECT count(DISTINCT buyer) FROM sales WHERE dayofyear(day) = 2 AND promo",
    "SELECT count(DISTINCT buyer) FILTER (dayofweek(day) > 7), sum(amount) FROM sales",
    """SELECT count(DISTINCT CASE WHEN promo THEN buyer WHEN day < '2026-01-03' THEN buyer END)
           FILTER (day <> '2026-01-05'), count(DISTINCT buyer) FILTER (NOT promo) FROM sales""",
    "SELECT item, count(DISTINCT shop), count(DISTINCT CASE WHEN promo THEN shop END) FROM sales GROUP BY 1",
    "SELECT kind, count(DISTINCT shop) AS n FROM sales LEFT JOIN items USING (item) GROUP BY 1 HAVING n > 9",
    "SELECT count(DISTINCT shop) + max(CASE WHEN shop IS NULL THEN 1 ELSE 0 END) FROM sales WHERE promo",
    "SELECT shop > 0, count(DISTINCT shop) FROM sales WHERE shop IS NOT NULL GROUP BY 1",
    "SELECT kind, count(DISTINCT item), count(DISTINCT i.item) FROM sales LEFT JOIN items i USING (item) GROUP BY 1",
    "SELECT day, count(DISTINCT i.item) FROM sales JOIN items i USING (item) WHERE kind < 4 GROUP BY 1",
    """SELECT count(DISTINCT s.item) FROM sales s LEFT JOIN items i USING (item)
       WHERE i.item IS NULL AND day > '2026-01-02'""",
    """SELECT day, count(DISTINCT i.item)
       FROM sales s LEFT JOIN (SELECT item FROM items WHERE kind <> 2) i ON i.item = s.item GROUP BY 1""",
    "SELECT md5(distinct_set(buyer)), count(DISTINCT buyer) FROM sales WHERE promo",
]


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect(options="-c result_reuse=off") as connection:
        connection.execute(f"""CREATE TABLE sales WITH (file_rows = 100000) AS {ROWS.format(0, 400_000)};
            CREATE TABLE items AS SELECT n::int AS item, n % 11 AS kind FROM range(290) r(n);
            CREATE SUMMARY daily AS SELECT {SETS} FROM sales GROUP BY day, promo;
            CREATE SUMMARY by_item AS SELECT sum(amount), distinct_set(shop) FROM sales GROUP BY item, promo;
            CREATE SUMMARY by_kind AS SELECT count(DISTINCT item) FROM sales JOIN items USING (item) GROUP BY day, kind;
            CREATE SUMMARY by_sign AS SELECT count(DISTINCT shop), max(CASE WHEN shop IS NULL THEN 1 ELSE 0 END)
                FROM sales GROUP BY shop > 0, promo""")
        connection.execute("OPTIMIZE sales")
        yield connection


def unserved(db):
    return [query for query in QUERIES if not checked(db, query)]


@pytest.mark.parametrize("kernels", ["on", "off"])
def test_sets_serve_counts_that_span_cells(db, kernels):
    db.execute(f"SET fused_kernels = {kernels}")
    assert unserved(db) == []
    db.execute("RESET fused_kernels")


def test_sets_need_no_proof_under_writes(cluster, db):
    searches = count(cluster, "summary_searches")
    for write in (
        f"INSERT INTO sales {ROWS.format(399_000, 402_000)}",
        "SET masks = always; DELETE FROM sales WHERE day = '2026-01-02' AND shop < 5",
        "UPDATE sales SET buyer = -9000000, basket = NULL WHERE day = '2026-01-05' AND item = 3",
        "UPDATE items SET kind = 2 WHERE item IN (0, 14); DELETE FROM items WHERE item = 1",
        "OPTIMIZE sales",
    ):
        db.execute(write)
        assert unserved(db) == [], write
    assert count(cluster, "summary_searches") == searches


@pytest.mark.parametrize("has_policies", [False, True])
def test_sets_change_no_answer_in_a_random_history(cluster, monkeypatch, has_policies):
    sets = f"""SELECT day, kind, {", ".join(histories.SUMS)}, distinct_set(basket), distinct_set(shop),
        distinct_set(client) FROM facts JOIN items USING (item) GROUP BY ALL"""
    counts = [f"count(DISTINCT {value})" for value in ("basket", "shop", "client", "if(month(day) = 1, client, NULL)")]
    monkeypatch.setattr(histories, "DECLARED", {"SUMMARY sets": sets})
    monkeypatch.setattr(histories, "MEASURES", [*counts, "sum(amount)"])
    run = (
        histories.test_derived_files_cross_no_policy if has_policies else histories.test_derived_files_change_no_answer
    )
    run(cluster, seed=2 * histories.SEEDS[0])


def test_dense_sets_without_bounds_are_not_taken_for_few_values(make_cluster):
    cluster = make_cluster(workers=2, dialect="duckdb", coordinator_memory="400MB")
    with cluster.connect() as db:
        db.execute("""CREATE TABLE orders AS SELECT (n >> 20)::int AS day, if(n = 0, 1::bigint << 40, n) AS id
            FROM range(6000000) r(n); CREATE SUMMARY ids AS SELECT distinct_set(id) FROM orders GROUP BY day""")
        db.execute("OPTIMIZE orders")
        query = "SELECT count(DISTINCT id) FROM orders WHERE day >= 0"
        assert checked(db, query) == {"ids"}
        assert "shuffled" in explain(db, query)


def test_bytes_that_are_no_set_are_refused(db):
    for damaged in r"\x02\x00\x09\x08\xFF", r"\x01\x00\x05\x0C\xFF\x00\x00\x00\x00\x00\x00\x00", r"\xFF":
        with pytest.raises(psycopg.Error, match="damaged"):
            db.execute(f"SELECT distinct_set(shop, '{damaged}'::blob) FROM sales")
    with pytest.raises(psycopg.Error, match="damaged"):
        db.execute("SELECT varve_count_members(DISTINCT shop, (SELECT distinct_set(1000000))) FROM sales")
    assert checked(db, QUERIES[0])
