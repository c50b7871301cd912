"""up, down, status, sql and load on one host."""

import shutil
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psutil
import psycopg
import pytest

from tests.support.cluster import CommandError, default_binary, has_ended

CLUSTER_OPTIONS = {"coordinators": 2}


def pids(cluster):
    return {node.name: node.pid for node in cluster.nodes()}


def test_status_describes_every_node(cluster):
    status = cluster.status()
    assert [(node["name"], node["role"]) for node in status["nodes"]] == [
        ("store", "store"),
        *((f"meta-{i}", "meta") for i in range(3)),
        *((f"coordinator-{i}", "coordinator") for i in range(2)),
        *((f"worker-main-{i}", "worker") for i in range(2)),
    ]
    for node in status["nodes"]:
        assert node["dir"] == str(cluster.dir / node["name"])
        assert node["dir"] in psutil.Process(node["pid"]).cmdline()
        assert f"serving on {node['address']}" in cluster.node(node["name"]).log()
    assert set(status["store"]) == {"gets", "puts", "deletes", "data_bytes_read", "data_objects"}
    assert status["store"]["puts"] > 0
    assert "worker-main-1" in cluster.varve("status").stdout


def test_every_dsn_works_as_it_is_and_sees_all_workers(cluster):
    assert cluster.status()["dsns"] == cluster.dsns
    first, second = (urlsplit(dsn).port for dsn in cluster.dsns)
    assert second == first + 1
    for dsn in cluster.dsns:
        with psycopg.connect(dsn) as connection:
            workers = connection.execute("SELECT name, state FROM sys.workers ORDER BY name").fetchall()
        assert workers == [("worker-main-0", "ready"), ("worker-main-1", "ready")]


def test_everything_listens_on_loopback(cluster):
    listeners = [
        connection.laddr.ip
        for process in cluster.processes()
        for connection in process.net_connections()
        if connection.status == psutil.CONN_LISTEN
    ]
    assert len(listeners) == 19
    assert set(listeners) == {"127.0.0.1"}


def test_secrets_stay_in_private_files(cluster):
    files = list((cluster.dir / "secrets").iterdir())
    assert {stat.S_IMODE(file.stat().st_mode) for file in files} == {0o600}
    values = [line.split("=")[-1] for file in files for line in file.read_text().splitlines()]
    secrets = [value for value in values if len(value) >= 32]
    assert len(secrets) == 3
    public = [" ".join(process.cmdline()) + str(process.environ()) for process in cluster.processes()]
    public += [node.log() for node in cluster.nodes()] + [(cluster.dir / "cluster.json").read_text()]
    assert not [secret for secret in secrets for text in public if secret in text]


