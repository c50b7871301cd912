"""Clients that share one connection through pgbouncer, set up as docs/clients.md says."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from tests.clients.service import DEPS, ENDLESS, HOST, HOSTILE
from tests.support.cluster import wait_until

SETTINGS = """
[databases]
varve = host={host} port={service.port}
[pgbouncer]
listen_addr = {host}
listen_port = {port}
unix_socket_dir =
auth_type = scram-sha-256
auth_file = {folder}/users.txt
server_tls_sslmode = verify-ca
server_tls_ca_file = {folder}/server.crt
default_pool_size = 1
pool_mode = {mode}
server_reset_query_always = {resets}
"""


@pytest.fixture(params=["session", "transaction"])
def mode(request):
    return request.param


@pytest.fixture
def resets():
    return 1


@pytest.fixture
def folder(service):
    """Unlike pytest's folders, it can be read by the user that pgbouncer becomes."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o711)
        shutil.copy(service.certificate, name)
        yield Path(name)


@pytest.fixture
def port():
    """A socket that is bound but does not listen keeps the port from others, and lets pgbouncer take it."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((HOST, 0))
        yield holder.getsockname()[1]


@pytest.fixture
def connect(service, mode, resets, folder, port):
    (folder / "users.txt").write_text(f'"{service.user}" "{service.password}"\n')
    settings = folder / "pgbouncer.ini"
    settings.write_text(SETTINGS.format(host=HOST, port=port, service=service, folder=folder, mode=mode, resets=resets))

    def connect(**options):
        uri = f"postgresql://{service.user}:{service.password}@{HOST}:{port}/varve"
        return psycopg.connect(uri, autocommit=True, prepare_threshold=None, **options)

    def serves():
        with contextlib.suppress(psycopg.OperationalError), connect() as db:
            return db.execute("SELECT 1").fetchone()

    not_root = ["--user=nobody"] if os.geteuid() == 0 else []
    command = [DEPS / "pgbouncer/usr/sbin/pgbouncer", *not_root, settings]
    # The host may lack libevent and c-ares.
    with subprocess.Popen(command, env={"LD_LIBRARY_PATH": DEPS / "env/lib"}) as process:
        try:
            wait_until(serves, "pgbouncer")
            yield connect
        finally:
            process.kill()


def test_clients_take_turns(connect):
    with connect() as db:
        db.execute("CREATE OR REPLACE TABLE scratch.pooled (n INTEGER, note TEXT)")

    def write(number):
        with connect() as db, db.transaction():
            db.execute("INSERT INTO scratch.pooled VALUES (%s, %s)", [number, HOSTILE])
            with db.cursor().copy("COPY scratch.pooled FROM STDIN") as copy:
                copy.write_row((number, HOSTILE))
            return db.execute("SELECT pg_backend_pid()").fetchone()

    with ThreadPoolExecutor(4) as pool:
        assert len(set(pool.map(write, range(8)))) == 1
    with connect() as db:
        assert db.execute("SELECT note, sum(n) FROM scratch.pooled GROUP BY ALL").fetchall() == [(HOSTILE, 56)]


def test_settings_do_not_pass_to_the_next_client(connect):
    with connect() as db:
        db.execute("CREATE OR REPLACE TABLE scratch.pooled AS SELECT 1 AS n")
        past = db.execute("SHOW varve.version").fetchone()[0]
        db.execute("INSERT INTO scratch.pooled VALUES (2)")
        with db.transaction():
            db.execute(f"SET LOCAL as_of = {past}")
            assert db.execute("SELECT sum(n) FROM scratch.pooled").fetchone() == (1,)
        db.execute(f"SET request_id = 'left over'; SET search_path = shop; SET as_of = {past}")
        backend = db.execute("SELECT pg_backend_pid()").fetchone()
    with connect() as db:
        assert db.execute("SELECT pg_backend_pid()").fetchone() == backend
        assert db.execute("SHOW request_id").fetchone() == ("",)
        assert db.execute("SELECT count(*) FROM sales").fetchone() == (5000,)
        db.execute("INSERT INTO scratch.pooled VALUES (4)")
        assert db.execute("SELECT sum(n) FROM scratch.pooled").fetchone() == (7,)


@pytest.mark.parametrize("mode", ["transaction"])
@pytest.mark.parametrize("resets", [1, 0])
def test_a_tenant_passes_to_the_next_client_unless_pgbouncer_resets(connect, resets):
    """It does so in front of PostgreSQL too, since no server can tell pgbouncer's clients apart."""
    with connect() as first, connect() as second:
        first.execute("SET app.tenant = 'first'")
        has_passed = second.execute("SELECT current_setting('app.tenant', true)").fetchone() == ("first",)
        assert has_passed == (not resets)


def test_a_load_keeps_its_request_id(service, connect, mode, folder, port):
    (folder / "day.csv").write_text("id\n1\n2\n3\n")
    dsn = f"postgresql://{service.user}:{service.password}@{HOST}:{port}/varve"
    load = [service.cluster.binary, "load", f"--dsn={dsn}", f"--request-id={mode}", f"scratch.{mode}_day"]
    for _ in range(2):
        subprocess.run([*load, folder / "day.csv"], check=True)
    with connect() as db:
        assert db.execute(f"SELECT count(*) FROM scratch.{mode}_day").fetchone() == (3,)


def test_each_client_is_told_the_version_that_it_read(connect):
    with connect() as writer:
        writer.execute("CREATE OR REPLACE TABLE scratch.pooled AS SELECT 1 AS n")
        written = writer.info.parameter_status("varve.version")
    with connect() as reader:
        reader.execute("FROM scratch.pooled")
        assert int(reader.info.parameter_status("varve.version")) >= int(written)


def test_each_client_keeps_its_encoding_and_time_zone(connect):
    query = "SELECT chr(233) || TIMESTAMPTZ '2026-01-01 00:00+00'"
    with connect(client_encoding="LATIN1") as db:
        db.execute("SET TimeZone = 'Asia/Tokyo'")
        for _ in range(2):
            assert db.execute(query).pgresult.get_value(0, 0) == b"\xe92026-01-01 09:00:00+09"
    with connect() as db:
        assert db.execute(query).pgresult.get_value(0, 0) == "é2026-01-01 00:00:00+00".encode()


def test_cancel(service, connect):
    with connect() as db, ThreadPoolExecutor() as pool:
        running = pool.submit(db.execute, ENDLESS)
        service.await_endless()
        db.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
        assert db.execute("SELECT 1").fetchone() == (1,)
