"""Settings, cancels, cursors and the system tables on a real cluster."""

import subprocess
import threading
import time

import psutil
import psycopg
import pytest

from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 3, "coordinators": 2}
ROWS = 2_000_000
# Hours of work, in little memory.
ENDLESS = """SELECT count(*) FROM numbers, range(1000) r(i)
    WHERE list_sum(list_transform(range((n + i) % 7 + 2000), x -> hash(x) % 7)) < 0"""


@pytest.fixture(scope="module", autouse=True)
def numbers(cluster):
    cluster.sql(f"CREATE TABLE numbers WITH (cluster_by = 'n', file_rows = 100000) AS FROM range({ROWS}) AS r(n)")


def pins(cluster):
    """Apart from that of the query that asks."""
    return cluster.sql("SELECT count(*) - 1 FROM sys.pins", coordinator=1)[0][0]


def cores_used_by_workers(cluster):
    workers = [psutil.Process(node.pid) for node in cluster.nodes("worker") if node.pid]
    for worker in workers:
        worker.cpu_percent()
    time.sleep(0.5)
    return sum(worker.cpu_percent() for worker in workers) / 100


def test_psql_queries_and_copies(cluster, tmp_path):
    (tmp_path / "in.csv").write_text("b,a\nx,1\n,2\n")
    commands = ["CREATE TABLE p (a INT, b TEXT)", f"\\copy p FROM '{tmp_path}/in.csv' CSV HEADER", "FROM p ORDER BY a"]
    psql = ["psql", "-XAtq", "-vON_ERROR_STOP=1", cluster.dsn, *(f"--command={command}" for command in commands)]
    assert subprocess.run(psql, check=True, capture_output=True, text=True).stdout == "1|x\n2|\n"


def test_a_wrong_password_or_user_is_refused(cluster):
    for wrong in ({"password": "guess"}, {"user": "nobody"}):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster.connect(**wrong)


def test_settings_are_scoped_as_in_postgresql(cluster):
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as db:

        def zone():
            assert db.execute("SHOW TimeZone").fetchone() == (db.info.parameter_status("TimeZone"),)
            return db.info.parameter_status("TimeZone")

        hour = "SELECT hour(to_timestamp(n)) FROM numbers WHERE n = 0"
        assert db.execute(hour).fetchone() == (9,)
        db.execute("BEGIN; SET TimeZone = 'Europe/Paris'; SET LOCAL TimeZone = 'UTC'")
        assert (zone(), db.execute(hour).fetchone()) == ("UTC", (0,))
        db.execute("COMMIT")
        assert zone() == "Europe/Paris"
        db.execute("RESET ALL")
        assert zone() == "Asia/Tokyo"


def test_other_coordinators_see_a_query_with_its_pruning(cluster):
    query = "SELECT sum(n) FROM numbers WHERE n BETWEEN 150000 AND 349999"
    assert cluster.sql(query) == [(sum(range(150000, 350000)),)]
    columns = "state, coordinator, files_total, files_pruned, files_counted, bytes_from_cache + bytes_from_store > 0"
    logged = cluster.sql(f"SELECT {columns} FROM sys.queries WHERE sql = %s", [query], coordinator=1)
    assert logged == [("finished", "coordinator-0", 20, 17, 3, True)]


def test_growing_moves_files_only_to_new_workers(cluster):
    owners = "SELECT file_id, owner FROM sys.files WHERE table_name = 'numbers'"
    before = dict(cluster.sql(owners))
    cluster.resize(5)
    moved_to = {owner for file, owner in cluster.sql(owners) if owner != before[file]}
    assert moved_to <= {"worker-main-3", "worker-main-4"}
    assert cluster.sql("SELECT count(*), sum(n) FROM numbers") == [(ROWS, sum(range(ROWS)))]
    cluster.resize(3)
    assert dict(cluster.sql(owners)) == before


@pytest.mark.parametrize("how", ["cancel", "timeout"])
def test_an_ended_query_frees_its_workers_and_its_pin(cluster, how):
    with cluster.connect() as db:
        if how == "timeout":
            db.execute("SET statement_timeout = '300ms'")
        else:
            running = "FROM sys.queries WHERE state = 'running' AND sql = %s"
            threading.Thread(
                target=lambda: (wait_until(lambda: cluster.sql(running, [ENDLESS]), "the query"), db.cancel_safe())
            ).start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            db.execute(ENDLESS)
        wait_until(lambda: cores_used_by_workers(cluster) < 0.2, "idle workers")
        db.execute("RESET statement_timeout")
        assert db.execute("SELECT max(n + 1) FROM numbers").fetchone() == (ROWS,)
    assert pins(cluster) == 0


def test_a_cursor_keeps_its_version_and_holds_back_nobody(cluster):
    cluster.sql("CREATE TABLE wide WITH (file_rows = 100000) AS SELECT n, repeat('x', 200) || n AS s FROM numbers")
    with cluster.connect(autocommit=False) as db, db.cursor("slow") as cursor:
        cursor.execute("SELECT n, s FROM wide")
        total = cursor.fetchone()[0]
        assert pins(cluster) >= 1
        cluster.sql("TRUNCATE wide")
        assert cluster.sql("SELECT max(n + 1) FROM numbers") == [(ROWS,)]
        while rows := cursor.fetchmany(100_000):
            total += sum(n for n, _ in rows)
        assert total == sum(range(ROWS))
    assert pins(cluster) == 0
