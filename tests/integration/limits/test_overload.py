"""Admission, isolation between warehouses, an operator's cancels and autoscaling on a real cluster."""

import contextlib
import select
import shutil
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import conninfo_to_dict

from tools.local_cluster import wait_until

pytestmark = pytest.mark.usefixtures("without_reuse")
CLUSTER_OPTIONS = {"workers": 1, "coordinators": 2, "worker_threads": 2}
CANCEL_REQUEST = 80877102
ROWS = 400_000
TOTAL = [(sum(range(ROWS)),)]
SUM = "SELECT sum(n) FROM numbers"
# Minutes of work, in pieces that are quick to interrupt. One long list for each row would run out of memory first.
ENDLESS = """SELECT count(*) FROM numbers WHERE list_sum(list_transform(range(n % 7 + 1000),
                 x -> list_sum(list_transform(range(x % 7 + 100), y -> hash(x + y) % 7)))) < 0"""
ACTIVE = "FROM sys.queries WHERE state IN ('running', 'queued') AND sql = %s"


def make_numbers(cluster):
    cluster.sql(f"CREATE TABLE numbers WITH (file_rows = 100000) AS FROM range({ROWS}) AS r(n)")


@pytest.fixture(scope="module", autouse=True)
def numbers(cluster):
    make_numbers(cluster)


def outcome(db, query):
    """Its rows, or its SQLSTATE."""
    try:
        return db.execute(query).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def count_active(cluster, where="true"):
    return cluster.sql(f"SELECT count(*) {ACTIVE} AND {where}", [ENDLESS])[0][0]


@contextlib.contextmanager
def endless_queries(cluster, count, coordinators=(0,), query=ENDLESS, pause_s=0):
    """Gives their connections and the futures of their outcomes, and cancels those that are left."""
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(count) as pool:
        dbs = [stack.enter_context(cluster.connect(coordinators[i % len(coordinators)])) for i in range(count)]
        futures = []
        for db in dbs:
            futures.append(pool.submit(outcome, db, query))
            time.sleep(pause_s)
        try:
            yield dbs, futures
        finally:
            while not all(future.done() for future in futures):
                for db, future in zip(dbs, futures, strict=True):
                    if not future.done():
                        with contextlib.suppress(psycopg.Error):
                            db.cancel_safe()
                time.sleep(0.1)


class Balancer(socketserver.ThreadingTCPServer):
    """Like a load balancer, it sends a session to one coordinator and its cancel requests to another."""

    daemon_threads = True
    spoil_key = False

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), None)
        self.port = self.server_address[1]
        self.cancel_passed = threading.Event()
        self.targets = [("127.0.0.1", int(conninfo_to_dict(dsn)["port"])) for dsn in cluster.dsns]
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        first = bytearray(client.recv(4096))
        is_cancel = int.from_bytes(first[4:8]) == CANCEL_REQUEST
        first[-1] ^= is_cancel and self.spoil_key
        with socket.create_connection(self.targets[is_cancel]) as server:
            server.sendall(first)
            if is_cancel:
                self.cancel_passed.set()
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                (server if source is client else client).sendall(data)


