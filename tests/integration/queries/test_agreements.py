"""Filters are carried across a join of two large tables only while the data proves that this changes no answer."""

import random

import pytest

from tests.support.metrics import count
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 2}
ORDERS = 280_000
SHOP = "md5(({})::text)::uuid"
LINES_OF_SHOP = f"""SELECT count(*), count(l.id), sum(l.units) FROM orders o LEFT JOIN lines l ON o.id = l.id
    WHERE o.shop = {SHOP.format(7)}"""
LINES_OF_BRAND = """SELECT count(*), sum(l.units) FROM orders o JOIN lines l USING (id) JOIN shops s ON s.shop = o.shop
    WHERE s.brand = 'brand 1'"""
REFUNDS_OF_WEEK = """SELECT count(*), sum(o.total) FROM refunds r JOIN orders o USING (id)
    WHERE r.paid_at >= '2026-02-01' AND r.paid_at < '2026-02-08'"""
OWN_TOTALS = f"""SELECT count(*), sum(o.total)
    FROM (SELECT DISTINCT id FROM orders WHERE shop = {SHOP.format(7)} AND placed_at < '2026-03-01') k
    LEFT JOIN orders o USING (id)"""
WITHOUT_LINES = f"""SELECT count(*) FROM orders o
    WHERE shop = {SHOP.format(7)} AND NOT EXISTS (SELECT FROM lines l WHERE l.id = o.id)"""
QUERIES = [LINES_OF_SHOP, LINES_OF_BRAND, REFUNDS_OF_WEEK, OWN_TOTALS]


def rows_of(table, first, end):
    columns = {
        "orders": f"{SHOP.format('i % 200')} AS shop, time AS placed_at, i % 97 AS total",
        "lines": f"{SHOP.format('i % 200')} AS shop, i % 5 AS units",
        "refunds": "time + (i % 50) * INTERVAL '1 hour' AS paid_at",
    }[table]
    return f"""SELECT md5('order' || i)::uuid AS id, {columns}
        FROM (SELECT i, TIMESTAMP '2026-01-01' + i % {ORDERS} * INTERVAL '30 seconds' AS time
              FROM generate_series({first}, {end - 1}) g(i)) numbered"""


@pytest.fixture(scope="module")
def originals(cluster):
    for table in ("orders", "lines", "refunds"):
        cluster.sql(f"CREATE TABLE first_{table} AS {rows_of(table, 0, ORDERS)}")
    cluster.sql("ALTER TABLE first_orders SET (cluster_by = 'period(placed_at), shop')")
    cluster.sql("OPTIMIZE first_orders")
    cluster.sql(
        f"CREATE TABLE shops AS SELECT {SHOP.format('i')} AS shop, 'brand ' || i % 4 AS brand "
        "FROM generate_series(0, 199) g(i)"
    )


@pytest.fixture
def session(cluster, originals):
    with cluster.connect() as connection:
        for table in ("orders", "lines", "refunds"):
            connection.execute(f"DROP TABLE IF EXISTS {table}")
            connection.execute(f"CREATE TABLE {table} CLONE first_{table}")
        connection.execute("SET result_reuse = off")
        yield connection


def is_carried(session, query):
    """It also holds the answer to the one that no pruning gives."""
    answer = session.execute(query).fetchall()
    [(savings,)] = session.execute(
        """SELECT coalesce(savings, '') FROM sys.queries WHERE pid = pg_backend_pid() AND state <> 'running'
           ORDER BY started_at DESC LIMIT 1"""
    )
    session.execute("SET pruning = off")
    assert session.execute(query).fetchall() == answer, query
    session.execute("RESET pruning")
    return "carried filter" in savings


def repeat(session, query):
    for _ in range(130):
        session.execute(query)


def test_a_join_that_is_run_often_gets_its_filters_carried(session):
    assert not is_carried(session, LINES_OF_SHOP)
    for query in QUERIES:
        repeat(session, query)
        assert is_carried(session, query), query
    is_carried(session, WITHOUT_LINES)
    for table in ("orders", "lines", "refunds"):
        session.execute(f"INSERT INTO {table} {rows_of(table, ORDERS, ORDERS + 400)}")
    assert all(is_carried(session, query) for query in QUERIES)


