"""No user's view, grant or change of columns ends a node, or stops the upkeep of other objects."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.integration.derived.test_choices import pooled
from tests.support.cluster import wait_until
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1, "coordinators": 2}


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def ada(cluster, db):
    db.execute("CREATE USER ada PASSWORD 'p'; CREATE SCHEMA desk; GRANT WRITE ON SCHEMA desk TO ada")
    with cluster.connect(user="ada", password="p") as connection:
        yield connection
    db.execute("DROP SCHEMA desk CASCADE; DROP USER ada")


def declare_and_await_a_summary(db):
    db.execute("CREATE OR REPLACE TABLE other AS SELECT i % 10 AS store, i AS amount FROM range(200000) r(i)")
    db.execute("CREATE SUMMARY by_store AS SELECT store, sum(amount) FROM other GROUP BY 1")
    covered = "SELECT rows_covered FROM sys.derived WHERE name = 'by_store'"
    wait_until(lambda: db.execute(covered).fetchall() == [(200000,)], "the summary")
    db.execute("OPTIMIZE other")


def test_a_sampled_reader_may_lack_the_column_of_a_policy(cluster, db, ada):
    db.execute("CREATE TABLE large AS SELECT (i % 4)::INT AS tenant, 1 AS amount FROM range(4100000) t(i)")
    db.execute("GRANT SELECT (amount) ON large TO ada")
    db.execute("ALTER TABLE large ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON large USING (tenant = 1)")
    ada.execute("SET result_reuse = off")

    def has_studied_her_query():
        assert ada.execute("SELECT sum(amount) FROM large").fetchall() == [(1025000,)]
        return pooled(cluster)

    wait_until(has_studied_her_query, "a sample")


def test_a_hidden_primary_key_cannot_be_referenced(db, ada):
    db.execute("CREATE TABLE customers (id int PRIMARY KEY, country text)")
    db.execute("GRANT SELECT (country) ON customers TO ada")
    assert sqlstate(ada, "CREATE TEMP TABLE picks (customer int REFERENCES customers)") == "42830"


def test_optimize_runs_beside_summaries_of_new_columns(make_cluster):
    cluster = make_cluster(workers=1, coordinators=2, store_latency_ms=20)
    cluster.sql("CREATE TABLE sales AS SELECT (i % 10)::INT AS store, i::INT AS amount FROM range(20000) r(i)")
    cluster.sql("CREATE TABLE stores AS SELECT i::INT AS store, i % 3 AS region FROM range(10) r(i)")
    changes = [
        """ALTER TABLE sales ADD depot INT DEFAULT 1;
           CREATE SUMMARY s AS SELECT region, sum(amount) FROM sales JOIN stores ON stores.store = depot GROUP BY 1""",
        "DROP SUMMARY s; ALTER TABLE sales DROP depot",
    ]
    end = time.monotonic() + 15

    def repeat(coordinator, statements):
        with cluster.connect(coordinator) as own:
            while time.monotonic() < end:
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    own.execute(statements[0])
                    statements = statements[1:] + statements[:1]
                time.sleep(random.random() * 0.03)  # Or the sessions would keep in step.

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(repeat, [0, 0, 0, 1, 1, 1], [["OPTIMIZE sales"]] * 5 + [changes]))
    assert [node.state for node in cluster.nodes("coordinator")] == ["running"] * 2


def test_a_view_past_a_limit_fails_only_its_readers(db, ada):
    def union(source):
        return " UNION ALL ".join([f"SELECT x FROM desk.{source}"] * 70)

    ada.execute("CREATE TABLE desk.t AS SELECT 1 AS x; CREATE VIEW desk.leaf AS SELECT x FROM desk.t")
    ada.execute(f"CREATE VIEW desk.base AS SELECT x FROM desk.leaf; CREATE MATERIALIZED VIEW desk.m AS {union('base')}")
    ada.execute(f"CREATE OR REPLACE VIEW desk.base AS {union('leaf')}")
    assert sqlstate(ada, "SELECT * FROM desk.m") == "54001"
    declare_and_await_a_summary(db)
    db.execute("OPTIMIZE desk.t")


def test_planning_a_view_has_a_time_limit_and_its_callers_timeout(db, ada):
    ada.execute("CREATE TABLE desk.t AS SELECT 1 AS x")
    ada.execute("""CREATE MATERIALIZED VIEW desk.m AS SELECT sum(x) FROM desk.t
                   WHERE x > levenshtein(repeat('a', 1000000), repeat('b', 1000000))""")
    declare_and_await_a_summary(db)
    db.execute("SET statement_timeout = '200ms'")
    assert sqlstate(db, "OPTIMIZE desk.t") == "57014"
    db.execute("RESET statement_timeout")


@pytest.mark.parametrize("measure", ["CASE WHEN salary > 0 THEN 60 / tenant END", "salary::smallint::int"])
def test_a_measure_that_fails_on_a_row_tells_only_administrators(db, ada, measure):
    db.execute("""CREATE OR REPLACE TABLE pay AS SELECT (i % 2)::INT AS tenant,
                  CASE WHEN i = 0 THEN 987654 ELSE 5 END AS salary FROM range(1000) t(i)""")
    db.execute("ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON pay USING (tenant = 1)")
    db.execute("GRANT WRITE ON pay TO ada")
    ada.execute("CREATE VIEW desk.lines AS SELECT 1 AS tenant, 1 AS amount")
    ada.execute("CREATE MATERIALIZED VIEW desk.m AS SELECT tenant, sum(amount) FROM desk.lines GROUP BY 1")
    ada.execute(f"CREATE OR REPLACE VIEW desk.lines AS SELECT tenant, {measure} AS amount FROM public.pay")
    db.execute("OPTIMIZE pay")
    assert db.execute("FROM sys.derived WHERE table_name = 'pay'").fetchall() == []  # A policy binds the view's maker.
    db.execute("CREATE MATERIALIZED VIEW desk.unbound AS SELECT tenant, sum(amount) FROM desk.lines GROUP BY 1")
    for connection in ada, db:
        connection.execute("OPTIMIZE pay")
    errors = "SELECT count(error) FROM sys.derived WHERE table_name = 'pay'"
    assert [connection.execute(errors).fetchall() for connection in (ada, db)] == [[(0,)], [(1,)]]
    db.execute("DROP VIEW desk.lines CASCADE; DROP TABLE pay")


def test_each_coordinator_tells_why_a_build_has_failed(cluster, db):
    db.execute("CREATE TABLE wide AS SELECT i AS line, (i % 3)::INT AS g FROM range(100000) t(i)")
    db.execute("CREATE SUMMARY huge AS SELECT g, sum(line * 500000000000000) FROM wide GROUP BY 1")
    query = "SELECT 1 FROM sys.derived WHERE name = 'huge' AND error ILIKE '%overflow%'"
    wait_until(lambda: all(cluster.sql(query, coordinator=each) for each in (0, 1)), "the error")
    db.execute("DELETE FROM wide WHERE line > 10")
    db.execute("OPTIMIZE wide")
    wait_until(lambda: not any(cluster.sql(query, coordinator=each) for each in (0, 1)), "the error to go")
    db.execute("DROP TABLE wide")


def test_an_error_ends_also_where_another_coordinator_has_built_the_summary(cluster, db):
    db.execute("CREATE TABLE mended AS SELECT i AS line, (i % 3)::INT AS g FROM range(100000) t(i)")
    db.execute("CREATE SUMMARY parts AS SELECT g, sum(line * 400000000000000) FROM mended GROUP BY 1")
    query = "SELECT rows_covered, error IS NULL FROM sys.derived WHERE name = 'parts'"
    for each in (0, 1):
        cluster.sql("OPTIMIZE mended", coordinator=each)
        assert cluster.sql(query, coordinator=each) == [(0, False)]
    db.execute("DELETE FROM mended WHERE line >= 100")
    wait_until(lambda: all(cluster.sql(query, coordinator=each) == [(100, True)] for each in (0, 1)), "it to end")
    db.execute("DROP TABLE mended")


def test_a_silent_coordinator_is_not_awaited_for_each_summary(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    with cluster.connect() as db:
        db.execute("CREATE TABLE t WITH (auto_compact = false) AS SELECT i % 3 AS g, i FROM range(100000) r(i)")
        for number in range(12):
            db.execute(f"CREATE SUMMARY s{number} AS SELECT g, sum(i + {number + 1}) FROM t GROUP BY 1")
        db.execute("OPTIMIZE t")
        db.execute("INSERT INTO t VALUES (1, 1)")
        cluster.pause("coordinator-1")
        db.execute("SET statement_timeout = '8s'")
        assert db.execute("SELECT count(*), count(error) FROM sys.derived").fetchall() == [(12, 0)]
        cluster.resume("coordinator-1")


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE SUMMARY by_kind AS SELECT kind, count(*) FROM lasting JOIN passing USING (product) GROUP BY 1",
        "CREATE SORTED COPY by_kind AS SELECT id FROM lasting JOIN passing USING (product) ORDER BY id",
        "ALTER TABLE lasting ADD FOREIGN KEY (product) REFERENCES passing (product)",
    ],
)
def test_nothing_of_a_lasting_table_rests_on_a_temporary_one(db, statement):
    db.execute("CREATE OR REPLACE TABLE lasting AS SELECT i AS id, i % 20 AS product FROM range(3000) r(i)")
    db.execute("CREATE TEMP TABLE passing AS SELECT i AS product, i % 3 AS kind FROM range(20) r(i)")
    assert sqlstate(db, statement) == "42P16"
