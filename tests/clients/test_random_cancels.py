"""Drivers run seeded transactions against a coordinator without free threads, with cancels and timeouts at random
moments. The table must then hold just what each program was told it would."""

import contextlib
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest

from tests.clients.service import DEPS, HOST
from tests.support.busy_threads import SMALL_COORDINATOR, busy_threads
from tests.support.cluster import wait_until

HERE = Path(__file__).parent
JVM = DEPS / "clients/lib/jvm/bin"
JDBC_MODES = ["simple", "extended", "extendedForPrepared", "extendedCacheEverything"]
TRANSACTIONS = 8
# A statement may also have to wait for too long on the last threads.
ALLOWED = {"ok", "57014", "53000"}
SETUP = """
CREATE TABLE orders (driver text, id int);
CREATE TABLE bills AS SELECT * FROM (VALUES ('a', 10), ('b', 20)) v(tenant, amount);
CREATE USER app PASSWORD 'pw';
GRANT WRITE ON orders TO app;
GRANT READ ON orders, bills TO app;
ALTER TABLE bills ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON bills TO app USING (tenant = current_setting('app.tenant', true));
"""


def uri_of(port):
    return f"postgresql://app:pw@{HOST}:{port}/varve"


@contextlib.contextmanager
def pgbouncer(server_port, mode):
    """Gives the port of a pool of one connection."""
    with tempfile.TemporaryDirectory() as folder, socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((HOST, 0))
        port = holder.getsockname()[1]
        os.chmod(folder, 0o711)
        Path(folder, "users.txt").write_text('"app" "pw"\n')
        Path(folder, "pgbouncer.ini").write_text(
            f"[databases]\nvarve = host={HOST} port={server_port}\n[pgbouncer]\nlisten_addr = {HOST}\n"
            f"listen_port = {port}\nunix_socket_dir =\nauth_type = scram-sha-256\nauth_file = {folder}/users.txt\n"
            f"default_pool_size = 1\npool_mode = {mode}\nserver_reset_query_always = 1\n"
        )

        def serves():
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(uri_of(port)) as db:
                return db.execute("SELECT 1").fetchone()

        not_root = ["--user=nobody"] if os.geteuid() == 0 else []
        command = [DEPS / "pgbouncer/usr/sbin/pgbouncer", "-q", *not_root, f"{folder}/pgbouncer.ini"]
        with subprocess.Popen(command, env={"LD_LIBRARY_PATH": DEPS / "env/lib"}) as process:
            try:
                wait_until(serves, "pgbouncer")
                yield port
            finally:
                process.kill()


def commands(classes, port, calm_port, pooled_port):
    subprocess.run([JVM / "javac", "-d", classes, HERE / "JdbcPuppet.java"], check=True)
    java = [JVM / "java", "-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp"]
    java += [f"{classes}:{DEPS}/jdbc/usr/share/java/postgresql.jar", "JdbcPuppet"]
    url = f"jdbc:postgresql://{HOST}:{port}/varve?user=app&password=pw"
    options = [f"preferQueryMode={mode}{more}" for mode in JDBC_MODES for more in ("", "&autosave=always")]
    return {f"jdbc {option}": [*java, f"{url}&{option}"] for option in options} | {
        "odbc": [DEPS / "analysis/bin/python", HERE / "puppets.py", "odbc", uri_of(port)],
        "psycopg": [sys.executable, HERE / "puppets.py", "psycopg", uri_of(port)],
        "asyncpg": [sys.executable, HERE / "puppets.py", "asyncpg", uri_of(port)],
        "node": [DEPS / "clients/bin/node", HERE / "node_puppet.js", uri_of(port), uri_of(calm_port)],
        "pgbouncer": [sys.executable, HERE / "puppets.py", "psycopg", uri_of(pooled_port)],
    }


