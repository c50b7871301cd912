"""CREATE OR REPLACE TABLE keeps the options that the table has at its commit."""

import pytest

from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("how", ["AS SELECT 2 AS n", "CLONE s"])
def test_a_replacement_takes_back_no_option_that_was_set_meanwhile(cluster, how):
    cluster.sql("DROP TABLE IF EXISTS t; CREATE TABLE t (n INT) WITH (retention = '1h')")
    with cluster.connect() as db:
        db.execute("CREATE TEMP TABLE s AS SELECT 2 AS n")
        db.execute(f"BEGIN; CREATE OR REPLACE TABLE t {how}")
        cluster.sql("ALTER TABLE t SET (retention = '365d')")
        assert sqlstate(db, "COMMIT") == "40001"

        db.execute(f"BEGIN; CREATE OR REPLACE TABLE t {how}")
        cluster.sql("INSERT INTO t VALUES (1); COMMENT ON TABLE t IS 'no conflict'")
        db.execute("COMMIT")
        assert answer(db, "SELECT retention, row_count FROM sys.tables WHERE table_name = 't'") == [("365d", 1)]
