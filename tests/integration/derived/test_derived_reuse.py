"""Kept partial aggregates of derived files must not outlive the rows that they counted."""

import pytest

CLUSTER_OPTIONS = {"workers": 2}
ROWS = "SELECT i, (hash(i) % 500)::INT AS item, (i % 100)::INT AS shop FROM range({}, {}) t(i)"


@pytest.mark.parametrize(
    ("declared", "condition", "masks"),
    [
        ("SORTED COPY d AS SELECT i FROM facts ORDER BY item", "item = 7", "always"),
        ("SORTED COPY d AS SELECT i FROM facts ORDER BY item", "item = 7", "never"),
        ("SUMMARY d AS SELECT shop, count(*), sum(i) FROM facts GROUP BY 1", "shop <> 7", "always"),
    ],
)
def test_deleted_rows_leave_a_repeated_sum(cluster, declared, condition, masks):
    """The small files give enough partials for the repeats to roll them up into one."""
    query = f"SELECT count(*), sum(i) FROM facts WHERE {condition}"
    with cluster.connect() as db, cluster.connect(options="-c derived_files=off -c result_reuse=off") as plain:
        options = "auto_compact = false, file_rows = 80000"
        db.execute(f"CREATE OR REPLACE TABLE facts WITH ({options}) AS {ROWS.format(0, 1_600_000)}")
        db.execute(f"CREATE {declared}; SET masks = {masks}")
        db.execute("OPTIMIZE facts")
        for step in range(16):
            db.execute(f"INSERT INTO facts {ROWS.format(-2000, 0)}")
            assert db.execute(query).fetchall() == plain.execute(query).fetchall()
            if step >= 10:
                db.execute(f"DELETE FROM facts WHERE i BETWEEN 0 AND 70000 AND shop IN ({step}, {step + 20})")
                assert db.execute(query).fetchall() == plain.execute(query).fetchall()
        assert any("Served by d" in line for (line,) in db.execute(f"EXPLAIN {query}"))
