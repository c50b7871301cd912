"""What an operator relies on: metrics, health, logs, draining, rolling restarts and changing keys."""

import json
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from tests.support.cluster import has_ended, wait_until
from tests.support.metrics import get, metrics

CLUSTER_OPTIONS = {"coordinators": 2}


def test_every_node_reports_its_health_and_metrics(cluster):
    cluster.sql("CREATE TABLE t AS SELECT range AS x FROM range(1000)")
    assert cluster.sql("SELECT sum(x) FROM t") == [(499_500,)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.sql("FROM missing")
    for node in cluster.nodes():
        assert get(node.metrics, "/health") == (200, "ok\n")
        assert metrics(node)["varve_resident_bytes"] > 1e6
        assert get(node.metrics, "/other")[0] == 404

    coordinator = cluster.node("coordinator-0")
    wait_until(lambda: metrics(coordinator)['varve_statements_total{outcome="failed"}'] == 1, "the failure")
    found = metrics(coordinator)
    finished = found['varve_statements_total{outcome="finished"}']
    assert finished == found["varve_statement_seconds_count"] == found['varve_statement_seconds_bucket{le="+Inf"}'] > 1
    assert found["varve_scan_files_counted_total"] >= 1
    assert max(metrics(node)["varve_version"] for node in cluster.nodes("meta")) >= 1

    targets = json.loads(get(cluster.status()["supervisor"]["metrics"], "/targets")[1])
    listed = {target["labels"]["node"]: target["targets"] for target in targets}
    assert all(listed[node.name] == [node.metrics] for node in cluster.nodes())


def test_without_a_majority_a_coordinator_is_unhealthy_and_its_log_names_the_query(cluster):
    coordinator = cluster.node("coordinator-1")
    with cluster.connect(1) as connection:
        for name in ("meta-0", "meta-1"):
            cluster.pause(name)
        try:
            assert get(coordinator.metrics, "/health") == (503, "no majority of the metadata replicas answers\n")
            with pytest.raises(psycopg.errors.CannotConnectNow):
                connection.execute("SELECT 'unlucky'")
        finally:
            for name in ("meta-0", "meta-1"):
                cluster.resume(name)
    [(query_id,)] = cluster.sql("SELECT query_id FROM sys.queries WHERE sqlstate = '57P03'")
    entries = [json.loads(line) for line in (coordinator.dir / "node.log").read_text().splitlines()]
    assert "warning" in [entry["level"] for entry in entries if entry.get("query_id") == query_id]


def test_a_coordinator_that_is_cut_off_sends_its_clients_to_the_next_host(cluster, make_cluster):
    other = conninfo_to_dict(make_cluster(workers=1).dsn)
    ours = conninfo_to_dict(cluster.dsn)
    both = make_conninfo(**other | {key: f"{ours[key]},{other[key]}" for key in ("host", "port")})
    with cluster.connect() as connection:
        for name in ("meta-0", "meta-1"):
            cluster.pause(name)
        try:
            with pytest.raises(psycopg.errors.CannotConnectNow):
                connection.execute("SELECT 1")
            assert connection.broken
            # Unlike psycopg, libpq itself tries the next host only after 57P03.
            moved = psycopg.pq.PGconn.connect(both.encode())
            assert (moved.status, moved.port.decode()) == (psycopg.pq.ConnStatus.OK, other["port"])
            moved.finish()
        finally:
            for name in ("meta-0", "meta-1"):
                cluster.resume(name)
    assert cluster.sql("SELECT 1") == [(1,)]


def test_a_coordinator_drains_on_sigterm(cluster):
    cluster.sql("CREATE TABLE drained (x INTEGER)")
    coordinator = cluster.node("coordinator-1")
    with cluster.connect(1) as idle, cluster.connect(1) as busy:
        busy.execute("BEGIN; INSERT INTO drained VALUES (1)")
        cluster.send_signal("coordinator-1", signal.SIGTERM)
        wait_until(lambda: metrics(coordinator)["varve_connections"] == 1, "the idle connection to be closed")
        assert get(coordinator.metrics, "/health") == (503, "draining\n")
        with pytest.raises(psycopg.errors.AdminShutdown):
            idle.execute("SELECT 1")
        with pytest.raises(psycopg.OperationalError, match="refused"):
            cluster.connect(1)
        busy.execute("INSERT INTO drained VALUES (2); COMMIT")
        wait_until(lambda: has_ended(coordinator.pid), "the coordinator to end")
    assert cluster.sql("SELECT sum(x) FROM drained") == [(3,)]
    cluster.start_node("coordinator-1")


@pytest.mark.parametrize(("limit", "commits"), [("1s", False), ("5m", True)])
def test_a_drain_waits_as_long_as_it_is_told(make_cluster, limit, commits):
    cluster = make_cluster(drain_limit=limit)
    with cluster.connect() as busy, ThreadPoolExecutor() as pool:
        busy.execute("BEGIN; CREATE TABLE late AS SELECT 1 AS x")
        stopping = pool.submit(cluster.stop_node, "coordinator-0")
        if commits:
            with pytest.raises(TimeoutError):
                stopping.result(32)  # Past the default, and the grace after it.
            busy.execute("COMMIT")
        stopping.result(20)
        busy.close()
    cluster.start_node("coordinator-0")
    assert cluster.sql("SELECT count(*) FROM sys.tables WHERE table_name = 'late'") == [(commits,)]


def test_a_rolling_restart_under_load_fails_no_read(cluster):
    cluster.sql("CREATE TABLE rolled WITH (file_rows = 500) AS SELECT range - 5000 AS x FROM range(10001)")
    nodes = [psycopg.conninfo.conninfo_to_dict(dsn) for dsn in cluster.status()["dsns"]]
    everywhere = nodes[0] | {key: ",".join(node[key] for node in nodes) for key in ("host", "port")}
    done = threading.Event()

    def repeat(statement, check):
        """As a pool does: only a lost connection is tried again."""
        count = 0
        while not done.is_set():
            connection = None
            try:
                connection = psycopg.connect(**everywhere, autocommit=True, options="-c result_reuse=off")
                while not done.is_set():
                    check(connection.execute(statement))
                    count += 1
            except psycopg.OperationalError as error:
                # psycopg can see a reset before libpq does, and then does not call the connection broken.
                is_lost = connection and (connection.broken or str(error) == "connection socket closed")
                if not (is_lost if connection else "is stopping" in str(error) or "closed" in str(error)):
                    raise
        return count

    def is_balanced(cursor):
        assert cursor.fetchall() == [(0, 1)]

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(repeat, "SELECT sum(x), count(*) % 2 FROM rolled", is_balanced) for _ in range(2)]
        clients.append(pool.submit(repeat, "INSERT INTO rolled VALUES (7), (-7)", lambda _: None))
        try:
            for node in cluster.nodes():
                cluster.stop_node(node.name)
                cluster.start_node(node.name)
                started = cluster.node(node.name)
                wait_until(lambda started=started: get(started.metrics, "/health")[0] == 200, node.name)
        finally:
            done.set()
        assert all(client.result() > 0 for client in clients)


