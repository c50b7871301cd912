"""A distinct count in which few groups have any value, as when a summary's cells are read beside a short tail."""

from tests.support.summaries import checked


def test_groups_without_values_take_no_room_for_them(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=1, dialect="duckdb")
    with cluster.connect(options="-c result_reuse=off") as db:
        # The first group gets a bitmap of 100 kB. One for each later group would take 10 GB.
        db.execute("""CREATE TABLE t AS SELECT 'g' || greatest(n - 20000, 0) AS g,
            CASE WHEN n < 2 THEN n * 800000 END AS x FROM range(120000) r(n) ORDER BY n""")
        counts = "SELECT count(*), sum(n), max(n) FROM (SELECT count(DISTINCT x) AS n FROM t GROUP BY g)"
        assert db.execute(counts).fetchall() == [(100_000, 2, 2)]


def test_a_short_tail_beside_many_cells(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=1, dialect="duckdb")
    daily = "SELECT day, shop, count(DISTINCT basket) FROM sales GROUP BY 1, 2"
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute(f"""CREATE TABLE sales AS SELECT n AS basket, (hash(n) % 200)::int AS day,
            's' || hash(-n) % 300 AS shop FROM range(800000) r(n); CREATE SUMMARY daily AS {daily}""")
        db.execute("OPTIMIZE sales")
        db.execute("INSERT INTO sales VALUES (800000, 0, 's0')")
        assert checked(db, f"SELECT count(*), sum(hash(c)) FROM ({daily}) c") == {"daily"}
