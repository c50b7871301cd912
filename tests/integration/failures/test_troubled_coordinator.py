"""A coordinator whose disk hangs or fails, or that gets more statements at once than its memory has threads for."""

import contextlib
import os
import resource
import signal
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.hosts import KEYS
from tests.support.metrics import get
from tests.support.sessions import sqlstate
from tools.local_cluster import has_ended, wait_until
from tools.node_memory import Peaks


def test_a_statement_that_waits_for_the_disk_past_its_timeout_loses_its_connection_and_commits_nothing(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    # Opening a pipe waits for a reader, and no cancel ends that.
    pipes = [folder / "output-0" for folder in cluster.dir.glob("coordinator-0/data/scratch/load/varve-*/varve-*")]
    assert pipes
    for pipe in pipes:
        os.mkfifo(pipe)
    with cluster.connect(options="-c statement_timeout=5s") as db, ThreadPoolExecutor(1) as pool:
        stuck = pool.submit(db.execute, "INSERT INTO t VALUES (2)")
        with contextlib.ExitStack() as readers:
            try:
                assert isinstance(stuck.exception(120), psycopg.OperationalError)
                assert db.broken
            finally:
                for pipe in pipes:
                    readers.callback(os.close, os.open(pipe, os.O_RDONLY | os.O_NONBLOCK))
            running = "FROM sys.queries WHERE state = 'running' AND sql LIKE 'INSERT%'"
            wait_until(lambda: not cluster.sql(running), "the statement to end")
    cluster.sql("INSERT INTO t VALUES (3)")
    assert cluster.sql("FROM t ORDER BY n") == [(1,), (3,)]


def test_a_coordinator_whose_disk_has_failed_sends_its_clients_to_a_sound_one(hosts):
    prefix = ["unshare", "--mount", "--map-root-user"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    hosts.start_core()
    command = hosts.command("coordinator", "failing", **hosts.coordinator_flags("failing", 21))
    failing = hosts.processes["failing"] = subprocess.Popen([*prefix, *command], env=os.environ | KEYS)
    hosts.await_workers([], host=21)
    kept = hosts.connect(host=21)
    inside = ["nsenter", f"--target={failing.pid}", "--user", "--mount", "--preserve-credentials"]
    data = hosts.folder / "failing/data"

    def refusal():
        try:
            hosts.connect(host=21).close()
        except psycopg.OperationalError as error:
            return str(error)
        return ""

    subprocess.run([*inside, "mount", "--bind", "-o", "ro", data, data], check=True)
    assert "disk has failed" in wait_until(refusal, "a refusal")
    metrics = (hosts.folder / "failing/metrics-address").read_text().strip()
    assert get(metrics, "/health") == (503, "this coordinator's disk has failed\n")
    assert sqlstate(kept, "CREATE TABLE t AS SELECT 1") == "58030"
    assert kept.broken
    hosts.sql("CREATE TABLE t AS SELECT 1")

    with hosts.connect() as holding, holding.transaction():
        holding.execute("SELECT 1")
        hosts.processes["coordinator"].terminate()
        wait_until(lambda: not refusal(), "it to take readers while the other drains")
        holding.execute("SELECT 1")
    assert hosts.sql("SELECT row_count FROM sys.tables", host=21) == [(1,)]
    subprocess.run([*inside, "umount", "--lazy", data], check=True)
    wait_until(lambda: get(metrics, "/health")[0] == 200, "it to heal")
    hosts.sql("INSERT INTO t VALUES (2)", host=21)


def test_thousands_of_small_writes_at_once_stay_within_the_memory_flag(make_cluster):
    clients, flag = 3000, 512 << 20
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most_files < 2 * clients:
        pytest.skip("the system allows too few open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = make_cluster(workers=1, coordinator_memory=f"{flag >> 20}MB")
    cluster.sql("CREATE TABLE t (n INT) WITH (auto_compact = false)")
    with contextlib.ExitStack() as stack:
        dbs = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(clients)]
        with Peaks(cluster.nodes("coordinator")) as peaks:
            for number, db in enumerate(dbs):
                db.pgconn.send_query(f"INSERT INTO t VALUES ({number})".encode())
            codes = Counter(db.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) for db in dbs)
    print(codes, peaks.by_name)
    assert peaks.by_name["coordinator-0"] < 1.25 * flag
    assert codes[None] > 0
    assert codes.keys() <= {None, b"53000", b"53200", b"40003"}
    assert codes[None] <= cluster.sql("SELECT count(*) FROM t")[0][0] <= codes[None] + codes[b"40003"]


def test_hundreds_of_tiny_exports_at_once_stay_within_the_memory_flag(make_cluster):
    clients, flag = 300, 256 << 20
    cluster = make_cluster(workers=1, coordinator_memory=f"{flag >> 20}MB", copy_to="s3://lake", store_latency_ms=27)
    cluster.sql("CREATE TABLE t AS FROM range(10)")
    with contextlib.ExitStack() as stack:
        dbs = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(clients)]
        with Peaks(cluster.nodes("coordinator")) as peaks:
            for number, db in enumerate(dbs):
                db.pgconn.send_query(f"COPY (FROM t LIMIT 1) TO 's3://lake/out/{number}/'".encode())
            codes = Counter(db.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) for db in dbs)
    assert peaks.by_name["coordinator-0"] < 1.25 * flag
    assert codes[None] > 0
    assert codes.keys() <= {None, b"53000", b"53200"}


