"""A materialized view is a view whose summaries are kept, so it is always current."""

import pytest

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


def test_its_creation_says_that_it_keeps_no_rows(cluster):
    notices = []
    with cluster.connect() as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("CREATE TABLE sales AS SELECT 1 AS id; CREATE VIEW plain AS FROM sales")
        assert notices == []
        db.execute("CREATE MATERIALIZED VIEW kept AS FROM sales")
    assert len(notices) == 1
    assert "always current" in notices[0]


@pytest.fixture
def days(cluster):
    with cluster.connect() as db:
        db.execute("CREATE OR REPLACE TABLE days AS SELECT DATE '2026-03-01' AS day, now() AS seen, 1.5 AS n")
        db.execute("CREATE OR REPLACE VIEW stamped AS SELECT now() AS stamp")
        yield db


@pytest.mark.parametrize(
    "query",
    [
        "SELECT *, now() FROM days",
        "SELECT *, current_timestamp FROM days",
        "SELECT *, localtimestamp FROM days",
        "SELECT *, clock_timestamp() FROM days",
        "SELECT *, statement_timestamp() FROM days",
        "SELECT * FROM days WHERE day > current_date - 30",
        "SELECT age(day) FROM days",
        "SELECT age(seen) FROM days",
        "SELECT * FROM days ORDER BY random() LIMIT 5",
        "SELECT gen_random_uuid(), * FROM days",
        "SELECT * FROM days TABLESAMPLE BERNOULLI (10)",
        "SELECT *, current_user FROM days",
        "SELECT *, current_setting('app.tenant', true) FROM days",
        "SELECT * FROM stamped",
        "SELECT * FROM sys.queries",
    ],
)
def test_rows_that_do_not_follow_from_tables_are_refused(days, query):
    assert sqlstate(days, f"CREATE MATERIALIZED VIEW refused AS {query}") == "0A000"
    days.execute(f"CREATE VIEW accepted AS {query}; DROP VIEW accepted")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT age(day, DATE '2020-01-01') FROM days",
        "SELECT date_trunc('month', seen), to_char(seen, 'YYYY'), avg(n), sum(n) / count(*) FROM days GROUP BY 1, 2",
        "SELECT (SELECT max(day) FROM days), n::text FROM days, generate_series(1, 3)",
    ],
)
def test_other_functions_of_times_and_numbers_are_accepted(days, query):
    days.execute(f"CREATE OR REPLACE MATERIALIZED VIEW own AS {query}")
    assert days.execute("FROM own").fetchall() == days.execute(query).fetchall()
