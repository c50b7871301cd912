"""Each node started by its own command, on an address of its own."""

import http.client
import os
import secrets
import shutil
import socket
import ssl
import subprocess
import sys

import psycopg
import pytest

from tests.support.cluster import CommandError, wait_until
from tests.support.hosts import KEYS, PRIVATE_NETWORK


def asks_to_encrypt(host, port):
    """A node's first nine bytes are its mark, its protocol version and this wish."""
    with socket.create_connection((host, port)) as connection:
        return connection.recv(9, socket.MSG_WAITALL)[8] == 1


def health(host, token):
    if PRIVATE_NETWORK:
        connection = http.client.HTTPSConnection(host, 9100, context=ssl._create_unverified_context())
    else:
        connection = http.client.HTTPConnection(host, 9100)
    connection.request("GET", "/health", headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse().status


def test_nodes_with_the_secret_form_a_cluster_and_others_stay_out(hosts):
    wrong_secret = hosts.private_file("wrong", secrets.token_hex(32))
    hosts.start("worker", "outsider", name="outsider", listen=f"{hosts.host(33)}:0", secret_file=wrong_secret)
    hosts.start("worker", "w1", name="w1", listen=f"{hosts.host(31)}:0")
    hosts.start("worker", "w2", name="w2", listen=f"{hosts.host(32)}:7400", advertise=hosts.host(32))
    token = secrets.token_hex(32)
    monitored = {"metrics_listen": f"{hosts.host(33)}:9100", "metrics_token_file": hosts.private_file("token", token)}
    hosts.start("host", "host", worker_slots=1, listen=hosts.host(33), secret_file=wrong_secret, **monitored)
    hosts.start_core()
    wait_until(lambda: "different cluster secrets" in hosts.log("outsider"), "the outsider to be told")
    wait_until(lambda: any("different cluster secrets" in hosts.log(f"meta-{i}") for i in range(3)), "a refusal")
    hosts.await_workers(["w1", "w2"])

    hosts.sql("CREATE TABLE t (x BIGINT)")
    hosts.sql("INSERT INTO t SELECT * FROM range(100000)")
    assert hosts.sql("SELECT count(DISTINCT x) FROM t WHERE x % 2 = 0") == [(50_000,)]
    assert asks_to_encrypt(hosts.host(32), 7400) == bool(PRIVATE_NETWORK)
    wait_until(lambda: "serving" in hosts.log("host"), "the host")
    assert [health(hosts.host(33), sent) for sent in (token, "wrong")] == [200, 401]
    if PRIVATE_NETWORK:
        assert "--metrics-token-file" in hosts.refusal("worker", "w", name="w", metrics_listen=f"{hosts.host(34)}:0")
        assert hosts.sql("SELECT 1", channel_binding="require") == [(1,)]
        with pytest.raises(psycopg.OperationalError, match="need TLS"):
            hosts.sql("SELECT 1", sslmode="disable")
    assert [hosts.stop(name) for name in ("w1", "coordinator", "meta-0", "store")] == [0] * 4


def test_clients_can_verify_the_operators_certificate(hosts):
    (certificate, key), (other, other_key) = hosts.make_certificate("ours"), hosts.make_certificate("other")
    flags = {"name": "c", "admin_password_file": hosts.private_file("password", "p"), "tls_cert_file": certificate}
    assert "TLS key" in hosts.refusal("coordinator", "c", tls_key_file=other_key, **flags)
    hosts.start_core(tls_cert_file=certificate, tls_key_file=key)
    hosts.await_workers([])

    verified = {"sslmode": "verify-full", "sslrootcert": certificate}
    text = secrets.token_hex(2_000_000)  # Many records each way, and more than the sockets' buffers.
    assert hosts.sql(f"SELECT '{text}' FROM range(5)", channel_binding="require", **verified) == [(text,)] * 5
    assert hosts.sql("SELECT 1", channel_binding="disable", **verified) == [(1,)]
    with hosts.connect(**verified) as db:
        db.pgconn.cancel_conn().blocking()  # This raises unless the server ends its side of TLS in good order.
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        hosts.sql("SELECT 1", sslmode="verify-full", sslrootcert=other)

    assert hosts.sql("SELECT 1", sslnegotiation="direct", channel_binding="require", **verified) == [(1,)]

    def answer_to_direct_tls(protocols):
        context = ssl.create_default_context(cafile=certificate)
        context.verify_flags = ssl.VERIFY_DEFAULT
        context.set_alpn_protocols(protocols)
        plain = socket.create_connection((hosts.host(20), 15432))
        with plain, context.wrap_socket(plain, server_hostname=hosts.host(20)) as connection:
            connection.sendall(b"\0\0\0\x14\0\3\0\0user\0admin\0\0")
            return connection.recv(1000)

    assert b"SCRAM" in answer_to_direct_tls(["h2", "postgresql"])
    assert b"08P01" in answer_to_direct_tls([])
    assert b"08P01" in answer_to_direct_tls(["h2"])


def test_supervisors_share_a_warehouse_and_cover_for_each_other(hosts):
    def names(count):
        return [f"worker-main-{i}" for i in range(count)]

    for number, name in enumerate(("host-a", "host-b")):
        hosts.start("host", name, worker_slots=4, listen=hosts.host(40 + number), cache_size="1GB")
        wait_until(lambda name=name: "serving" in hosts.log(name), name)
    hosts.start_core(workers=2)
    hosts.await_workers(names(2))
    hosts.sql("ALTER WAREHOUSE main SET SIZE = 4")
    hosts.await_workers(names(4))
    assert [len(hosts.workers_of(name)) for name in ("host-a", "host-b")] == [2, 2]

    assert hosts.stop("host-a") == 0
    wait_until(lambda: hosts.workers_of("host-b") == set(names(4)), "the other host to take over")
    hosts.await_workers(names(4))


def test_a_later_host_adds_room_and_a_lone_worker_joins_and_all_get_their_share_of_the_cache(hosts):
    def scan():
        """Gives the bytes that came from the store."""
        query = "SELECT sum(x) FROM t WHERE x % 2 = 1"
        assert hosts.sql(query) == [(3000**2,)]
        return hosts.sql(f"SELECT arg_max(bytes_from_store, started_at) FROM sys.queries WHERE sql = '{query}'")[0][0]

    def add_host(name, number, slots):
        hosts.start("host", name, worker_slots=slots, listen=hosts.host(number), cache_size="1GB", worker_threads=1)

    names = [f"worker-main-{i}" for i in range(5)]
    add_host("host-a", 40, slots=2)
    hosts.start_core(workers=5)
    hosts.await_workers(names[:2])
    hosts.sql("CREATE TABLE t WITH (file_rows = 50, auto_compact = false) AS SELECT range AS x FROM range(6000)")
    scan()

    add_host("host-b", 41, slots=4)
    hosts.start("worker", "lone", name="lone", listen=f"{hosts.host(42)}:0")
    hosts.await_workers(["lone", *names])
    assert hosts.workers_of("host-b") == set(names[2:])
    owning_hosts = "SELECT DISTINCT split_part(address, ':', 1) FROM sys.files JOIN sys.workers ON owner = name"
    assert sorted(hosts.sql(owning_hosts)) == [(hosts.host(number),) for number in (40, 41, 42)]
    assert scan() == 0

    assert hosts.stop("lone") == 0
    hosts.sql("ALTER WAREHOUSE main SET SIZE = 2")
    hosts.await_workers(names[:2])
    assert scan() == 0


def test_up_uses_an_external_store_and_takes_it_over_only_when_told(hosts, make_cluster):
    hosts.start_store()
    with pytest.raises(CommandError, match="AWS_ACCESS_KEY_ID"):
        make_cluster(env=dict.fromkeys(KEYS, ""), **hosts.store)
    with pytest.raises(CommandError, match=r"403|Signature"):
        make_cluster(env=KEYS | {"AWS_SECRET_ACCESS_KEY": "wrong"}, **hosts.store)

    first = make_cluster(env=KEYS, workers=1, **hosts.store)
    assert first.nodes("store") == []
    first.sql("CREATE TABLE t (x INTEGER)")
    first.sql("INSERT INTO t VALUES (5)")
    with pytest.raises(CommandError, match="another --dir"):
        first.up(store="s3://bucket/other")
    first.down()

    second = make_cluster(start=False, env=KEYS, workers=1, **hosts.store)
    with pytest.raises(CommandError, match="replica"):
        second.up()
    assert second.up(take_over=True).sql("SELECT x FROM t") == [(5,)]


def test_a_node_refuses_unsafe_or_senseless_flags(hosts):
    assert "32 characters" in hosts.refusal("meta", "m", index=0, secret_file=hosts.private_file("short", "hunter2"))
    assert "--index" in hosts.refusal("meta", "m", index=3)
    assert "of its own" in hosts.refusal("meta", "m", index=0, replicas="127.0.0.1:7400,127.0.0.1:7400")
    assert "--advertise" in hosts.refusal("worker", "w", name="w", listen="0.0.0.0:0")
    hosts.start_store()
    assert "needs --unencrypted" in hosts.refusal("store", "open", listen="192.0.2.1:9000")
    assert "already runs" in hosts.refusal("store", "store", listen=f"{hosts.host(1)}:9001")


def test_links_that_leave_loopback_are_encrypted():
    isolated = ["unshare", "--net", "--map-root-user"]
    if not shutil.which("ip") or subprocess.run([*isolated, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs iproute2 and user namespaces")
    script = 'ip link set lo up && ip address add "$VARVE_TEST_NETWORK.1/24" dev lo && exec "$@"'
    test = f"{__file__}::{test_nodes_with_the_secret_form_a_cluster_and_others_stay_out.__name__}"
    command = [*isolated, "sh", "-c", script, "sh", sys.executable, "-m", "pytest", test]
    subprocess.run(command, env=os.environ | {"VARVE_TEST_NETWORK": "198.18.0"}, check=True)


def start_worker_on_a_full_disk(hosts, name, number):
    mount = 'mount -t tmpfs -o size=4k none "$0" && echo > "$0/filler" && exec "$@"'
    full_disk = ["unshare", "--mount", "--map-root-user", "sh", "-c", mount, hosts.folder / name]
    (hosts.folder / name).mkdir()
    if subprocess.run([*full_disk, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    worker = hosts.command("worker", name, name=name, listen=f"{hosts.host(number)}:0")
    hosts.processes[name] = subprocess.Popen([*full_disk, *worker], env=os.environ | KEYS)


def test_workers_on_full_disks_answer_queries_and_leave_writing_to_one_with_room(hosts):
    full = ["full1", "full2", "full3"]
    for number, name in enumerate(full, 31):
        start_worker_on_a_full_disk(hosts, name, number)
    hosts.start_core()
    hosts.await_workers(full)
    hosts.sql("CREATE TABLE t AS SELECT * FROM range(100000) t(x)")
    assert hosts.sql("SELECT count(DISTINCT x) FROM t WHERE x % 2 = 0") == [(50_000,)]
    with pytest.raises(psycopg.errors.DiskFull):
        hosts.sql("UPDATE t SET x = x + 1")

    hosts.start("worker", "roomy", name="roomy", listen=f"{hosts.host(30)}:0")
    hosts.await_workers([*full, "roomy"])
    for _ in range(8):
        hosts.sql("UPDATE t SET x = x + 1")
    assert hosts.sql("SELECT count(*), min(x) FROM t") == [(100_000, 8)]


def test_the_benchmarks_router_spreads_files_over_stores_and_lets_them_be_collected(hosts):
    def objects(store):
        return sum(path.is_file() for path in (hosts.folder / store / "data/objects").rglob("*"))

    stores = {name: f"{hosts.host(n)}:9000" for n, name in enumerate(["store", "second", "third"], 1)}
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    router = [sys.executable, "-m", "bench.hosts.store_router", f"--port={port}", "--store", hosts.store["store"]]
    hosts.processes["router"] = subprocess.Popen([*router, *stores.values()])
    hosts.cluster["store_endpoint"] = f"http://127.0.0.1:{port}"
    for name, address in stores.items():
        hosts.start("store", name, listen=address)
    for i in range(3):
        hosts.start("meta", f"meta-{i}", index=i, retention="1s", gc_interval="300ms")
    hosts.start_coordinator()
    hosts.start("host", "host", listen=hosts.host(30), worker_threads=2)
    hosts.await_workers(["worker-main-0"])
    hosts.sql("CREATE TABLE t WITH (file_rows = 10, auto_compact = false) AS FROM range(12000) r(n)")
    assert hosts.sql("SELECT count(DISTINCT n) FROM t") == [(12000,)]
    assert min(objects("second"), objects("third")) > 300
    hosts.sql("DROP TABLE t")
    wait_until(lambda: objects("second") + objects("third") == 0, "the files to be collected")