def test_no_proof_is_made_for_a_filter_that_both_sides_have(cluster, session):
    window = "paid_at >= '2026-01-10' AND paid_at < '2026-04-01'"
    query = f"""SELECT count(*) FROM refunds WHERE {window}
        AND id IN (SELECT id FROM refunds WHERE {window} AND extract(minute FROM paid_at) < 5)"""
    before = count(cluster, "agreement_probes")
    repeat(session, query)
    assert not is_carried(session, query)
    assert count(cluster, "agreement_probes") == before


ORDER_OF_SHOP = "md5('order' || 90007)::uuid"  # It was placed on the first of February.


@pytest.mark.parametrize(
    ("query", "write", "is_still_carried"),
    [
        (LINES_OF_SHOP, f"INSERT INTO lines VALUES ({ORDER_OF_SHOP}, {SHOP.format(8)}, 1000)", False),
        (LINES_OF_SHOP, f"UPDATE lines SET shop = NULL WHERE id = {ORDER_OF_SHOP}", False),
        (LINES_OF_SHOP, f"UPDATE orders SET shop = {SHOP.format(7)} WHERE id = md5('order8')::uuid", False),
        (OWN_TOTALS, f"INSERT INTO orders VALUES ({ORDER_OF_SHOP}, {SHOP.format(7)}, '2026-09-01', 1000)", True),
        (REFUNDS_OF_WEEK, "INSERT INTO refunds VALUES (md5('order1')::uuid, '2026-02-02')", True),
        (REFUNDS_OF_WEEK, f"INSERT INTO orders VALUES ({ORDER_OF_SHOP}, NULL, NULL, 1000)", False),
        (REFUNDS_OF_WEEK, f"INSERT INTO orders VALUES ({ORDER_OF_SHOP}, NULL, 'infinity', 1000)", False),
        (
            LINES_OF_SHOP,
            f"INSERT INTO lines SELECT {ORDER_OF_SHOP}, {SHOP.format('7 + (i = 99)::int')}, 1 FROM range(100) g(i)",
            False,
        ),
    ],
)
def test_one_row_that_disagrees_is_found_also_past_a_kept_result(session, query, write, is_still_carried):
    repeat(session, query)
    assert is_carried(session, query)
    session.execute("SET result_reuse = on")
    before = [session.execute(query).fetchall() for _ in range(3)][-1]
    session.execute(write)
    if "NULL WHERE" not in write:
        assert session.execute(query).fetchall() != before
    session.execute("SET result_reuse = off")
    assert is_carried(session, query) == is_still_carried


def test_a_few_rows_that_disagree_cost_only_the_queries_of_their_values(session):
    of_shop = {shop: LINES_OF_SHOP.replace(SHOP.format(7), SHOP.format(shop)) for shop in (7, 8, 9, 10)}
    repeat(session, LINES_OF_SHOP)
    session.execute(f"INSERT INTO lines VALUES ({ORDER_OF_SHOP}, {SHOP.format(8)}, 1000)")
    session.execute("INSERT INTO lines VALUES (md5('order9')::uuid, NULL, 1)")
    assert [shop for shop, query in of_shop.items() if is_carried(session, query)] == [10]
    assert not is_carried(session, LINES_OF_BRAND)
    assert is_carried(session, LINES_OF_BRAND.replace("brand 1", "brand 2"))
    session.execute(f"INSERT INTO lines SELECT id, {SHOP.format(0)}, 1 FROM lines WHERE units = 1 LIMIT 2000")
    assert not is_carried(session, of_shop[10])