def test_nodes_follow_the_stores_keys_as_they_are_replaced(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    keys = cluster.dir / "secrets" / "store-keys"
    renewed = keys.with_name("renewed")
    renewed.touch(0o600)
    renewed.write_text("AWS_ACCESS_KEY_ID=renewed\nAWS_SECRET_ACCESS_KEY=renewed\nAWS_SESSION_TOKEN=for-an-hour\n")
    before = {node.name: node.pid for node in cluster.nodes() if node.role != "store"}
    cluster.stop_node("store")
    os.replace(renewed, keys)
    cluster.start_node("store")

    def inserts():
        with cluster.connect() as connection:
            connection.execute("SET request_id = 'once'")
            try:
                return connection.execute("INSERT INTO t VALUES (2)")
            except psycopg.errors.IoError:
                return None

    wait_until(inserts, "the new keys to be used")
    assert cluster.sql("SELECT sum(x) FROM t") == [(3,)]
    assert before.items() <= {node.name: node.pid for node in cluster.nodes()}.items()


def test_the_history_of_queries_outlasts_restarts_and_a_torn_record(make_cluster):
    cluster = make_cluster()
    for number in range(2):
        cluster.sql(f"SELECT {number} AS remembered")
        cluster.stop_node("coordinator-0")
        [file] = cluster.node("coordinator-0").dir.glob("**/queries")
        file.write_bytes(file.read_bytes() + b"\x7f\x0a")
        cluster.start_node("coordinator-0")
    ask = "SELECT user_name, sql FROM sys.queries WHERE suffix(sql, 'remembered') ORDER BY started_at"
    assert cluster.sql(ask) == [("varve", f"SELECT {number} AS remembered") for number in range(2)]


def test_a_damaged_record_of_a_query_is_left_out(make_cluster):
    cluster = make_cluster()
    cluster.sql("SELECT 1 AS original")
    cluster.stop_node("coordinator-0")
    [file] = cluster.node("coordinator-0").dir.glob("**/queries")
    file.write_bytes(file.read_bytes().replace(b"original", b"orig\xffnal"))
    cluster.start_node("coordinator-0")
    assert cluster.sql("SELECT sql FROM sys.queries WHERE suffix(sql, 'nal')") == []
