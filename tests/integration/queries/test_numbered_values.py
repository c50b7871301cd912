"""Distinct UUIDs and texts are counted by their positions in another table's file, which changes no answer."""

import random
import shutil

import pytest

from tests.support.bucket import Bucket
from tests.support.metrics import count

CLUSTER_OPTIONS = {"workers": 2}
COUNTS = [
    "SELECT count(DISTINCT buyer_id), sum(total), count(*) FROM sales",
    "SELECT shop, count(DISTINCT buyer_id) FILTER (WHERE total > 5), count(DISTINCT buyer_id) FROM sales GROUP BY 1",
    """SELECT region, count(DISTINCT who) FROM (SELECT buyer_id AS who, shop FROM sales WHERE total + shop > 3) s
       FULL JOIN shops USING (shop) GROUP BY ROLLUP (region) HAVING count(DISTINCT who) <> 7""",
    """SELECT shops.shop, count(DISTINCT buyer_id) FROM shops
       JOIN sales ON sales.shop <= shops.shop AND sales.shop > shops.shop - 2 GROUP BY 1""",
]


def counted_by_position(cluster, db, query):
    """It also holds the answer to the one that hashing gives."""
    before = count(cluster, "counts_numbered")
    answer = db.execute(query).fetchall()
    is_numbered = count(cluster, "counts_numbered") > before
    db.execute("SET pruning = off")
    assert sorted(db.execute(query).fetchall(), key=str) == sorted(answer, key=str), query
    db.execute("RESET pruning")
    return is_numbered


def create(db, kind, key="buyer_id"):
    """A tenth of the buyers are not listed, and some sales have none."""
    db.execute(f"""
        SET result_reuse = off;
        CREATE OR REPLACE TABLE buyers AS SELECT md5(i::text)::{kind} AS {key}, i FROM range(27000) r(i);
        CREATE OR REPLACE TABLE shops AS SELECT i AS shop, i % 4 AS region FROM range(1, 9) r(i);
        CREATE OR REPLACE TABLE sales AS SELECT md5(nullif(i * 7919 % 30000, 5)::text)::{kind} AS buyer_id,
            i % 7 AS shop, i % 11 AS total FROM range(300000) r(i)""")


@pytest.mark.parametrize(("kind", "key"), [("uuid", "buyer_id"), ("text", "id")])
def test_counts_stay_exact_whatever_happens_to_the_list(cluster, kind, key):
    with cluster.connect() as db:
        create(db, kind, key)
        assert all(counted_by_position(cluster, db, query) for query in COUNTS)
        db.execute("DELETE FROM buyers WHERE i % 500 = 0")
        db.execute(f"INSERT INTO buyers SELECT {key}, i FROM buyers WHERE i < 10")
        for query in COUNTS:
            counted_by_position(cluster, db, query)
        db.execute("CREATE OR REPLACE TABLE buyers AS SELECT * FROM buyers UNION ALL SELECT * FROM buyers WHERE i = 11")
        assert not counted_by_position(cluster, db, COUNTS[0])
        db.execute("DROP TABLE buyers")
        assert not counted_by_position(cluster, db, COUNTS[0])


def test_a_list_that_the_user_may_not_read_is_not_used(cluster):
    with cluster.connect() as db:
        create(db, "uuid")
        assert counted_by_position(cluster, db, COUNTS[0])
        db.execute("CREATE USER clerk PASSWORD 'secret'; GRANT SELECT ON sales TO clerk")
    with cluster.connect(user="clerk", password="secret") as clerk:
        clerk.execute("SET result_reuse = off")
        assert not counted_by_position(cluster, clerk, COUNTS[0])


def test_a_lost_list_fails_no_query_of_another_table(make_cluster):
    cluster = make_cluster(workers=1)
    with cluster.connect() as db:
        create(db, "uuid")
        assert counted_by_position(cluster, db, COUNTS[0])
        answer = db.execute(COUNTS[0]).fetchall()
        [(key,)] = db.execute("SELECT object_key FROM sys.files WHERE table_name = 'buyers'")
        bucket = Bucket(cluster, "varve")
        bucket.delete(next(stored for stored in bucket.list("") if stored.endswith(key)))
        # The coordinator still knows that the file's values are distinct, but no worker has the file.
        worker = cluster.nodes("worker")[0]
        cluster.stop_node(worker.name)
        shutil.rmtree(worker.dir)
        cluster.start_node(worker.name)
        cluster.wait_for_workers(1)
        db.execute("SELECT sum(total) FROM sales")
        assert counted_by_position(cluster, db, COUNTS[0])
        assert db.execute(COUNTS[0]).fetchall() == answer


def test_positions_that_were_kept_for_parts_of_row_groups_serve_other_windows_and_masks(cluster):
    with cluster.connect() as db:
        create(db, "uuid")
        db.execute("""
            CREATE OR REPLACE TABLE sales AS SELECT md5(nullif(i * 7919 % 30000, 5)::text)::uuid AS buyer_id, i
            FROM range(600000) r(i) ORDER BY i""")
        rng = random.Random(1)
        for step in range(16):
            if step == 10:
                db.execute("DELETE FROM sales WHERE i % 1000 = 3")
            first = rng.randrange(250_000)
            query = f"SELECT count(DISTINCT buyer_id) FROM sales WHERE i BETWEEN {first} AND {first + 45_000}"
            assert counted_by_position(cluster, db, query)


def test_unlisted_values_are_counted_once_where_no_column_has_a_null(cluster):
    """Bug 7004. Beside mode(), DuckDB's own operator counts the positions."""
    with cluster.connect() as db:
        create(db, "uuid")
        db.execute("CREATE OR REPLACE TABLE sales AS SELECT *, 0 AS tax FROM sales WHERE buyer_id IS NOT NULL")
        mode = "mode() WITHIN GROUP (ORDER BY tax)"
        assert db.execute(f"SELECT count(DISTINCT buyer_id), {mode} FROM sales").fetchall() == [(29_999, 0)]
        for query in (
            f"SELECT shop, count(DISTINCT buyer_id), {mode} FROM sales GROUP BY 1",
            f"SELECT count(DISTINCT buyer_id) FILTER (WHERE total > 5), {mode} FROM sales GROUP BY ROLLUP (shop)",
        ):
            assert counted_by_position(cluster, db, query)
