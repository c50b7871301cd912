"""Coordinators with a certificate, added to a local cluster."""

import contextlib
import itertools
import os
import socket
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import psutil
import psycopg

from tests.support.cluster import wait_until

DEPS = Path(__file__).parents[2] / ".deps"
HOST = "127.0.0.1"
ENDLESS = "SELECT count(*) FROM range(1000000000000000)"
# As a parameter, it must arrive unchanged.
HOSTILE = "'); DROP TABLE sales; -- \\ $1 ? %s é"


class Service:
    def __init__(self, cluster, folder, user, password):
        self.cluster, self.folder, self.user, self.password = cluster, folder, user, password
        self.certificate, self.key = folder / "server.crt", folder / "server.key"
        subject = ["-subj", f"/CN={HOST}", "-addext", f"subjectAltName=IP:{HOST}"]
        files = ["-out", self.certificate, "-keyout", self.key]
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *files, *subject]
        subprocess.run(command, check=True, capture_output=True)
        self.numbers = itertools.count()
        self.stack = contextlib.ExitStack()
        self.port, self.other_port = (self.stack.enter_context(self.coordinator()).port for _ in range(2))

    def close(self):
        self.stack.close()

    @contextlib.contextmanager
    def coordinator(self):
        name = f"tls-{next(self.numbers)}"
        model = psutil.Process(self.cluster.nodes("coordinator")[0].pid).cmdline()
        shared = [word for word in model if word.startswith(("--admin", "--replicas", "--secret", "--store"))]
        with socket.create_server((HOST, 0)) as probe:
            port = probe.getsockname()[1]
        own = [f"--name={name}", f"--dir={self.cluster.dir / name}", f"--sql-listen={HOST}:{port}", "--quiet"]
        tls = [f"--tls-cert-file={self.certificate}", f"--tls-key-file={self.key}"]
        with subprocess.Popen([self.cluster.binary, "coordinator", *shared, *own, *tls]) as process:
            try:
                wait_until(lambda: self.serves(port), name)
                yield SimpleNamespace(port=port, pid=process.pid, kill=lambda: (process.kill(), process.wait()))
            finally:
                process.kill()

    def serves(self, port):
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(self.uri(port)) as db:
            return db.execute("SELECT count(*) FROM sales").fetchone()

    @contextlib.contextmanager
    def balancer(self):
        """A process of its own, as psycopg holds the interpreter's lock while it cancels."""
        command = [sys.executable, Path(__file__).with_name("balancer.py"), str(self.port), str(self.other_port)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield int(process.stdout.readline())
            finally:
                process.kill()

    def uri(self, *ports):
        hosts = ",".join(f"{HOST}:{port}" for port in ports or [self.port])
        tls = f"sslmode=verify-full&sslrootcert={self.certificate}"
        return f"postgresql://{self.user}:{self.password}@{hosts}/varve?{tls}"

    def await_endless(self):
        listed = "FROM sys.queries WHERE state = 'running' AND sql = %s"
        wait_until(lambda: self.cluster.sql(listed, [ENDLESS]), "the endless query")

    def check(self, command, **variables):
        """Runs a program that checks a driver, and interrupts its endless query if it says "running"."""
        known = {"USER_NAME": self.user, "PASSWORD": self.password, "CERTIFICATE": self.certificate, "PORT": self.port}
        given = known | {"ENDLESS": ENDLESS, "HOSTILE": HOSTILE} | variables
        environment = os.environ | {name: str(value) for name, value in given.items()}
        with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            try:
                if process.stdout.readline() == b"running\n":
                    self.await_endless()
                process.communicate(b"\n")
            finally:
                process.kill()
        assert process.returncode == 0
