"""Every node proves that it serves the same database, with the same history, before it takes part."""

import collections
import contextlib
import os
import re
import shutil
import signal
import subprocess
import threading
from functools import partial

import psutil
import psycopg
import pytest

from tests.support.cluster import CommandError, default_binary, to_flags, wait_until
from tests.support.hosts import KEYS
from tests.support.intercepted_lake import InterceptedLake, failure
from tests.support.s3 import signed_request
from tools.local_cluster import has_ended, is_stopped

SMALL = {"worker_threads": 2, "worker_memory": "512MB", "cache_size": "100MB"}
REPLICAS = ["meta-0", "meta-1", "meta-2"]
TOTALS = "SELECT who, sum(amount) FROM t GROUP BY ALL ORDER BY ALL"


def start_worker(hosts, name, **flags):
    hosts.start("worker", name, name=name, listen=f"{hosts.host(30)}:0", **SMALL, **flags)


def patiently(cluster, query, **options):
    def answer():
        with contextlib.suppress(psycopg.OperationalError):
            return [cluster.sql(query, **options)]

    return wait_until(answer, "an answer")[0]


def run(command, **flags):
    subprocess.run([default_binary(), command, *to_flags(flags)], env=os.environ | KEYS, check=True)


def copy_running_store(hosts):
    # Or files that it is writing or deleting would vanish under the copy.
    hosts.processes["store"].send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(hosts.processes["store"].pid), "the store to pause")
    shutil.copytree(hosts.folder / "store", hosts.folder / "copy")
    hosts.processes["store"].send_signal(signal.SIGCONT)


def test_a_worker_or_coordinator_with_another_prefix_stays_out(hosts):
    hosts.start_core()
    start_worker(hosts, "right")
    hosts.await_workers(["right"])
    start_worker(hosts, "wrong", store="s3://bucket/bd")
    hosts.start_coordinator("stray", name="stray", host=21, store="s3://bucket/bd")

    assert hosts.processes["wrong"].wait(timeout=60) != 0
    assert "all nodes must use one" in hosts.log("wrong")
    wait_until(lambda: "all nodes must use one" in hosts.log("stray"), "the coordinator to say why it waits")
    with pytest.raises(psycopg.Error):
        hosts.sql("CREATE TABLE t AS SELECT 1 AS x", host=21, connect_timeout=20)
    hosts.await_workers(["right"])


def test_a_host_with_another_prefix_claims_no_worker(hosts):
    hosts.start_core(workers=2)
    hosts.start("host", "host-wrong", name="wrong", listen=hosts.host(31), store="s3://bucket/bd", **SMALL)
    assert hosts.processes["host-wrong"].wait(timeout=60) != 0
    hosts.start("host", "host-right", name="right", listen=hosts.host(32), worker_slots=2, **SMALL)
    hosts.await_workers(["worker-main-0", "worker-main-1"])


def test_a_replica_on_a_copy_of_the_store_takes_no_commit(hosts):
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    hosts.sql("CREATE TABLE t (x INT)")
    hosts.kill("store", "coordinator", *REPLICAS)
    shutil.copytree(hosts.folder / "store", hosts.folder / "copy")
    hosts.start("store", "copy", listen=f"{hosts.host(2)}:9000")
    hosts.start_store()
    hosts.start("meta", "meta-0", index=0, store_endpoint=f"http://{hosts.host(2)}:9000")
    for index in (1, 2):
        hosts.start("meta", f"meta-{index}", index=index)
    hosts.start_coordinator()
    hosts.await_workers(["w"])
    for x in range(5):
        hosts.sql(f"INSERT INTO t VALUES ({x})")

    hosts.kill("store", "copy", "coordinator", *REPLICAS)
    hosts.start_core()
    hosts.await_workers(["w"])
    assert hosts.sql("SELECT count(*) FROM t") == [(5,)]


def test_an_adopted_worker_of_another_database_is_replaced(hosts):
    def serve(who):
        hosts.start("host", "host", listen=hosts.host(30), **SMALL)
        hosts.start_core()
        hosts.await_workers(["worker-main-0"])
        hosts.sql(f"CREATE TABLE t AS SELECT '{who}' AS who, 1 AS amount")
        return hosts.sql(TOTALS)

    assert serve("old") == [("old", 1)]
    hosts.kill(*hosts.processes)
    hosts.cluster["store"] = "s3://bucket/new"
    assert serve("new") == [("new", 1)]


