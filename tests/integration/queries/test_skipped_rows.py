"""Files and row groups are skipped only by what their rows really give."""

import pytest

pytestmark = pytest.mark.usefixtures("without_reuse")

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("change", ["UPDATE sales SET id = -7 WHERE id = 7", "DELETE FROM sales WHERE id = 7"])
@pytest.mark.parametrize("options", ["", "WITH (cluster_by = 'id')"])
def test_a_load_that_its_transaction_corrected_is_found_by_its_version(cluster, change, options):
    with cluster.connect() as db:
        db.execute(f"CREATE OR REPLACE TABLE sales (id int, amount int) {options}")
        db.execute("INSERT INTO sales VALUES (-1, 0)")
        db.execute(f"BEGIN; INSERT INTO sales SELECT range, 1 FROM range(300000); {change}; COMMIT")
        [(loaded, total, _)] = db.execute("SELECT max(_loaded_version), sum(amount), sum(id) FROM sales")
        for test in f"= {loaded}", f">= {loaded}", f"IN ({loaded}, 0)", "IS NOT NULL":
            assert db.execute(f"SELECT sum(amount) FROM sales WHERE _loaded_version {test}").fetchall() == [(total,)]
        by_version = "SELECT sum(amount) FROM sales GROUP BY _loaded_version ORDER BY _loaded_version"
        assert db.execute(by_version).fetchall() == [(0,), (total,)]


@pytest.mark.parametrize(
    ("type", "outliers", "gross"),
    [
        ("int", [999999999, 888888888, 777777777], "cents * 119 / 100"),
        ("smallint", [32767, 30000, 22222, 11111, 9999], "cents * 32::smallint / 2::smallint"),
        ("bigint", [999999999999999999, 888888888888888888, 777777777777777777], "cents * 119 / 100"),
        ("int", [2**31 - 1], "cents + 2000000000 - 1999999900"),
        ("numeric(18, 2)", [9 * 10**15, 7 * 10**15], "cents * 1.190"),
    ],
)
def test_an_expression_is_not_searched_where_it_wraps_around(cluster, type, outliers, gross):
    with cluster.connect() as db:
        for outlier in outliers:
            db.execute(f"CREATE OR REPLACE TABLE prices (id int, cents {type}) WITH (auto_compact = false)")
            for load in range(4):
                db.execute(f"INSERT INTO prices SELECT {load * 1000} + i, i FROM range(1000) t(i)")
            db.execute(f"INSERT INTO prices VALUES (9999, {outlier})")
            [(dear,)] = db.execute(f"SELECT 4 * count(*) FROM range(1000) t(cents) WHERE {gross} >= 500")
            source = f"FROM prices WHERE 1000 > cents AND {gross}"
            assert len(db.execute(f"SELECT id {source} >= 500").fetchall()) == dear
            assert db.execute(f"SELECT count(*) {source} < 500").fetchall() == [(4000 - dear,)]
            db.execute("CREATE OR REPLACE TABLE offers AS SELECT i::INT AS id FROM range(4000) t(i)")
            assert db.execute(f"DELETE FROM offers WHERE id NOT IN (SELECT id {source} >= 500)").rowcount == 4000 - dear
