"""The cluster's secret and the clients' certificate change while queries run."""

import contextlib
import re
import secrets
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.metrics import get

ROWS = 100_000
QUERY = "SELECT count(DISTINCT x) FROM t WHERE x % 2 = 0"
ERRORS_OF_A_STOP = "coordinator is stopping|Connection refused|closed the connection|reset by peer"


def ask(hosts, node, path):
    return get((hosts.folder / node / "metrics-address").read_text(), path)


def is_healthy(hosts, node):
    with contextlib.suppress(OSError, AttributeError):
        return ask(hosts, node, "/health")[0] == 200


class Reader:
    """Queries one coordinator. Only that coordinator's own restart excuses an error."""

    def __init__(self, hosts, host):
        self.hosts, self.host = hosts, host
        self.answers = 0
        self.restarts_begun = self.restarts_ended = 0

    def read_until(self, done):
        while not done.wait(0.01):
            # These restarts ended before it connected, or before a query that succeeded, so they excuse nothing.
            survived = self.restarts_ended
            try:
                with contextlib.closing(self.hosts.connect(self.host, options="-c result_reuse=off")) as db:
                    while not done.wait(0.01):
                        ended = self.restarts_ended
                        assert db.execute(QUERY).fetchone() == (ROWS // 2,)
                        survived = ended
                        self.answers += 1
            except psycopg.OperationalError as error:
                is_of_a_stop = error.sqlstate in (None, "57P01") and re.search(ERRORS_OF_A_STOP, str(error))
                if not is_of_a_stop or self.restarts_begun == survived:
                    raise


def await_answer(reader, reading):
    earlier = reader.answers
    wait_until(lambda: reading.done() or reader.answers > earlier, "a further answer")
    if reading.done():
        reading.result()


def test_the_secret_changes_node_by_node_and_no_query_is_refused(hosts):
    nodes = {f"meta-{i}": ("meta", {"index": i}) for i in range(3)}
    nodes |= {f"c{i}": ("coordinator", hosts.coordinator_flags(f"c{i}", 20 + i)) for i in range(2)}
    nodes |= {f"w{i}": ("worker", {"name": f"w{i}", "listen": f"{hosts.host(30 + i)}:0"}) for i in range(2)}
    hosts.start_store()
    for name, (role, flags) in nodes.items():
        hosts.start(role, name, **flags)
    hosts.await_workers(["w0", "w1"])
    hosts.await_workers(["w0", "w1"], host=21)
    hosts.sql(f"CREATE TABLE t AS SELECT range AS x FROM range({ROWS})")
    old, new = hosts.cluster["secret_file"].read_text().strip(), secrets.token_hex(32)

    done = threading.Event()
    readers = {f"c{i}": Reader(hosts, 20 + i) for i in range(2)}
    with ThreadPoolExecutor() as pool:
        readings = {reader: pool.submit(reader.read_until, done) for reader in readers.values()}
        try:
            for lines in (f"{old}\n\n{new}", new):
                hosts.private_file("secret", lines)
                for name, (role, flags) in nodes.items():
                    if name in readers:
                        readers[name].restarts_begun += 1
                    assert hosts.stop(name) == 0
                    (hosts.folder / name / "metrics-address").unlink()
                    hosts.start(role, name, **flags)
                    wait_until(lambda name=name: is_healthy(hosts, name), f"the health of {name}")
                    for host in (20, 21):
                        hosts.await_workers(["w0", "w1"], host=host)
                    if name in readers:
                        readers[name].restarts_ended += 1
                    for reader, reading in readings.items():
                        await_answer(reader, reading)
        finally:
            done.set()
    for reading in readings.values():
        reading.result()
    assert not any("different cluster secrets" in hosts.log(name) for name in nodes)

    hosts.start("worker", "late", name="late", secret_file=hosts.private_file("old", old))
    wait_until(lambda: "different cluster secrets" in hosts.log("late"), "the old secret to be refused")


@pytest.mark.parametrize(("lines", "cause"), [(["a" * 32] * 3, "one or two"), (["a" * 32, "b"], "32 characters")])
def test_a_file_with_bad_secrets_is_refused(hosts, lines, cause):
    assert cause in hosts.refusal("worker", "w", name="w", secret_file=hosts.private_file("bad", "\n".join(lines)))


def test_a_renewed_certificate_is_used_without_a_restart(hosts):
    certificate, key = hosts.make_certificate("served", days=2)
    first = hosts.private_file("first.crt", certificate.read_text())
    second, second_key = hosts.make_certificate("second", days=90)
    hosts.start_core(tls_cert_file=certificate, tls_key_file=key)
    hosts.await_workers([])

    def trusting(root):
        return hosts.connect(sslmode="verify-full", sslrootcert=root, channel_binding="require")

    def days_left():
        samples = dict(line.rsplit(" ", 1) for line in ask(hosts, "coordinator", "/metrics")[1].splitlines())
        return round(float(samples["varve_certificate_seconds_left"]) / 86400)

    with trusting(first) as earlier:
        certificate.write_text(second.read_text())
        wait_until(lambda: "keeping the earlier certificate" in hosts.log("coordinator"), "the wrong key to be seen")
        trusting(first).close()
        assert days_left() == 2

        key.write_text(second_key.read_text())
        wait_until(lambda: days_left() == 90, "the new certificate")
        trusting(second).close()
        with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
            trusting(first)
        assert earlier.execute("SELECT 1").fetchall() == [(1,)]


class FalselyHealthyError(AssertionError):
    pass


def await_verdict(hosts, node, cause):
    """Returns the status of /health. A 503 for another cause, such as a slow store, is waited out."""

    def verdict():
        with contextlib.suppress(OSError, AttributeError):
            status, reason = ask(hosts, node, "/health")
            return (status == 200 or cause in reason) and status

    return wait_until(verdict, f"the health of {node}")


@pytest.mark.xfail(strict=True, raises=FalselyHealthyError, reason="a known issue: only its log tells of the secret")
@pytest.mark.parametrize("role", ["meta", "host"])
def test_a_node_with_a_wrong_secret_is_not_healthy(hosts, role):
    hosts.start_store()
    for i in range(2):
        hosts.start("meta", f"meta-{i}", index=i)
    flags = {"index": 2} if role == "meta" else {"listen": hosts.host(30)}
    hosts.start(role, role, secret_file=hosts.private_file("wrong", secrets.token_hex(32)), **flags)
    wait_until(lambda: "different cluster secrets" in hosts.log(role), "the wrong secret to be refused")
    if await_verdict(hosts, role, "secret") == 200:
        raise FalselyHealthyError


@pytest.mark.xfail(strict=True, raises=FalselyHealthyError, reason="a known issue: its health ignores its workers")
def test_a_host_is_not_healthy_before_its_workers_start(hosts):
    # No replica runs, so the host cannot get to the start of its workers, however long the test takes.
    hosts.start_store()
    hosts.start("host", "host", listen=hosts.host(30))
    status = await_verdict(hosts, "host", "worker")
    assert not hosts.workers_of("host")
    if status == 200:
        raise FalselyHealthyError


class ExpiredCertificateTakenError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=ExpiredCertificateTakenError, reason="a known issue: no dates are checked")
def test_an_expired_certificate_does_not_replace_a_valid_one(hosts):
    certificate, key = hosts.make_certificate("served")
    expired = hosts.folder / "expired.crt"
    command = ["openssl", "x509", "-in", certificate, "-signkey", key, "-days", "0", "-out", expired]
    subprocess.run(command, check=True, capture_output=True)
    hosts.start_core(tls_cert_file=certificate, tls_key_file=key)
    hosts.await_workers([])

    expired.replace(certificate)
    decisions = "using the new certificate|keeping the earlier certificate"
    decision = wait_until(lambda: re.search(decisions, hosts.log("coordinator")), "the new file to be seen")
    if decision[0] == "using the new certificate":
        raise ExpiredCertificateTakenError
