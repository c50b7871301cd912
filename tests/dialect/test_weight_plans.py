"""Ordinary weights should not pay for the estimates of small ones. The plan stands in for a timing."""

import pytest


@pytest.mark.xfail(strict=True, reason="bug 7438")
def test_weights_that_cannot_be_small_have_no_estimates(cluster):
    with cluster.connect() as db:
        db.execute("SET dialect = postgres")
        db.execute("CREATE TABLE events AS SELECT i::int age, 1.25 price FROM generate_series(0, 364) g (i)")
        plan = db.execute("EXPLAIN SELECT sum(price * power(0.5, age / 30.0)) FROM events").fetchall()
    assert "estimated_" not in str(plan)
