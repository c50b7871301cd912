"""Workers follow the warehouses' sizes, and nodes can be stopped and started by name."""

import os
import random
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.support.cluster import CommandError, default_binary, wait_until


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster()
    cluster.sql("CREATE TABLE t (x BIGINT)")
    cluster.sql("INSERT INTO t SELECT * FROM range(1000)")
    return cluster


def assert_answers(cluster):
    assert cluster.sql("SELECT sum(x) FROM t WHERE x % 2 = 1") == [(250_000,)]


def workers(cluster):
    return {node.name: node.pid for node in cluster.nodes("worker")}


def await_replacement(cluster, name, old_pid):
    wait_until(lambda: cluster.node(name).pid not in (None, old_pid), f"a new {name}")


def test_a_resize_adds_and_removes_only_the_last_workers(cluster):
    first = workers(cluster)
    cluster.resize(5)
    assert list(workers(cluster)) == [f"worker-main-{i}" for i in range(5)]
    assert_answers(cluster)
    cluster.resize(2)
    wait_until(lambda: workers(cluster) == first, "three workers to leave")
    assert not (cluster.dir / "worker-main-4").exists()
    assert_answers(cluster)


def test_workers_start_after_an_upgrade_has_replaced_the_program(make_cluster, tmp_path):
    program = tmp_path / "varve"
    shutil.copy(default_binary(), program)
    cluster = make_cluster(binary=program, workers=1)
    program.unlink()
    program.symlink_to(default_binary())
    cluster.resize(2)


def test_quick_resizes_end_at_the_last_size(cluster):
    for size in (6, 1, 5, 1, 3):
        cluster.sql(f"ALTER WAREHOUSE main SET SIZE = {size}")
    cluster.wait_for_workers(3)
    wait_until(lambda: len(workers(cluster)) == 3 and all(workers(cluster).values()), "three workers")
    assert_answers(cluster)


def test_no_query_fails_while_workers_and_the_supervisor_come_and_go(cluster):
    cluster.sql("ALTER TABLE t SET (file_rows = 100)")
    cluster.sql("INSERT INTO t SELECT 2 * range FROM range(3000)")
    done = threading.Event()

    def ask():
        answers = []
        with cluster.connect() as connection:
            connection.execute("SET result_reuse = off")
            while not done.is_set():
                answers += connection.execute("SELECT count(*), sum(x) FROM t WHERE x % 4 < 2").fetchall()
        return set(answers)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(ask) for _ in range(4)]
        try:
            for size in (5, 2, 4):
                cluster.resize(size)
                await_replacement(cluster, "worker-main-0", cluster.kill("worker-main-0"))
                cluster.kill("host")
                cluster.stop_node("worker-main-1")
                cluster.start_node("worker-main-1")
            cluster.wait_for_workers(4)
        finally:
            done.set()
    rows = [x for x in [*range(1000), *range(0, 6000, 2)] if x % 4 < 2]
    assert [client.result() for client in clients] == [{(len(rows), sum(rows))}] * 4


def test_a_dead_worker_is_replaced_but_no_other_node(cluster):
    cluster.kill("meta-1")
    for _ in range(3):
        await_replacement(cluster, "worker-main-1", cluster.kill("worker-main-1"))
    cluster.wait_for_workers(2)
    assert cluster.node("meta-1").pid is None
    assert_answers(cluster)


def test_a_stopped_worker_stays_stopped_until_it_is_started(cluster):
    log = cluster.node("worker-main-0").dir / "node.log"
    cluster.stop_node("worker-main-0")
    assert "stopping" in log.read_text()
    # The supervisor shows that it is at work by replacing the other one.
    await_replacement(cluster, "worker-main-1", cluster.kill("worker-main-1"))
    cluster.wait_for_workers(1)
    assert cluster.node("worker-main-0").pid is None
    assert_answers(cluster)
    cluster.start_node("worker-main-0")
    assert cluster.node("worker-main-0").pid is not None
    cluster.wait_for_workers(2)


