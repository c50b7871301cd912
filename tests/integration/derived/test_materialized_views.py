"""A materialized view is a view whose summaries are kept, so it is always current."""

from tests.support.sessions import sqlstate


def test_it_is_made_listed_and_swapped_as_dbt_does(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE t (k int, v int)")
        db.execute("CREATE MATERIALIZED VIEW IF NOT EXISTS m__tmp AS SELECT k, sum(v) FROM t GROUP BY k WITH DATA")
        db.execute("ALTER MATERIALIZED VIEW m__tmp RENAME TO m; COMMENT ON MATERIALIZED VIEW m IS 'sums'")
        assert db.execute("SELECT matviewname, ispopulated FROM pg_matviews").fetchall() == [("m", True)]
        assert db.execute("SELECT viewname FROM pg_views WHERE schemaname = 'public'").fetchall() == []
        db.execute("INSERT INTO t VALUES (1, 2), (1, 3)")
        assert db.execute("SELECT * FROM m").fetchall() == [(1, 5)]
        assert db.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY m").statusmessage == "REFRESH MATERIALIZED VIEW"
        assert sqlstate(db, "REFRESH MATERIALIZED VIEW m WITH NO DATA") == "0A000"
        assert sqlstate(db, "CREATE MATERIALIZED VIEW n AS SELECT 1 WITH NO DATA") == "0A000"
        assert sqlstate(db, "CREATE MATERIALIZED VIEW n AS WITH DATA") == "42601"
        db.execute("DROP MATERIALIZED VIEW IF EXISTS m CASCADE")
        assert sqlstate(db, "REFRESH MATERIALIZED VIEW m") == "42P01"
