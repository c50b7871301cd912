"""Nodes whose folder is lost, moved or left by others can be stopped and started, and harm no other cluster."""

import shutil
import signal

import psutil
import pytest

from tests.support.cluster import CommandError, wait_until
from tools.local_cluster import has_ended


def test_down_before_the_locks_are_back_leaves_no_worker(make_cluster):
    cluster = make_cluster(workers=2)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    nodes = cluster.processes()
    for node in nodes:
        node.suspend()
    shutil.rmtree(cluster.dir / "run")
    cluster.down()
    for node in nodes:
        node.resume()
    wait_until(lambda: all(has_ended(node.pid) for node in nodes), "every node to end", 60)
    assert cluster.up().sql("FROM t") == [(1,)]


def lose_locks(cluster):
    # Not while the nodes are paused: they would look at their locks as they resume.
    shutil.rmtree(cluster.dir / "run", ignore_errors=True)


@pytest.mark.parametrize("loses_all", [False, True], ids=["run", "folder"])
def test_up_before_the_locks_are_back_starts_one_cluster(make_cluster, loses_all):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    if loses_all:
        store = psutil.Process(cluster.pause("store"))
        for name in ("store", "secrets"):
            shutil.rmtree(cluster.dir / name)
        (cluster.dir / "cluster.json").unlink()
        store.resume()
    lose_locks(cluster)
    cluster.up().sql("CREATE TABLE IF NOT EXISTS t AS SELECT 2 AS x")
    assert cluster.sql("FROM t") == [(2 if loses_all else 1,)]
    nodes = cluster.processes()
    lose_locks(cluster)
    cluster.down()
    wait_until(lambda: all(has_ended(node.pid) for node in nodes), "every node to end", 60)


def test_up_right_after_a_move_replaces_the_nodes(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    nodes = cluster.processes()
    cluster.dir = cluster.dir.rename(cluster.dir.with_suffix(".new"))
    cluster.up()
    wait_until(lambda: all(has_ended(node.pid) for node in nodes), "every old node to end", 60)
    assert cluster.sql("FROM t") == [(1,)]


def test_a_store_that_was_moved_aside_leaves_its_successor_alone(hosts):
    def bucket():
        return {path.name for path in (hosts.folder / "store").glob("**/objects/*")}

    hosts.start_core()
    wait_until(lambda: "serving the metadata log" in hosts.log("meta-0"), "the log")
    hosts.processes["store"].send_signal(signal.SIGSTOP)
    [objects] = (hosts.folder / "store").glob("**/objects")
    objects.parent.rename(hosts.folder / "aside")
    for name in ("objects", "staging"):
        (objects.parent / name).mkdir(parents=True)
    hosts.processes["store"].send_signal(signal.SIGCONT)
    hosts.await_workers([])
    hosts.sql("CREATE TABLE t (x INT)")
    assert bucket() == set()


def test_nodes_end_when_their_folder_is_moved(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS x")
    nodes = cluster.processes()
    aside = cluster.dir.rename(cluster.dir.with_suffix(".old"))
    try:
        wait_until(lambda: all(has_ended(node.pid) for node in nodes), "every node to end", 90)
    finally:
        shutil.rmtree(cluster.dir, ignore_errors=True)
        aside.rename(cluster.dir)
    assert cluster.up().sql("FROM t") == [(1,)]


def test_an_adopted_worker_gets_its_supervisor_s_new_flags(hosts):
    def flags():
        return [word for child in psutil.Process(hosts.processes["host"].pid).children() for word in child.cmdline()]

    small = {"listen": hosts.host(30), "worker_threads": 2, "worker_memory": "512MB"}
    hosts.start("host", "host", cache_size="100MB", **small)
    hosts.start_core()
    hosts.await_workers(["worker-main-0"])
    hosts.kill("host")
    hosts.start("host", "host", cache_size="101MB", **small)
    wait_until(lambda: "101MB" in " ".join(flags()), "a new worker", 60)
    hosts.await_workers(["worker-main-0"])


def test_saved_flags_of_an_earlier_release_work_or_are_named(make_cluster):
    cluster = make_cluster(workers=1, retention="3600s")
    cluster.down()
    config = cluster.dir / "cluster.json"
    saved = config.read_text()
    config.write_text(saved.replace('"3600s"', '"soon"'))
    with pytest.raises(CommandError, match="--retention"):
        cluster.varve("up", "--detach")
    config.write_text(saved.replace('"3600s"', '"3600"'))
    cluster.varve("up", "--detach")
    assert cluster.sql("SELECT 1") == [(1,)]
