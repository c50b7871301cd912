"""What coordinators and workers keep between queries never changes an answer."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.metrics import metrics


def test_a_joined_table_gets_its_loaded_version_with_the_commit(cluster):
    query = "SELECT count(p._loaded_version) FROM sales JOIN products p USING (product)"
    with cluster.connect() as db:
        db.execute("CREATE TABLE sales AS SELECT range % 10 AS product FROM range(100000)")
        db.execute("CREATE TABLE products WITH (auto_compact = false) AS SELECT range AS product FROM range(4)")
        with db.transaction():
            db.execute("INSERT INTO products FROM range(4, 10)")
            assert db.execute(query).fetchone() == (40_000,)
        assert db.execute(query).fetchone() == (100_000,)


def test_groups_show_no_default_that_was_rolled_back(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE visits AS SELECT range % 5000 AS shop FROM range(200000)")
        db.execute("CREATE TABLE shops AS SELECT range AS shop FROM range(5000)")
        for letter in "ab":
            tenant = f"{letter * 8}-0000-0000-0000-000000000001"
            with db.transaction(force_rollback=True):
                db.execute(f"ALTER TABLE shops ADD COLUMN tenant UUID DEFAULT '{tenant}'")
                groups = db.execute("SELECT tenant, count(*) FROM visits JOIN shops USING (shop) GROUP BY tenant")
                assert [(str(name), rows) for name, rows in groups] == [(tenant, 200_000)]


def test_a_joined_tables_filter_follows_the_clock(cluster):
    query = "SELECT count(*), localtimestamp FROM calls JOIN (FROM offers WHERE opens < localtimestamp) USING (id)"
    with cluster.connect() as db:
        db.execute("CREATE TABLE calls AS SELECT range % 20000 AS id FROM range(400000)")
        db.execute("""CREATE TABLE offers AS
                      SELECT range AS id, localtimestamp + to_milliseconds(range * 50) AS opens FROM range(20000)""")
        db.execute("SET optimizer = off")
        for _ in range(3):
            time.sleep(0.2)
            count, now = db.execute(query).fetchone()
            assert (count,) == db.execute("SELECT 20 * count(*) FROM offers WHERE opens < %s", [now]).fetchone()


def test_a_kept_plan_sorts_lists_on_any_connection(cluster):
    def ask(first):
        with cluster.connect() as db:
            for tens in range(first, 1000, 4):
                query = (
                    f"SELECT shop, count(*) FROM orders WHERE id >= {10 * tens} AND list_sort(tags)[1] = 1 GROUP BY 1"
                )
                assert sorted(db.execute(query)) == [(0, 1000 - tens), (1, 1000 - tens)]

    with cluster.connect() as db:
        db.execute(
            "CREATE TABLE orders AS SELECT range AS id, range % 2 AS shop, [range % 5, 3] AS tags FROM range(10000)"
        )
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(ask, range(4)))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (id % 9)::float8, count(*) FROM readings GROUP BY 1",
        "SELECT count(*) FROM readings WHERE id > (SELECT id FROM readings ORDER BY hash(id) LIMIT 1)",
    ],
)
def test_ended_queries_leave_the_nursery_free(cluster, query):
    [coordinator, *_] = cluster.nodes("coordinator")
    held = []
    with cluster.connect() as db:
        db.execute("CREATE OR REPLACE TABLE readings AS SELECT range AS id FROM range(1000); SET result_reuse = off")
        for runs in (10, 400):
            for _ in range(runs):
                db.execute(query)
            held.append(metrics(coordinator)["varve_memory_nursery_bytes"])
    assert held[1] - held[0] < 100 * 4096