def test_a_log_that_hangs_holds_up_no_statement(hosts):
    hosts.start_core()
    hosts.kill("coordinator")
    command, (unread, stderr) = hosts.command("coordinator", "other", **hosts.coordinator_flags()), os.pipe()
    with open(unread), open(stderr), open(f"/proc/self/fd/{stderr}", "wb", buffering=0) as filler:
        hosts.processes["other"] = subprocess.Popen(command, env=os.environ | KEYS, stderr=stderr)
        hosts.await_workers([])
        os.set_blocking(filler.fileno(), False)
        while filler.write(b"\n"):
            pass
        with hosts.connect(options="-c statement_timeout=11s") as db, pytest.raises(psycopg.errors.QueryCanceled):
            db.execute("SELECT max(hash(range)) FROM range(1000000000000)")
        wait_until(lambda: "query_id" in hosts.log("other"), "the slow statement to be logged")
        assert hosts.sql("SELECT 1", connect_timeout=30) == [(1,)]


@contextlib.contextmanager
def hanging(pipes):
    """Opening these paths for writing waits, as on a disk that hangs."""
    assert pipes
    for pipe in pipes:
        os.mkfifo(pipe.with_name("pipe"))
        pipe.with_name("pipe").replace(pipe)
    try:
        yield
    finally:
        for pipe in pipes:
            with contextlib.suppress(FileNotFoundError):
                reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
                pipe.unlink()
                os.close(reader)


def test_a_coordinator_that_waits_for_its_disk_ends_on_sigterm(make_cluster):
    cluster = make_cluster(workers=1, drain_limit="1s")
    cluster.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    pipes = [folder / "output-0" for folder in cluster.dir.glob("coordinator-0/data/scratch/load/varve-*/varve-*")]
    with contextlib.closing(cluster.connect()) as db, hanging(pipes):
        db.pgconn.send_query(b"INSERT INTO t VALUES (2)")
        wait_until(lambda: cluster.sql("FROM sys.queries WHERE state = 'running' AND sql LIKE 'INSERT%'"), "its start")
        pid = cluster.send_signal("coordinator-0", signal.SIGTERM)
        wait_until(lambda: has_ended(pid), "its end")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="bug 7123")
def test_a_large_read_does_not_wait_for_a_disk_that_is_known_to_hang(make_cluster):
    cluster = make_cluster()
    db, data = cluster.connect(options="-c result_reuse=off"), cluster.dir / "coordinator-0/data"
    db.execute("CREATE TABLE big WITH (file_rows = 100000) AS SELECT n FROM range(1000000) r(n)")
    read = "SELECT n, repeat(md5(n::text), 8) FROM big ORDER BY 2"
    db.execute(read)  # This makes the folders that the next one borrows.
    pipes = [folder / str(place) for folder in data.glob("scratch/copy/varve-*") for place in range(1000)]
    assert pipes
    metrics = (cluster.dir / "coordinator-0/metrics-address").read_text().strip()
    with ThreadPoolExecutor(1) as pool, hanging([*pipes, *data.rglob("write-probe")]):
        assert wait_until(lambda: get(metrics, "/health")[0] == 503, "it to notice")
        error = pool.submit(db.execute, read).exception(10)
    assert error is None or error.sqlstate == "58030"
