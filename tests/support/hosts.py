"""Nodes that are each started by their own command, on a loopback address of their own."""

import contextlib
import os
import random
import secrets
import subprocess

import psycopg

from tests.support.cluster import default_binary, find_hidden_bugs, to_flags, wait_until

# Set by a test that repeats another in a network namespace of its own, off loopback.
PRIVATE_NETWORK = os.environ.get("VARVE_TEST_NETWORK")
KEYS = {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "the store's key"}


class Hosts:
    def __init__(self, folder):
        self.folder = folder
        self.network = PRIVATE_NETWORK or f"127.{random.randrange(100, 250)}.{random.randrange(256)}"
        self.processes = {}
        self.password = secrets.token_hex(8)
        self.store = {"store": "s3://bucket/db", "store_endpoint": f"http://{self.host(1)}:9000"}
        self.cluster = {
            **self.store,
            "replicas": ",".join(f"{self.host(10 + i)}:7400" for i in range(3)),
            "secret_file": self.private_file("secret", secrets.token_hex(32)),
        }

    def host(self, number):
        return f"{self.network}.{number}"

    def private_file(self, name, text):
        path = self.folder / name
        path.touch(0o600)
        path.write_text(text + "\n")
        return path

    def make_certificate(self, name, host=20, days=30):
        """Returns the files of a self-signed certificate and of its key."""
        certificate, key = self.folder / f"{name}.crt", self.folder / f"{name}.key"
        subject = ["-subj", "/CN=test", "-addext", f"subjectAltName=IP:{self.host(host)}", "-days", str(days)]
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-out", certificate, "-keyout", key]
        subprocess.run(command + subject, check=True, capture_output=True)
        key.chmod(0o600)
        return certificate, key

    def command(self, role, folder, **flags):
        shared = {} if role == "store" else self.cluster
        return [default_binary(), role, *to_flags({"dir": self.folder / folder, **shared, **flags})]

    def start(self, role, folder, **flags):
        self.processes[folder] = subprocess.Popen(self.command(role, folder, **flags), env=os.environ | KEYS)

    def refusal(self, role, folder, **flags):
        result = subprocess.run(self.command(role, folder, **flags), env=os.environ | KEYS, capture_output=True)
        assert result.returncode != 0
        return result.stderr.decode()

    def start_store(self):
        self.start("store", "store", listen=f"{self.host(1)}:9000", unencrypted=True if PRIVATE_NETWORK else None)
        wait_until(lambda: "serving" in self.log("store"), "the store")

    def coordinator_flags(self, name="c", host=20):
        password_file = self.private_file("password", self.password)
        addresses = {"listen": f"{self.host(host)}:7400", "sql_listen": f"{self.host(host)}:15432"}
        return {"name": name, "admin_password_file": password_file, **addresses}

    def start_coordinator(self, folder="coordinator", name="c", host=20, **flags):
        self.start("coordinator", folder, **self.coordinator_flags(name, host), **flags)

    def start_core(self, workers=0, **flags):
        """In the reverse order of need."""
        self.start_coordinator(**flags)
        for i in range(3):
            self.start("meta", f"meta-{i}", index=i, initial_workers=max(workers, 1))
        self.start_store()

    def log(self, folder):
        path = self.folder / folder / "node.log"
        return path.read_text() if path.exists() else ""

    def connect(self, host=20, **options):
        dsn = f"postgresql://varve:{self.password}@{self.host(host)}:15432/varve"
        return psycopg.connect(dsn, autocommit=True, **options)

    def sql(self, query, **options):
        with self.connect(**options) as db:
            cursor = db.execute(query)
            return cursor.fetchall() if cursor.description else []

    def await_workers(self, names, **options):
        def listed():
            with contextlib.suppress(psycopg.OperationalError):
                return self.sql("SELECT name, state FROM sys.workers ORDER BY 1", **options) == [
                    (name, "ready") for name in names
                ]

        wait_until(listed, f"workers {names}")

    def workers_of(self, host):
        return {path.name for path in (self.folder / host).glob("worker-*")}

    def stop(self, name):
        process = self.processes.pop(name)
        process.terminate()
        return process.wait()

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def close(self):
        # A supervisor takes its workers with it only when it ends in good order.
        for name in [name for name in self.processes if name.startswith("host")]:
            self.stop(name)
        self.kill(*self.processes)
        assert not find_hidden_bugs(self.folder)