def test_an_overloaded_warehouse_refuses_and_leaves_the_others_and_the_operator_alone(cluster):
    cluster.sql("CREATE WAREHOUSE quiet SIZE = 1")
    cluster.wait_for_workers(1, "quiet")
    with (
        endless_queries(cluster, 100) as (_, futures),
        cluster.connect(options="-c warehouse=quiet -c result_reuse=off") as quiet,
    ):
        # 16 run, 32 more once those are overdue, and 16 may always wait.
        wait_until(lambda: sum(future.done() for future in futures) >= 36, "refusals")
        assert {future.result() for future in futures if future.done()} == {"53000"}
        wait_until(lambda: count_active(cluster, "state = 'running'") == 48, "the overdue to make room")
        assert quiet.execute(SUM).fetchall() == TOTAL
        assert cluster.sql(
            "SELECT DISTINCT queued_ms FROM sys.queries WHERE warehouse = 'quiet' AND sql = %s", [SUM]
        ) == [(0,)]

        with cluster.connect() as impatient:
            impatient.execute("SET statement_timeout = '200ms'")
            assert outcome(impatient, "SELECT sum(n) AS unknown_shape FROM numbers") in ("57014", "53000")
        assert cluster.sql(SUM) == TOTAL  # It has proved light.
        with cluster.connect(options="-c statement_timeout=60s") as writer:
            writer.execute("CREATE TABLE repaired AS FROM numbers WHERE n < 10")
            assert writer.execute("UPDATE repaired SET n = 0 WHERE n > 6").rowcount == 3
        canceled = cluster.sql(f"SELECT pg_cancel_backend(pid) {ACTIVE}", [ENDLESS], coordinator=1)
        assert set(canceled) == {(True,)}
        assert [future.result() for future in futures].count("57014") == len(canceled)
        assert cluster.sql(SUM) == TOTAL

        cluster.sql("DROP WAREHOUSE quiet")
        with pytest.raises(errors.UndefinedObject, match='warehouse "quiet" does not exist'):
            quiet.execute(SUM)
        quiet.execute("SET warehouse = main")
        assert quiet.execute(SUM).fetchall() == TOTAL


def test_queries_wait_for_the_empty_cache_of_a_new_worker_and_none_is_refused(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=2)
    cluster.sql("CREATE TABLE cold WITH (file_rows = 250, auto_compact = false) AS FROM range(4000) r(n)")
    query = b"SELECT sum(n) FROM cold"
    with contextlib.ExitStack() as stack:
        options = "-c result_reuse=off"
        dbs = [stack.enter_context(contextlib.closing(cluster.connect(options=options))) for _ in range(700)]
        dbs[0].execute(query)
        store = cluster.nodes("store")[0].name
        [old] = cluster.nodes("worker")
        cluster.pause(old.name)
        shutil.rmtree(old.dir)
        cluster.kill(old.name)
        wait_until(lambda: any(node.pid not in (None, old.pid) for node in cluster.nodes("worker")), "a new worker")
        cluster.wait_for_workers(1)
        cluster.pause(store)
        for db in dbs:
            db.pgconn.send_query(query)
        time.sleep(5)  # A queue that stands is cut after 3 s.
        cluster.resume(store)
        results = [db.pgconn.get_result() for db in dbs]
    assert {result.get_value(0, 0) if result.ntuples else result.error_message for result in results} == {b"7998000"}


def test_a_light_shape_with_a_terrible_constant_leaves_threads_for_the_others(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=4, worker_memory="4GB")
    make_numbers(cluster)
    crossed = "SELECT sum(hash(n + i) % 2) >= 0 FROM numbers, range({}) AS r(i)"
    with cluster.connect(options="-c result_reuse=off -c statement_timeout=60s") as db:
        for _ in range(3):
            assert (db.execute(crossed.format(1)).fetchall(), db.execute(SUM).fetchall()) == ([(True,)], TOTAL)
        terrible = crossed.format(100_000)
        with endless_queries(cluster, 70, query=terrible, pause_s=0.05):
            wait_until(lambda: outcome(db, SUM) == TOTAL, "a place and a thread")


def test_dropping_a_warehouse_ends_its_running_and_waiting_queries(cluster):
    cluster.sql("CREATE WAREHOUSE doomed")
    with cluster.connect(options="-c warehouse=doomed -c result_reuse=off") as db, ThreadPoolExecutor() as pool:
        running = pool.submit(outcome, db, ENDLESS)
        wait_until(lambda: count_active(cluster), "the query")
        cluster.wait_for_workers(1, "doomed")
        cluster.sql("DROP WAREHOUSE doomed")
        assert running.result() == "42704"


def test_open_cursors_hold_no_place(cluster):
    with cluster.connect(autocommit=False) as db, contextlib.ExitStack() as stack:
        cursors = [stack.enter_context(db.cursor(f"c{i}")) for i in range(90)]
        firsts = [cursor.execute("SELECT n FROM numbers").fetchone()[0] for cursor in cursors]
        assert cluster.sql(SUM) == TOTAL
        assert [(firsts[0] + sum(n for (n,) in cursors[0].fetchall()),)] == TOTAL