class Program:
    """Gives a puppet its orders, and notes what they should have left in the table."""

    def __init__(self, name, process, seed):
        self.name, self.process, self.random = name, process, random.Random(f"{seed} {name}")
        # These drivers take back only the statement that has failed.
        self.goes_on = name == "odbc" or "autosave" in name
        self.stored, self.in_doubt, self.told, self.outcomes = set(), set(), [], Counter()
        self.last_id = 0

    def order(self, sql, cancel_after_ms=-1, allowed=ALLOWED):
        print(cancel_after_ms, sql, file=self.process.stdin, flush=True)
        outcome = self.process.stdout.readline().strip()
        self.told.append((cancel_after_ms, sql, outcome))
        self.outcomes[outcome] += 1
        assert outcome in allowed, (self.name, self.told)
        return outcome

    def run_transaction(self, is_disturbed):
        if is_disturbed and self.random.random() < 0.25:
            self.order(f"SET LOCAL statement_timeout = {self.random.choice([1, 20, 300, 1000])}", allowed={"ok"})
        inserted, has_failed = set(), False
        for _ in range(self.random.randint(1, 3)):
            self.last_id += 1
            is_insert = not is_disturbed or self.random.random() < 0.75
            sql = f"INSERT INTO orders VALUES ('{self.name}', {self.last_id})" if is_insert else "SELECT 1"
            is_canceled = is_disturbed and self.random.random() < 0.4
            outcome = self.order(sql, int(self.random.random() ** 3 * 1000) if is_canceled else -1)
            inserted |= {self.last_id} if is_insert and outcome == "ok" else set()
            if has_failed := outcome != "ok" and not self.goes_on:
                break
        if has_failed or (is_disturbed and self.random.random() < 0.3):
            self.order("ROLLBACK", allowed={"ok"})
            return
        outcome = self.order("COMMIT", allowed=ALLOWED | {"40003"})
        self.stored |= inserted if outcome == "ok" else set()
        self.in_doubt |= inserted if outcome == "40003" else set()

    def run(self):
        for number in range(TRANSACTIONS):
            self.run_transaction(is_disturbed=number < TRANSACTIONS - 1)


def change_tenants(port, pid, calm, seed):
    """Each client of the pool names a tenant and leaves, and is canceled a moment too late."""
    chance = random.Random(seed)
    for _ in range(TRANSACTIONS):
        with psycopg.connect(uri_of(port), autocommit=True) as first:
            first.execute("SET app.tenant = 'a'")
        time.sleep(chance.random() ** 3 / 4)
        assert calm.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall() == [(True,)]
        refusal = psycopg.errors.InsufficientResources
        with psycopg.connect(uri_of(port), autocommit=True) as second, contextlib.suppress(refusal):
            assert second.execute("FROM bills").fetchall() == []


@pytest.mark.parametrize("seed", [int(os.environ.get("VARVE_SEED", "1"))])
def test_the_table_holds_what_each_program_was_told(make_cluster, tmp_path, seed):
    cluster = make_cluster(**SMALL_COORDINATOR, coordinators=2)
    cluster.sql(SETUP)
    port, calm_port = (urlsplit(dsn).port for dsn in cluster.dsns)
    with contextlib.ExitStack() as stack:
        calm = stack.enter_context(cluster.connect(1))
        session_port, pooled_port = (stack.enter_context(pgbouncer(port, mode)) for mode in ("session", "transaction"))
        with psycopg.connect(uri_of(session_port), autocommit=True) as db:
            [(pid,)] = db.execute("SELECT pg_backend_pid()")
        environment = os.environ | {"NODE_PATH": str(DEPS / "node-pg/node_modules")}
        programs = []
        for name, command in commands(tmp_path, port, calm_port, pooled_port).items():
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            process = stack.enter_context(subprocess.Popen(command, env=environment, **pipes))
            stack.callback(process.kill)
            assert process.stdout.readline() == "ready\n", name
            programs.append(Program(name, process, seed))
        with busy_threads(cluster, waiting=32), ThreadPoolExecutor(len(programs) + 1) as pool:
            runs = [pool.submit(program.run) for program in programs]
            runs.append(pool.submit(change_tenants, session_port, pid, calm, seed))
        for program in programs:
            found = [row for (row,) in calm.execute("SELECT id FROM orders WHERE driver = %s", [program.name])]
            certain = sorted(row for row in found if row not in program.in_doubt)
            assert certain == sorted(program.stored), (program.name, program.told)
        for run in runs:
            run.result()
    outcomes = sum((program.outcomes for program in programs), Counter())
    assert outcomes["57014"] >= len(programs) and sum(len(program.stored) for program in programs) >= len(programs)