def test_large_files_are_proved_beside_the_queries(session):
    for table in ("orders", "lines"):
        session.execute(f"INSERT INTO {table} {rows_of(table, ORDERS, 2 * ORDERS)}")
    repeat(session, LINES_OF_SHOP)
    repeat(session, LINES_OF_SHOP)
    wait_until(lambda: is_carried(session, LINES_OF_SHOP), "the errand has proved the files")
    session.execute(f"INSERT INTO lines VALUES ({ORDER_OF_SHOP}, {SHOP.format(8)}, 1000)")
    assert not is_carried(session, LINES_OF_SHOP)


def test_a_kept_plan_joins_few_keys_to_a_grown_table_without_shuffling_that(session):
    query = """SELECT units, sum(o.total) FROM (SELECT DISTINCT l.units, o.id FROM orders o LEFT JOIN lines l USING (id)
        WHERE o.shop = '8f14e45f-ceea-167a-5a36-dedd4bea2543') k LEFT JOIN orders o USING (id) GROUP BY 1"""
    assert session.execute(query).fetchall()
    session.execute(f"INSERT INTO orders {rows_of('orders', ORDERS, ORDERS + 400)}")
    session.execute(query)
    assert session.execute(
        """SELECT savings LIKE '%kept plan%', shuffled_bytes < 1000000 FROM sys.queries
           WHERE pid = pg_backend_pid() AND state <> 'running' ORDER BY started_at DESC LIMIT 1"""
    ).fetchone() == (True, True)


def test_a_proof_passes_to_the_files_that_a_compaction_makes(session):
    repeat(session, LINES_OF_SHOP)
    session.execute("ALTER TABLE lines SET (cluster_by = 'units')")
    session.execute("OPTIMIZE lines")
    assert is_carried(session, LINES_OF_SHOP)
    session.execute(f"INSERT INTO lines VALUES ({ORDER_OF_SHOP}, {SHOP.format(8)}, 1000)")
    session.execute("ALTER TABLE lines SET (cluster_by = 'shop')")
    session.execute("OPTIMIZE lines")
    assert not is_carried(session, LINES_OF_SHOP)


def test_random_writes_restores_and_the_past_change_no_answer(session):
    rng, versions = random.Random(1), []
    for query in QUERIES:
        repeat(session, query)
    for step in range(12):
        versions.append(int(session.execute("SHOW varve.version").fetchone()[0]))
        table, first = rng.choice(["orders", "lines", "refunds"]), rng.randrange(ORDERS + 2000)
        session.execute(
            rng.choice(
                [
                    f"INSERT INTO {table} {rows_of(table, first, first + 1000)}",
                    f"DELETE FROM {table} WHERE id IN (SELECT id FROM ({rows_of(table, first, first + 300)}) gone)",
                    f"RESTORE TABLE {table} TO VERSION {rng.choice(versions)}",
                    f"OPTIMIZE {table}",
                ]
            )
            if step != 8
            else f"UPDATE lines SET shop = {SHOP.format(0)} WHERE id = {ORDER_OF_SHOP}"
        )
        past = LINES_OF_SHOP.replace("lines l", f"lines l AT (VERSION => {rng.choice(versions)})")
        for query in [*QUERIES, past]:
            is_carried(session, query)


def test_uncommitted_rows_and_policies_get_no_carried_filter(cluster, session):
    repeat(session, LINES_OF_SHOP)
    with session.transaction(force_rollback=True):
        before = session.execute(LINES_OF_SHOP).fetchone()
        session.execute(f"INSERT INTO lines VALUES ({ORDER_OF_SHOP}, {SHOP.format(8)}, 1000)")
        assert session.execute(LINES_OF_SHOP).fetchone()[2] == before[2] + 1000
    assert is_carried(session, LINES_OF_SHOP)
    session.execute("CREATE USER clerk PASSWORD 'secret'")
    session.execute("GRANT SELECT ON orders, lines TO clerk")
    session.execute("CREATE POLICY few ON lines TO clerk USING (units < 4)")
    session.execute("ALTER TABLE lines ENABLE ROW LEVEL SECURITY")
    with cluster.connect(user="clerk", password="secret") as clerk:
        assert not is_carried(clerk, LINES_OF_SHOP)