def test_caches_serve_no_rows_of_a_history_that_the_store_has_lost(make_cluster):
    cluster = make_cluster(workers=1)
    data, copy = cluster.dir / "store" / "data", cluster.dir / "copy"
    cluster.sql("CREATE TABLE t AS SELECT 'old' AS who, 1 AS amount")
    cluster.down()
    shutil.copytree(data, copy)
    cluster.up().sql("INSERT INTO t SELECT 'bad', 666")
    assert cluster.sql(TOTALS) == [("bad", 666), ("old", 1)]
    cluster.down()
    shutil.rmtree(data)
    copy.rename(data)
    cluster.up().sql("INSERT INTO t SELECT 'new', 555")
    assert cluster.sql(TOTALS) == [("new", 555), ("old", 1)]


def test_a_store_that_ignores_conditions_is_refused(make_cluster):
    lake = InterceptedLake(make_cluster(workers=1))

    def pretend_to_overwrite(request):
        answer = lake.forward(request)
        return (200, [], b"") if answer[0] == 412 else answer

    lake.intercept = pretend_to_overwrite
    try:
        with pytest.raises(CommandError, match="ignores If-None-Match"):
            make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
    finally:
        lake.close()


@pytest.mark.parametrize("refusal", [failure(507, "InsufficientStorage"), failure(403, "AccessDenied")])
def test_reads_go_on_when_replicas_restart_on_a_full_store(make_cluster, refusal):
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        cluster = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
        db = cluster.connect()
        db.execute("CREATE TABLE t AS SELECT 1 AS x")
        lake.intercept = lambda request: refusal if request.method == "PUT" else None
        for name in [*REPLICAS, "worker-main-0"]:
            cluster.kill(name)
            cluster.start_node(name)
        assert patiently(cluster, "SELECT x + 1 FROM t") == [(2,)]
        lake.intercept = lambda request: None
        patiently(cluster, "CREATE OR REPLACE TABLE u AS SELECT x + 2 FROM t")
        assert cluster.sql("FROM u") == [(3,)]


def test_a_restarted_replica_seals_the_slot_of_a_killed_proposer(make_cluster):
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        cluster = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
        unsealed, sealed = [], []

        def refuse_seals(request):
            if request.method == "PUT" and "/meta/acknowledged/" in request.path:
                unsealed.append(request.path)
                return failure(503, "ServiceUnavailable")
            return None

        lake.intercept = refuse_seals
        with contextlib.suppress(psycopg.Error):
            cluster.sql("SET statement_timeout = '1s'; CREATE TABLE t (x INT)")
        wait_until(lambda: unsealed, "a slot")
        for name in REPLICAS:
            cluster.kill(name)
        lake.intercept = lambda request: sealed.append(request.path) if request.method == "PUT" else None
        asked = len(unsealed)
        for name in REPLICAS:
            cluster.start_node(name)
        wait_until(lambda: unsealed[asked - 1] in sealed, "its seal")


def test_a_copy_of_a_running_store_is_another_store(hosts):
    hosts.start_core()
    start_worker(hosts, "right")
    hosts.await_workers(["right"])
    copy_running_store(hosts)
    hosts.start("store", "copy", listen=f"{hosts.host(2)}:9000")
    start_worker(hosts, "wrong", store_endpoint=f"http://{hosts.host(2)}:9000")
    assert hosts.processes["wrong"].wait(timeout=60) != 0
    assert "all nodes must use one" in hosts.log("wrong")


def test_nodes_that_outlive_a_restore_stop(hosts):
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    hosts.sql("CREATE TABLE t AS SELECT 'kept' AS who, 1 AS amount")
    hosts.start("store", "backups", listen=f"{hosts.host(2)}:9000")
    endpoint = f"http://{hosts.host(2)}:9000"
    run("backup", to="s3://backups/one", to_endpoint=endpoint, **hosts.cluster)
    with hosts.connect() as db:
        for _ in range(300):  # Past the slot at which the restored log begins.
            db.execute("UPDATE t SET who = 'bad'")
    hosts.kill("store", "meta-1", "meta-2")
    shutil.rmtree(hosts.folder / "store")
    hosts.start_store()
    run("restore", from_endpoint=endpoint, **hosts.store, **{"from": "s3://backups/one"})
    for index in (1, 2):
        hosts.start("meta", f"meta-{index}", index=index)

    assert hosts.processes["meta-0"].wait(timeout=60) != 0
    wait_until(lambda: "no longer has" in hosts.log("coordinator"), "the coordinator to notice")
    hosts.kill(*hosts.processes)
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    assert hosts.sql(TOTALS) == [("kept", 1)]


