"""PUBLISH runs out of memory on three wide rows, if one of them is in doubt."""

import pytest

CLUSTER_OPTIONS = {"coordinator_memory": "1GB"}


@pytest.mark.xfail(strict=True, reason="bug 7453")
def test_three_wide_rows_in_doubt_are_published(cluster):
    others = ", ".join(f"i AS c{n}" for n in range(1400))
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE sales AS SELECT i AS id, i * 10 AS amount, {others} FROM range(1, 4) r(i)")
        db.execute("CREATE TABLE fix CLONE sales")
        db.execute("DELETE FROM sales WHERE id = 3")
        db.execute("UPDATE fix SET amount = greatest(amount, 15) WHERE id < 3")
        db.execute("ALTER TABLE sales PUBLISH fix")