def test_a_paused_join_goes_on_where_it_stopped(cluster):
    cluster.sql("CREATE TABLE sides AS SELECT n, n * 2 AS twice FROM range(1000) AS r(n)")
    query = "SELECT twice, repeat('x', 500) || numbers.n FROM numbers JOIN sides ON numbers.n % 1000 = sides.n"
    with cluster.connect(autocommit=False) as db, db.cursor("paused") as cursor:
        total = cursor.execute(query).fetchone()[0]
        time.sleep(3)  # The worker gives up its hash table, and must build it again.
        assert cluster.sql("SELECT files_counted < files_total FROM sys.queries WHERE sql LIKE 'DECLARE%sides%'") == [
            (True,)
        ]
        while rows := cursor.fetchmany(50_000):
            total += sum(twice for twice, _ in rows)
        assert total == sum(range(1000)) * 2 * ROWS // 1000


def test_more_unread_results_than_memory_keeps_wait_on_disk(make_cluster):
    cluster = make_cluster(workers=1, worker_threads=2, coordinator_memory="2GB")  # A quarter is for results.
    make_numbers(cluster)
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(cluster.connect()) for _ in range(45)]
        for db in readers:
            db.execute("BEGIN; DECLARE c CURSOR FOR SELECT n, repeat('x', 200) || n FROM numbers")
        sent = "SELECT sum(output_bytes) > 600e6 FROM sys.queries"
        wait_until(lambda: cluster.sql(sent)[0][0], "more output than the coordinator keeps")
        assert cluster.sql(SUM) == TOTAL
        wait_until(lambda: list(cluster.dir.glob("coordinator-0/data/scratch/copy/*/*")), "results on disk")

        def skip_all(db):
            try:
                return db.execute("MOVE ALL IN c").statusmessage
            except psycopg.Error as error:
                return error.sqlstate

        assert {skip_all(db) for db in readers} == {f"MOVE {ROWS}"}


def test_process_ids_name_one_connection_in_the_cluster(cluster):
    with cluster.connect(0) as first, cluster.connect(1) as second:
        pids = [db.execute("SELECT pg_backend_pid() AS mine").fetchone()[0] for db in (first, second)]
        assert pids == [first.info.backend_pid, second.info.backend_pid]
        assert pids[0] >> 16 != pids[1] >> 16
        assert sorted(cluster.sql("SELECT pid FROM sys.queries WHERE sql LIKE '% AS mine'")) == sorted(zip(pids))
        assert second.execute("SELECT pg_catalog.pg_cancel_backend(%s)", [pids[0]]).fetchone() == (True,)
        assert first.execute(SUM).fetchall() == TOTAL
        for pid, found in [(0, False), (-1, False), (2**40 + pids[0], False), (pids[1] + 999, False), (None, None)]:
            assert first.execute("SELECT pg_terminate_backend(%s)", [pid]).fetchone() == (found,)


def test_terminating_ends_the_statement_the_transaction_and_the_connection(cluster):
    with endless_queries(cluster, 1) as ([db], [future]):
        pid = db.info.backend_pid
        wait_until(lambda: count_active(cluster), "the query")
        assert cluster.sql("SELECT pg_terminate_backend(%s)", [pid], coordinator=1) == [(True,)]
        assert future.result() == "57P01"
    assert cluster.sql(SUM) == TOTAL
    assert cluster.sql("SELECT pg_terminate_backend(%s)", [pid], coordinator=1) == [(False,)]


def test_a_cancel_request_works_through_another_coordinator_with_the_right_key_only(cluster):
    with (
        Balancer(cluster) as balancer,
        cluster.connect(port=balancer.port, sslmode="disable", gssencmode="disable") as db,
        ThreadPoolExecutor() as pool,
    ):
        running = pool.submit(outcome, db, ENDLESS)
        wait_until(lambda: count_active(cluster), "the query")
        balancer.spoil_key = True
        db.cancel_safe()
        assert count_active(cluster) == 1
        balancer.spoil_key = False
        db.cancel_safe()
        assert running.result() == "57014"


