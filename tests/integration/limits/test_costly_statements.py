"""A short statement can ask for any amount of work. That work has an owner, which can be refused and stopped."""

import random
import time

import psutil
import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer, sqlstate
from tools.node_memory import Peaks

COORDINATOR_MB, WORKER_MB = 512, 256
CLUSTER_OPTIONS = {"workers": 1, "worker_memory": f"{WORKER_MB}MB", "coordinator_memory": f"{COORDINATOR_MB}MB"}


@pytest.fixture
def db(cluster):
    """Nodes are killed at 1.25 times their flag, as in a container."""
    flags = {"coordinator": COORDINATOR_MB << 20, "worker": WORKER_MB << 20}
    killed = set()

    def enforce(node, held):
        if held > 1.25 * flags[node.role] and node.name not in killed:
            killed.add(node.name)
            cluster.kill(node.name)

    cluster.up()
    with Peaks(cluster.nodes("coordinator") + cluster.nodes("worker"), enforce), cluster.connect() as connection:
        yield connection
    assert not killed


@pytest.mark.parametrize(
    "step", ["SELECT id, sum(v) AS v FROM s{} GROUP BY id", "SELECT id, sum(v) OVER (PARTITION BY id) AS v FROM s{}"]
)
def test_a_chain_of_groupings_is_planned(db, step):
    chain = ", ".join(f"s{n + 1} AS ({step.format(n)})" for n in range(28))
    db.execute("CREATE OR REPLACE TABLE s0 AS SELECT range AS id, 1 AS v FROM range(1000)")
    db.execute("SET statement_timeout = '30s'")
    assert answer(db, f"WITH {chain} SELECT sum(v) FROM s28") == [(1000,)]


def test_a_chain_of_recodings_is_answered(db):
    value = "code"
    for _ in range(12):
        value = f"CASE {value} WHEN 1 THEN 2 WHEN 2 THEN 3 WHEN 3 THEN 4 WHEN 4 THEN 5 WHEN 5 THEN 1 END"
    db.execute("CREATE TABLE codes AS SELECT range AS code FROM range(7)")
    assert answer(db, f"SELECT {value} FROM codes ORDER BY code") == [(None,), (3,), (4,), (5,), (1,), (2,), (None,)]


def test_a_tree_that_outgrows_the_node_while_it_is_parsed_is_refused(db):
    operand = f"coalesce({', '.join(['1'] * 4000)})"
    assert sqlstate(db, f"SELECT CASE {operand} {'WHEN 1 THEN 1 ' * 4000} END") == "53200"
    assert answer(db, "SELECT 1") == [(1,)]


def test_a_condition_on_a_joined_table_is_refused_memory_and_stopped(cluster, db):
    join = "SELECT sum(amount) FROM sales JOIN products USING (product) WHERE "
    db.execute("CREATE TABLE sales AS SELECT range % 100000 AS product, range % 7 AS amount FROM range(2000000)")
    db.execute("CREATE TABLE products AS SELECT i AS product, i % 5000 AS n, md5(i::TEXT) AS s FROM range(100000) r(i)")
    db.execute("SET statement_timeout = '3s'")
    assert sqlstate(db, join + "list_sum(range(n * 30)) > 5") in {"53200", "57014"}
    assert sqlstate(db, join + "levenshtein(repeat(s, 200), repeat(reverse(s), 200)) > 5") == "57014"
    worker = psutil.Process(cluster.node("worker-main-0").pid)
    wait_until(lambda: worker.cpu_percent(0.5) < 5, "the worker to be idle", 20)


def test_timeouts_on_reads_of_the_query_log_end_no_node(cluster, db):
    pid, rng = cluster.node("coordinator-0").pid, random.Random(1)

    def run(sql):
        try:
            db.execute(f"{sql} -- {'x' * rng.randrange(4000)}")
        except psycopg.errors.QueryCanceled:
            return "canceled"

    for n in range(10_000):
        run(f"SELECT {n}")
    outcomes, until = set(), time.monotonic() + 15
    while time.monotonic() < until:
        run(f"SET statement_timeout = {rng.randint(1, 30)}")
        outcomes.add(run("SELECT count(*) FROM sys.queries"))
    assert "canceled" in outcomes
    assert cluster.node("coordinator-0").pid == pid


def test_long_keys_of_a_rollup_are_matched_in_linear_work(cluster, db):
    """Quadratic work would make the ratio 16. It is of the processor's time, so the host's speed and load cancel."""

    def cpu_seconds(branches):
        key, other = (f"CASE {' '.join(f'WHEN n = {i} THEN {i + k}' for i in range(branches))} END" for k in (0, 1))
        coordinator = psutil.Process(cluster.node("coordinator-0").pid)
        before = sum(coordinator.cpu_times()[:2])
        assert db.execute(f"SELECT {key}, {other} FROM range(2) r(n) GROUP BY ROLLUP (n, {key})").rowcount == 5
        return sum(coordinator.cpu_times()[:2]) - before

    sizes = range(117, 133)
    assert cpu_seconds(sum(sizes)) < 6 * sum(map(cpu_seconds, sizes))