@pytest.mark.parametrize("way", ["restore", "copy"])
@pytest.mark.parametrize("is_idle", [True, False], ids=["idle", "writing"])
def test_replicas_that_all_outlive_a_restore_stop_and_leave_it_alone(hosts, way, is_idle):
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    hosts.start("store", "backups", listen=f"{hosts.host(2)}:9000")
    endpoint = f"http://{hosts.host(2)}:9000"
    db = hosts.connect()
    db.execute("CREATE TABLE t AS SELECT 'kept' AS who, 1 AS amount")
    run("backup", to="s3://backups/one", to_endpoint=endpoint, **hosts.cluster)
    copy_running_store(hosts)
    db.execute("UPDATE t SET who = 'bad'")
    for number in range(300):  # Past the slot at which the restored log begins.
        db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number}")
    if way == "restore":
        shutil.rmtree(hosts.folder / "copy")
        hosts.start("store", "copy", listen=f"{hosts.host(3)}:9000")
        target = hosts.store | {"store_endpoint": f"http://{hosts.host(3)}:9000"}
        run("restore", from_endpoint=endpoint, **target, **{"from": "s3://backups/one"})
        hosts.stop("copy")

    # A request that is under way cannot be called back, and deleting seals is a checkpoint's last.
    listing = {"list-type": "2", "prefix": f"db/meta/acknowledged/{200:020}"}
    list_seal = partial(signed_request, "GET", hosts.store["store_endpoint"], "/bucket", KEYS, parameters=listing)
    wait_until(lambda: b"<Key>" not in list_seal(), "the checkpoint")
    for name in REPLICAS:
        hosts.processes[name].send_signal(signal.SIGSTOP)
    hosts.kill("store")
    shutil.rmtree(hosts.folder / "store")
    (hosts.folder / "copy").rename(hosts.folder / "store")
    hosts.start_store()
    if not is_idle:
        db.pgconn.send_query(b"CREATE TABLE lost (x INT)")
    for name in REPLICAS:
        hosts.processes[name].send_signal(signal.SIGCONT)

    for name in REPLICAS:
        assert hosts.processes[name].wait(timeout=60) != 0
        assert "no longer has" in hosts.log(name)
    if not is_idle:
        assert db.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
    hosts.kill(*hosts.processes)
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    assert hosts.sql(TOTALS) == [("kept", 1)]


@pytest.mark.parametrize("way", ["restore", "copy"])
def test_a_coordinator_that_is_behind_a_restore_keeps_no_old_result(hosts, way):
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    hosts.sql("CREATE TABLE t AS SELECT 'kept' AS who, 1 AS amount")
    hosts.start("store", "backups", listen=f"{hosts.host(2)}:9000")
    endpoint = f"http://{hosts.host(2)}:9000"
    run("backup", to="s3://backups/one", to_endpoint=endpoint, **hosts.cluster)
    copy_running_store(hosts)
    hosts.sql("INSERT INTO t SELECT 'bad', 666")
    for _ in range(3):
        hosts.sql(TOTALS)
    transaction = hosts.connect()
    transaction.execute(f"BEGIN; {TOTALS}")
    hosts.processes["coordinator"].send_signal(signal.SIGSTOP)
    hosts.kill("store", "w", *REPLICAS)
    shutil.rmtree(hosts.folder / "store")
    if way == "copy":
        (hosts.folder / "copy").rename(hosts.folder / "store")
    hosts.start_store()
    if way == "restore":
        run("restore", from_endpoint=endpoint, **hosts.store, **{"from": "s3://backups/one"})
    for index, name in enumerate(REPLICAS):
        hosts.start("meta", name, index=index)
    start_worker(hosts, "w")
    hosts.start_coordinator("fresh", name="fresh", host=21)
    hosts.await_workers(["w"], host=21)
    with hosts.connect(host=21) as db:
        db.execute("INSERT INTO t SELECT 'new', 2")
        for number in range(600 if way == "copy" else 0):  # Past a checkpoint.
            db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number}")
    hosts.kill(*REPLICAS)  # Or they would have the slots that it lacks.
    for index, name in enumerate(REPLICAS):
        hosts.start("meta", name, index=index)
    hosts.processes["coordinator"].send_signal(signal.SIGCONT)

    wait_until(lambda: "stopped following" in hosts.log("coordinator"), "the coordinator to notice")
    with pytest.raises(psycopg.Error):
        hosts.sql(TOTALS)
    with pytest.raises(psycopg.Error):
        transaction.execute("DELETE FROM t; COMMIT")
    assert patiently(hosts, TOTALS, host=21) == [("kept", 1), ("new", 2)]