def test_a_cancel_that_a_paused_coordinator_delays_ends_only_the_statement_of_its_time(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    make_numbers(cluster)
    with (
        Balancer(cluster) as balancer,
        cluster.connect(port=balancer.port, sslmode="disable", gssencmode="disable") as db,
        cluster.connect(1) as other,
        ThreadPoolExecutor() as pool,
    ):
        home, passer = (node.name for node in cluster.nodes("coordinator"))
        by_function = f"SELECT pg_cancel_backend({db.info.backend_pid})"

        def by_request():
            balancer.cancel_passed.clear()
            pool.submit(db.cancel_safe)
            balancer.cancel_passed.wait()

        for paused, cancel in ((passer, by_request), (home, lambda: outcome(other, by_function))):
            wait_until(lambda: outcome(other, by_function) == [(True,)], "the coordinators to know each other")
            cluster.pause(paused)
            cancel()
            time.sleep(0.3)
            later = pool.submit(outcome, db, ENDLESS)
            time.sleep(0.3)
            cluster.resume(paused)
            wait_until(lambda later=later: later.done() or count_active(cluster), "the later query")
            time.sleep(0.5)
            assert not later.done()

            cluster.pause(passer)
            by_request()
            time.sleep(0.3)
            cluster.resume(passer)
            while not wait([later], timeout=5).done:  # The pause may have cost it its place in the roster.
                db.cancel_safe()
            assert later.result() == "57014"


def test_a_dropped_connection_frees_the_workers(cluster):
    with cluster.connect() as db:
        db.pgconn.send_query(ENDLESS.encode())
        wait_until(lambda: count_active(cluster), "the query")
        db.close()
    wait_until(lambda: count_active(cluster) == 0, "the query to end")
    assert cluster.sql(SUM) == TOTAL


def test_sizes_and_ranges(cluster):
    def after(statement):
        cluster.sql(statement)
        return cluster.sql("SELECT min_size, size, max_size FROM sys.warehouses WHERE name = 'ranged'")[0]

    assert after("CREATE WAREHOUSE ranged MIN_SIZE = 2, MAX_SIZE = 4") == (2, 2, 4)
    assert after("ALTER WAREHOUSE ranged SET MIN_SIZE = 1") == (1, 2, 4)
    assert after("ALTER WAREHOUSE ranged SET SIZE = 1") == (1, 1, 1)
    for wrong in ("MIN_SIZE = 3, MAX_SIZE = 2", "SIZE = 5, MAX_SIZE = 4", "MIN_SIZE = 0"):
        with pytest.raises(errors.InvalidParameterValue):
            cluster.sql(f"ALTER WAREHOUSE ranged SET {wrong}")
    cluster.sql("DROP WAREHOUSE ranged")


def test_a_warehouse_grows_under_a_queue_and_shrinks_after_a_coordinator_has_died(make_cluster):
    # Three endless queries at once hold more than 1 GB of lists.
    cluster = make_cluster(workers=1, coordinators=3, worker_threads=1, worker_memory="3GB")
    make_numbers(cluster)
    cluster.sql("ALTER WAREHOUSE main SET MIN_SIZE = 1, MAX_SIZE = 2")
    # No coordinator alone sees a queue.
    with endless_queries(cluster, 3, coordinators=(0, 1, 2)):
        cluster.wait_for_workers(2)
    cluster.kill("coordinator-2")
    cluster.wait_for_workers(1)
    steps = cluster.sql("SELECT operation FROM sys.history WHERE user_name = 'autoscaler' ORDER BY version")
    assert steps == [("RESIZE WAREHOUSE main FROM 1 TO 2",), ("RESIZE WAREHOUSE main FROM 2 TO 1",)]
    assert cluster.sql(SUM) == TOTAL
