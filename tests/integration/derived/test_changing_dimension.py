"""A summary whose dimension changes faster than upkeep builds."""

QUERY = "SELECT region, sum(amount) FROM sales JOIN shops USING (shop) GROUP BY 1"


def test_a_summary_serves_while_its_dimension_keeps_changing(cluster):
    with cluster.connect(options="-c result_reuse=off") as db:
        db.execute("CREATE TABLE shops AS SELECT i AS shop, i % 50 AS region FROM range(300000) r(i)")
        db.execute("CREATE TABLE sales AS SELECT i % 300000 AS shop, 1 AS amount FROM range(600000) r(i)")
        db.execute(f"CREATE SUMMARY by_region AS {QUERY}")
        db.execute("OPTIMIZE sales")
        for block in range(20):
            db.execute(f"UPDATE shops SET region = region + 1 WHERE shop BETWEEN {block * 100} AND {block * 100 + 99}")
            assert "Served by by_region" in str(db.execute(f"EXPLAIN {QUERY}").fetchall())