def test_a_worker_that_outlives_a_restore_gives_up_its_cache(hosts):
    """Files of earlier releases have the same IDs in every database, and no checksums."""
    hosts.start("host", "host", listen=hosts.host(30), **SMALL)
    hosts.start_core()
    hosts.await_workers(["worker-main-0"])
    [worker] = psutil.Process(hosts.processes["host"].pid).children()
    hosts.sql("CREATE TABLE t AS SELECT 'kept' AS who, 1 AS amount")
    hosts.start("store", "backups", listen=f"{hosts.host(2)}:9000")
    endpoint = f"http://{hosts.host(2)}:9000"
    run("backup", to="s3://backups/one", to_endpoint=endpoint, **hosts.cluster)
    hosts.kill("store", "coordinator", *REPLICAS)
    shutil.rmtree(hosts.folder / "store")
    hosts.start_store()
    run("restore", from_endpoint=endpoint, **hosts.store, **{"from": "s3://backups/one"})
    for index, name in enumerate(REPLICAS):
        hosts.start("meta", name, index=index)
    hosts.start_coordinator()

    hosts.await_workers(["worker-main-0"])
    assert has_ended(worker.pid)
    assert hosts.sql(TOTALS) == [("kept", 1)]


def test_a_coordinator_that_was_only_paused_goes_on_past_a_checkpoint(hosts):
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.start_coordinator("other", name="other", host=21)
    for host in (20, 21):
        hosts.await_workers(["w"], host=host)
    hosts.sql("CREATE TABLE t AS SELECT 'kept' AS who, 1 AS amount")
    hosts.processes["coordinator"].send_signal(signal.SIGSTOP)
    with hosts.connect(host=21) as db:
        for number in range(600):
            db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number}")
    hosts.kill(*REPLICAS)
    for index, name in enumerate(REPLICAS):
        hosts.start("meta", name, index=index)
    hosts.processes["coordinator"].send_signal(signal.SIGCONT)
    assert patiently(hosts, "FROM t, v") == [("kept", 1, 599)]


def test_a_replica_whose_witness_is_lost_ends(hosts):
    hosts.start_core()
    hosts.await_workers([])
    ask = partial(signed_request, endpoint=hosts.store["store_endpoint"], keys=KEYS)
    listing = {"list-type": "2", "prefix": "db/meta/replicas/0-"}
    wait_until(lambda: "serving the metadata log" in hosts.log("meta-0"), "the replica")

    def has_ended_without_witness():
        for key in re.findall("<Key>(.*?)</Key>", ask("GET", path="/bucket", parameters=listing).decode()):
            objects = f"<Delete><Object><Key>{key}</Key></Object></Delete>"
            ask("POST", path="/bucket", parameters={"delete": ""}, body=objects.encode())
        return hosts.processes["meta-0"].poll()

    wait_until(has_ended_without_witness, "it to end")
    assert "no longer has this replica's" in hosts.log("meta-0")
    hosts.start("meta", "meta-0", index=0)
    hosts.kill("meta-1")
    patiently(hosts, "CREATE TABLE IF NOT EXISTS t (x INT)")


def test_five_replicas_outlast_the_loss_of_two(hosts):
    hosts.cluster["replicas"] = ",".join(f"{hosts.host(10 + index)}:7400" for index in range(5))
    hosts.start_core()
    start_worker(hosts, "w")
    hosts.await_workers(["w"])
    hosts.sql("CREATE TABLE t AS SELECT 1 AS x")
    for index in (3, 4):
        hosts.start("meta", f"meta-{index}", index=index)
    hosts.kill("meta-0", "meta-1")
    patiently(hosts, "CREATE OR REPLACE TABLE u AS SELECT x + 1 FROM t")
    hosts.kill("meta-2")
    with pytest.raises(psycopg.OperationalError):
        hosts.sql("FROM u")
    hosts.start("meta", "meta-0", index=0)
    assert patiently(hosts, "FROM u") == [(2,)]


@pytest.mark.parametrize("status", [301, 308])
def test_a_chain_of_redirects_is_followed(make_cluster, status):
    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        options = lake.cluster_options() | {"store": "s3://lake/database"}
        hops, lock = collections.Counter(), threading.Lock()

        def redirect_twice(request):
            if "/data/" not in request.path:
                return None
            with lock:
                hops[key := (request.method, request.path, request.headers.get("Range"))] += 1
                return (
                    (status, [("Location", options["store_endpoint"] + request.path)], b"") if hops[key] < 3 else None
                )

        lake.intercept = redirect_twice
        cluster = make_cluster(workers=1, **options)
        cluster.sql("CREATE TABLE t AS FROM range(5)")
        assert cluster.sql("SELECT sum(range) FROM t") == [(10,)]
        assert hops
