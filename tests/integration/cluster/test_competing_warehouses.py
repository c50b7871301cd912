"""Warehouses that compete for a host's slots, users who compete for a warehouse, and one that is dropped."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import wait_until
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1, "worker_threads": 1}
ROWS = 400_000
NUMBERS = f"CREATE TABLE numbers AS FROM range({ROWS}) AS r(n)"
ODD = "SELECT sum(n % 2) FROM numbers"
MOST_LONG = 16 + 64  # That run, and that wait.
LATE_PLACES = 12  # Of the 16, those that open one by one while no query ends.


def test_a_warehouse_resumes_though_another_took_every_slot(hosts):
    hosts.start("host", "host", worker_slots=2, listen=hosts.host(40), cache_size="1GB", worker_memory="1GB")
    hosts.start_core(workers=1)
    hosts.await_workers(["worker-main-0"])
    hosts.sql(f"{NUMBERS}; ALTER WAREHOUSE main SET SUSPEND_AFTER = '1s'")
    hosts.await_workers([])
    hosts.sql("CREATE WAREHOUSE etl SIZE = 2")
    hosts.await_workers(["worker-etl-0", "worker-etl-1"])
    assert hosts.sql(ODD, options="-c statement_timeout=50s") == [(ROWS // 2,)]
    hosts.await_workers(["worker-etl-0", "worker-etl-1"])


def test_an_open_transaction_hears_that_its_warehouse_was_dropped(cluster):
    cluster.sql(f"{NUMBERS}; CREATE WAREHOUSE doomed")
    cluster.wait_for_workers(1, "doomed")
    with cluster.connect(options="-c warehouse=doomed") as db:
        db.execute("BEGIN; SELECT count(*) FROM sys.tables")
        cluster.sql("DROP WAREHOUSE doomed")
        cluster.wait_for_workers(0, "doomed")
        db.execute("SET statement_timeout = '30s'")
        assert sqlstate(db, ODD) == "42704"


def test_a_drop_ends_queries_that_wait_for_an_equal_one(cluster):
    query = "SELECT sum(hash(n + i) % 2) FROM awaited, range(100000) AS r(i)"
    sent = "SELECT count(*) FROM sys.queries WHERE warehouse = 'shared' AND state IN ('running', 'queued')"
    cluster.sql(f"CREATE TABLE awaited AS FROM range({ROWS}) AS r(n); CREATE WAREHOUSE shared")
    cluster.wait_for_workers(1, "shared")

    def run():
        with cluster.connect(options="-c warehouse=shared -c statement_timeout=30s") as db:
            return sqlstate(db, query)

    with ThreadPoolExecutor(5) as pool:
        outcomes = [pool.submit(run) for _ in range(5)]
        wait_until(lambda: cluster.sql(sent) == [(5,)], "the queries to wait")
        cluster.sql("DROP WAREHOUSE shared")
        assert [outcome.result() for outcome in outcomes] == ["42704"] * 5


def test_one_users_long_queries_do_not_get_anothers_refused(cluster):
    def verdicts(user):
        planned = "SELECT state FROM sys.queries WHERE user_name = %s AND (state <> 'running' OR queued_ms > 0)"
        return [state for (state,) in cluster.sql(planned, [user])]

    cluster.sql("CREATE TABLE large WITH (auto_compact = false) AS SELECT range % 2 AS n FROM range(70000000)")
    for user in ("flooder", "ann"):
        cluster.sql(f"CREATE USER {user} PASSWORD 'a password'; GRANT SELECT ON large TO {user}")
    with contextlib.ExitStack() as stack:

        def send(user, count):
            for _ in range(count):
                db = cluster.connect(user=user, password="a password", options="-c result_reuse=off")
                stack.callback(db.close)
                db.pgconn.send_query(b"SELECT sum(hash(n + i) % 2) FROM large, range(10000) AS r(i)")

        send("flooder", MOST_LONG + 1)
        wait_until(lambda: "failed" in verdicts("flooder"), "the queue to fill")
        send("ann", LATE_PLACES + 1)
        wait_until(lambda: len(verdicts("ann")) == LATE_PLACES + 1, "the verdicts")
        assert "failed" not in verdicts("ann")