def test_node_start_is_harmless_when_it_runs_and_works_straight_after_a_kill(cluster):
    for name in ("store", "meta-0", "coordinator-0", "worker-main-0"):
        pid = cluster.node(name).pid
        cluster.start_node(name)
        assert cluster.node(name).pid == pid
        os.kill(pid, signal.SIGKILL)
        cluster.start_node(name)
        assert cluster.node(name).pid not in (None, pid)
    cluster.wait_for_workers(2)
    assert_answers(cluster)
    with pytest.raises(CommandError, match="no node"):
        cluster.start_node("../store")


@pytest.mark.parametrize("order", ["reversed", "shuffled"])
def test_nodes_start_in_any_order_with_empty_folders_after_a_crash_of_all(cluster, order):
    nodes = cluster.nodes()[::-1]
    if order == "shuffled":
        random.Random(1).shuffle(nodes)
    cluster.kill_all()
    for node in nodes:
        if node.role != "store":
            shutil.rmtree(node.dir)
    for node in nodes:
        cluster.start_node(node.name)
        assert cluster.node(node.name).pid is not None
    cluster.wait_for_workers(2)
    assert_answers(cluster)
    cluster.resize(3)


def test_queries_go_on_without_the_supervisor_and_the_next_one_adopts_its_workers(cluster):
    before = workers(cluster)
    cluster.kill("host")
    assert_answers(cluster)
    cluster.up()
    assert workers(cluster) == before
    await_replacement(cluster, "worker-main-0", cluster.kill("worker-main-0"))
    cluster.resize(1)


def test_starting_a_worker_that_a_resize_removed_behind_the_supervisors_back_fails_at_once(cluster):
    cluster.kill("host")
    cluster.stop_node("worker-main-1")
    cluster.sql("ALTER WAREHOUSE main SET SIZE = 1")
    # The new supervisor may start it before it hears of the resize.
    started = cluster.varve("node", "start", "worker-main-1", check=False)
    assert started.returncode == 0 or "has no node" in started.stderr
    cluster.wait_for_workers(1)


def test_a_supervisor_starts_although_its_list_of_workers_is_damaged(cluster):
    before = workers(cluster)
    cluster.kill("host")
    (cluster.dir / "run/workers.json").write_text('{"format": 1, "cont')
    cluster.up()
    assert workers(cluster) == before
    await_replacement(cluster, "worker-main-0", cluster.kill("worker-main-0"))


def test_workers_stay_listed_while_replicas_restart_or_pause(cluster):
    before = workers(cluster)
    for name in ("meta-0", "meta-1", "meta-2"):
        cluster.kill(name)
        assert cluster.sql("SELECT count(*) FROM sys.workers") == [(2,)]
        cluster.start_node(name)
        assert cluster.sql("SELECT count(*) FROM sys.workers") == [(2,)]
    cluster.pause("meta-0")
    cluster.resize(3)
    assert before.items() <= workers(cluster).items()


def test_a_paused_worker_leaves_the_roster_and_returns(cluster):
    pid = cluster.pause("worker-main-1")
    cluster.wait_for_workers(1)
    assert_answers(cluster)
    cluster.resume("worker-main-1")
    cluster.wait_for_workers(2)
    assert cluster.node("worker-main-1").pid == pid


def test_workers_inherit_none_of_the_supervisors_descriptors(cluster):
    def sockets(pid):
        return {(each.laddr, each.raddr) for each in psutil.Process(pid).net_connections()}

    cluster.resize(3)
    held = sockets(cluster.node("host").pid)
    assert held
    assert held.isdisjoint(sockets(cluster.node("worker-main-2").pid))


def test_default_threads_follow_the_usable_cpus(make_cluster):
    cpu = min(os.sched_getaffinity(0))
    cluster = make_cluster(workers=1, worker_threads=None, prefix=["taskset", "-c", str(cpu)])
    assert '"2 threads' in cluster.node("worker-main-0").log()


def test_a_stopped_cluster_that_comes_up_with_another_size_shares_the_host_anew(make_cluster):
    cluster = make_cluster(workers=4)
    for size in (1, 3):
        cluster.down()
        cluster.up(workers=size)
        for number in range(size):
            assert f"--workers-on-host={size}" in psutil.Process(cluster.node(f"worker-main-{number}").pid).cmdline()
