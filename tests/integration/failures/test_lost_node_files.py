"""Nodes can be stopped and replaced, whatever has become of their folders, their secret or their store."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import has_ended, wait_until


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster()
    cluster.sql("CREATE TABLE t AS FROM range(10)")
    return cluster


def assert_answers(cluster):
    assert cluster.sql("SELECT sum(range) FROM t") == [(45,)]


def test_an_adopted_worker_with_the_old_secret_is_replaced(cluster):
    for name in ("host", "coordinator-0", "meta-0", "meta-1", "meta-2"):
        cluster.kill(name)
    (cluster.dir / "secrets/cluster-secret").write_text("a new secret, which is long enough to be one")
    assert_answers(cluster.up())


def test_up_stops_the_nodes_that_have_lost_their_configuration(cluster):
    (cluster.dir / "cluster.json").unlink()
    shutil.rmtree(cluster.dir / "secrets")
    assert_answers(cluster.up(take_over=True, workers=2))


def test_down_stops_the_nodes_that_have_lost_their_configuration(cluster):
    (cluster.dir / "cluster.json").unlink()
    cluster.down()
    assert cluster.processes() == []


@pytest.mark.parametrize("is_adopted", [False, True])
def test_workers_leave_and_nodes_stop_after_their_locks_were_lost(cluster, is_adopted):
    if is_adopted:
        cluster.kill("host")
        cluster.up()
    leaving = cluster.node("worker-main-1").pid
    (cluster.dir / "run").rename(cluster.dir / "lost")
    shutil.rmtree(cluster.dir / "lost")
    wait_until(lambda: all(node.pid for node in cluster.nodes() + cluster.nodes("host")), "the nodes to be found", 30)
    wait_until(lambda: len(cluster.nodes("worker")) == 2, "the workers to be found", 30)
    cluster.resize(1)
    wait_until(lambda: has_ended(leaving), "the worker to leave")
    assert_answers(cluster)
    cluster.down()
    wait_until(lambda: cluster.processes() == [], "every node to end")


def test_a_replica_ends_while_the_store_is_silent(cluster):
    db = cluster.connect()
    cluster.pause("store")
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(db.execute, "CREATE TABLE u (n INT)")
        with pytest.raises(TimeoutError):
            commit.result(timeout=7)
        pid = cluster.send_signal("meta-0", signal.SIGTERM)
        wait_until(lambda: has_ended(pid), "the replica to end, long before its retries would", 15)
        cluster.resume("store")


def test_a_damaged_list_of_workers_is_made_anew(cluster):
    path = cluster.dir / "run/workers.json"
    whole = path.read_text()
    for good, bad in [('"content"', '"bontent"'), ('"format": 1', '"format": 3'), ('"main"', "1")]:
        assert good in whole
        cluster.down()
        path.write_text(whole.replace(good, bad))
        assert_answers(cluster.up())