def test_load_and_sql_find_the_cluster_by_its_folder(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("id,name\n1,one\n2,two\n")
    version = cluster.load("loaded", tmp_path / "a.csv")
    assert cluster.varve("sql", "-c", f"SELECT sum(id) FROM loaded AT (VERSION => {version})").stdout.split()[-1] == "3"
    assert cluster.varve("sql", input="SELECT 6 * 7;").stdout.split()[-1] == "42"
    with pytest.raises(CommandError, match="42P01"):
        cluster.varve("sql", "-c", "SELECT * FROM missing")


def test_up_leaves_a_running_cluster_alone(cluster):
    before = pids(cluster)
    cluster.up(coordinators=2, workers=2, port=0)
    assert pids(cluster) == before


def test_status_and_sql_work_with_nodes_paused(cluster):
    for name in ("store", "coordinator-0"):
        cluster.pause(name)
    try:
        status = cluster.status()
        assert {node["name"] for node in status["nodes"] if node["state"] == "paused"} == {"store", "coordinator-0"}
        assert set(status["store"].values()) == {None}
        assert cluster.varve("sql", "-c", "SELECT 1").stdout.split()[-1] == "1"
    finally:
        for name in ("store", "coordinator-0"):
            cluster.resume(name)


def test_up_restarts_with_data_and_saved_flags(make_cluster):
    cluster = make_cluster(retention="3h", worker_threads=3)
    cluster.sql("CREATE TABLE kept (x INTEGER)")
    cluster.sql("INSERT INTO kept VALUES (7)")
    cluster.resize(3)
    dsns = cluster.dsns
    cluster.down()
    assert cluster.processes() == []
    assert set(pids(cluster).values()) == {None}

    cluster.up()
    assert cluster.dsns == dsns
    assert cluster.sql("SELECT x, (SELECT count(*) FROM sys.workers) FROM kept") == [(7, 3)]

    cluster.up(workers=1, coordinators=1, worker_threads=1)
    cluster.wait_for_workers(1)
    assert "--retention=3h" in psutil.Process(cluster.node("meta-0").pid).cmdline()
    assert "--worker-threads=1" in psutil.Process(cluster.node("worker-main-0").pid).cmdline()


@pytest.mark.parametrize("ending", ["interrupt", "down"])
def test_up_stays_in_the_foreground(make_cluster, ending):
    cluster = make_cluster(start=False)
    command = [cluster.binary, "up", "--dir", cluster.dir, "--workers", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            with psycopg.connect(up.stdout.readline().strip()) as connection:
                assert connection.execute("SELECT 1").fetchall() == [(1,)]
            assert up.poll() is None
        finally:
            up.send_signal(signal.SIGINT) if ending == "interrupt" else cluster.down()
    assert up.returncode == 0
    assert cluster.processes() == []


def test_the_store_alone_is_enough_to_bring_a_cluster_back(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE kept (x INTEGER)")
    cluster.sql("INSERT INTO kept VALUES (7)")
    cluster.down()
    (cluster.dir / "cluster.json").unlink()
    for folder in set(cluster.dir.iterdir()) - {cluster.dir / "store"}:
        shutil.rmtree(folder)
    assert cluster.up(take_over=True).sql("SELECT x FROM kept") == [(7,)]


def test_clusters_start_side_by_side(make_cluster):
    clusters = [make_cluster(start=False, workers=1) for _ in range(3)]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda cluster: cluster.up(), clusters * 2))
    for number, cluster in enumerate(clusters):
        cluster.sql(f"CREATE TABLE t{number} (x INTEGER)")
    for number, cluster in enumerate(clusters):
        assert cluster.sql("SELECT table_name FROM sys.history WHERE table_name LIKE 't%'") == [(f"t{number}",)]
        assert len(cluster.processes()) == 7


def test_down_ends_paused_nodes(make_cluster):
    cluster = make_cluster()
    for name in ["host", *pids(cluster)]:
        cluster.pause(name)
    cluster.down()
    assert cluster.processes() == []


def test_down_never_signals_a_stranger(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.kill_all()
    with subprocess.Popen(["sleep", "600"]) as stranger:
        try:
            for lock in cluster.dir.glob("run/*.lock"):
                lock.write_text(f"v1 {stranger.pid} 127.0.0.1:1\n")
            assert set(pids(cluster).values()) == {None}
            cluster.down()
            assert not has_ended(stranger.pid)
        finally:
            stranger.kill()


def test_up_refuses_to_start_nodes_beside_those_of_an_earlier_release(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.kill("meta-0")
    lock = cluster.dir / "run/coordinator-0.lock"
    lock.write_text(lock.read_text().splitlines(keepends=True)[0])  # As those wrote it.
    for command in (["up", "--detach"], ["node", "start", "meta-0"]):
        result = cluster.varve(*command, check=False)
        assert result.returncode != 0
        assert "coordinator-0 runs a release with another node protocol" in result.stderr
    assert pids(cluster)["meta-0"] is None
    assert cluster.sql("SELECT 1") == [(1,)]


def test_a_taken_port_is_refused_and_another_can_be_given(make_cluster):
    cluster = make_cluster(start=False, workers=1)
    with socket.create_server(("127.0.0.1", 0)) as other:
        port = other.getsockname()[1]
        with pytest.raises(CommandError, match=f"cannot use port {port}"):
            cluster.up(port=port)
    assert cluster.processes() == []
    assert urlsplit(cluster.up(port=port).dsn).port == port


def test_a_failed_start_names_the_cause_and_leaves_nothing_running(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.down()
    (cluster.dir / "secrets/cluster-secret").chmod(0o644)
    with pytest.raises(CommandError, match="open to every user"):
        cluster.up()
    assert cluster.processes() == []


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up", "--retention", "soon"], "--retention"),
        (["up", "--gc-interval", "0"], "more than zero"),
        (["up", "--cache-size", "big"], "--cache-size"),
        (["up", "--workers", "-1"], "--workers"),
        (["up", "--port", "65535", "--coordinators", "2"], "65535"),
        (["up", "--store-error-rate", "2"], "--store-error-rate"),
        (["up", "--store", "s3://bucket/prefix"], "--store-endpoint"),
        (["status"], "holds no cluster"),
        (["down"], "holds no cluster"),
        (["sql", "-c", "SELECT 1"], "holds no cluster"),
        (["sql", "--dsn", "postgresql://127.0.0.1:1"], "--dsn"),
    ],
)
def test_a_mistake_gets_a_clear_error(make_cluster, arguments, message):
    cluster = make_cluster(start=False)
    result = cluster.varve(*arguments, check=False)
    assert result.returncode != 0
    assert message in result.stderr
    assert not (cluster.dir / "cluster.json").exists()


def test_a_newer_folder_format_is_refused(make_cluster):
    cluster = make_cluster(start=False)
    (cluster.dir / "cluster.json").write_text('{"format": 2}')
    with pytest.raises(CommandError, match="newer Varve"):
        cluster.up()


def test_help_lists_every_command():
    words = subprocess.run([default_binary(), "--help"], capture_output=True, text=True, check=True).stdout.split()
    assert {"up", "down", "status", "node", "load", "sql", "store", "meta", "coordinator", "worker", "host"} <= {*words}
