"""No statement takes a node past its memory flag, or works on after its timeout."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from tests.support.cluster import Cluster, wait_until
from tools.node_memory import Peaks, private_bytes

FLAG = 384 << 20
ROWS = 6_000_000
DASHBOARD = "SELECT v % 2, count(*) FROM t WHERE id < 1000 GROUP BY 1 ORDER BY 1"
DASHBOARD_ROWS = [(0, 500), (1, 500)]


def grouped(aggregate, key, rows=ROWS):
    return f"SELECT count(x) FROM (SELECT {aggregate} AS x FROM t WHERE id < {rows} GROUP BY {key})"


# Each with its answer, which it may give instead of 53200.
GREEDY = {
    "approx_quantile": (grouped("approx_quantile(v, 0.5)", "id", 1_000_000), 1_000_000),
    "reservoir_quantile": (grouped("reservoir_quantile(v, 0.5)", "id", 3_000_000), 3_000_000),
    "approx_top_k": (grouped("approx_top_k(v, 100)", "id", 1_000_000), 1_000_000),
    "mode": (grouped("mode(repeat(id::TEXT, 10))", "v % 2"), 2),
    "histogram": (grouped("histogram(repeat(id::TEXT, 10))", "v % 2"), 2),
    "window": (
        "SELECT max(len(x)) FROM (SELECT string_agg('abc', ',') OVER (ORDER BY id) AS x FROM t WHERE id < 50000)",
        199_999,
    ),
    "constant list": ("SELECT count(*) FROM (SELECT unnest(generate_series(1, 300000000)))", 300_000_000),
    "lists": ("SELECT sum(len(range(id + 150000))) FROM t WHERE id < 2000", 301_999_000),
    "texts": ("SELECT min(len(repeat('x', 1000000 + v))) FROM t WHERE id < 4000", 1_000_000),
    "values": ("SELECT len(list_distinct(range(20000000)))", 20_000_000),
    "json": ("SELECT json_array_length(to_json(range(20000000)))", 20_000_000),
}
# The kernels compute a joined side, and a function of each distinct value, with memory of their own.
GREEDY_IN_KERNELS = {
    "joined side": (
        "SELECT count(DISTINCT len(x)) FROM t JOIN (SELECT a, repeat('x', 100000000 + a) AS x FROM ten) ON a = v",
        10,
    ),
    "function": ("SELECT count(*) FROM t WHERE len(repeat('x', 10000000 + v)) > 0 AND id < 2000", 2000),
}

ENDLESS = {
    "joins": "SELECT count(*) FROM ten t0 " + " ".join(f"JOIN ten t{i} ON t{i}.a = t{i - 1}.a" for i in range(1, 200)),
    "levenshtein": "SELECT levenshtein(repeat('a', 300000), repeat('b', 300000))",
    "levenshtein on workers": "SELECT sum(levenshtein(repeat('a', 300000 + a), repeat('b', 300000))) FROM ten",
    "jaro": "SELECT jaro_similarity(repeat('ab', 2000000), repeat('cd', 2000000))",
    "long text": "SELECT sum(strpos(repeat('a', 20000000), 'aaab' || id)) FROM t",
    "long list": "SELECT count(*) FILTER (list_contains(range(1000000), -id - 1)) FROM t",
    "lambda": "SELECT list_reduce(range(500000), (s, x) -> s + levenshtein(repeat('a', 300), repeat('b', 300) || x))",
    "series of times": "SELECT len(range(TIMESTAMP '2000-01-01', TIMESTAMP '3000-01-01', INTERVAL 1 SECOND))",
    "zoned series": "SELECT len(range(TIMESTAMPTZ '2000-01-01', TIMESTAMPTZ '3000-01-01', INTERVAL 1 SECOND))",
    "cross product": "SELECT sum(a.v * b.v) FROM t a, t b WHERE b.id < 100000",
}


@contextlib.contextmanager
def filled_cluster(flag):
    # Should a bound fail, the host survives.
    prefix = ["prlimit", f"--data={4 << 30}"]
    with Cluster(prefix=prefix, worker_memory=f"{flag >> 20}MB", coordinator_memory=f"{flag >> 20}MB") as cluster:
        cluster.sql("CREATE TABLE t (id BIGINT, v BIGINT) WITH (file_rows = 500000, auto_compact = false)")
        cluster.sql(f"INSERT INTO t SELECT i, i % 1000 FROM range({ROWS}) r(i)")
        cluster.sql("CREATE TABLE ten AS SELECT i AS a FROM range(10) r(i)")
        yield cluster


@pytest.fixture(scope="module")
def cluster(without_reuse):
    with filled_cluster(FLAG) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def roomy(without_reuse):
    with filled_cluster(2 << 30) as cluster:
        yield cluster


@pytest.fixture
def nodes(cluster):
    before = cluster.nodes("coordinator") + cluster.nodes("worker")
    yield before
    assert [cluster.node(node.name).pid for node in before] == [node.pid for node in before]


def outcome(cluster, statement):
    try:
        return cluster.sql(statement)[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def cpu_seconds(nodes):
    return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in nodes)


@pytest.mark.parametrize("name", GREEDY | GREEDY_IN_KERNELS)
def test_a_greedy_statement_stays_within_the_flags_and_spares_its_neighbours(cluster, nodes, name):
    statement, answer = (GREEDY | GREEDY_IN_KERNELS)[name]
    if name in GREEDY_IN_KERNELS:
        assert any("fused" in line.lower() for (line,) in cluster.sql(f"EXPLAIN {statement}"))
    with Peaks(nodes) as peaks, ThreadPoolExecutor() as pool, cluster.connect() as neighbour:
        greedy = pool.submit(outcome, cluster, statement)
        while not greedy.done():
            assert neighbour.execute(DASHBOARD).fetchall() == DASHBOARD_ROWS
            time.sleep(0.02)
    assert greedy.result() in (answer, "53200")
    assert max(peaks.by_name.values()) < FLAG * 1.25, peaks.by_name
    assert cluster.sql(DASHBOARD) == DASHBOARD_ROWS


def test_freed_memory_goes_back(cluster, nodes):
    for name in ("mode", "window"):
        assert outcome(cluster, GREEDY[name][0]) == "53200"
    statement, answer = GREEDY["reservoir_quantile"]  # It fits if its partitions are small enough.
    assert outcome(cluster, statement) in (answer, "53200")
    wait_until(lambda: all(private_bytes(node.pid) < FLAG / 2 for node in nodes), "memory to go back", 20)


@pytest.mark.parametrize("name", ENDLESS)
def test_a_timeout_ends_the_work_on_every_node(cluster, nodes, name):
    assert_timeout_ends_the_work(cluster, nodes, ENDLESS[name])


def test_a_timeout_ends_a_search_in_a_list_that_needs_more_memory(roomy):
    statement = "SELECT count(*) FILTER (list_contains(range(3000000), -id - 1)) FROM t"
    assert_timeout_ends_the_work(roomy, roomy.nodes("coordinator") + roomy.nodes("worker"), statement)


def assert_timeout_ends_the_work(cluster, nodes, statement):
    with cluster.connect() as db:
        db.execute("SET statement_timeout = '300ms'")
        before = cpu_seconds(nodes)
        with pytest.raises(psycopg.errors.QueryCanceled):
            db.execute(statement)
        at_error = cpu_seconds(nodes)

    def has_stopped():
        so_far = cpu_seconds(nodes)
        # In processor time, which a busy host does not stretch. The workers have four threads.
        assert so_far - before < 4 * 0.3 + 1
        assert so_far - at_error < 1  # For work on one thread, the promised second.
        time.sleep(0.5)
        return cpu_seconds(nodes) - so_far < 0.1

    time.sleep(1)
    wait_until(has_stopped, "the work to stop")


@pytest.mark.parametrize(("term", "word", "count"), [("a = {}", " OR ", 10), ("a <> {} + 1", " AND ", 1)])
def test_long_chains_of_conditions_are_planned_in_linear_time(cluster, nodes, term, word, count):
    def chain(terms):
        return "SELECT count(*) FROM ten WHERE " + word.join(map(term.format, range(terms)))

    def cost(terms):
        before = cpu_seconds(nodes)
        cluster.sql(f"EXPLAIN {chain(terms)}")
        return cpu_seconds(nodes) - before

    assert outcome(cluster, chain(2000)) == count
    assert cost(32_000) < 20 * max(cost(4000), 0.05)


@pytest.mark.parametrize(("term", "word", "count"), [("a = {}", " OR ", 10), ("a <> {} + 1", " AND ", 1)])
@pytest.mark.parametrize("reuse", ["off", "on"])
def test_long_chains_of_conditions_run_in_linear_time(roomy, term, word, count, reuse):
    processes = [psutil.Process(node.pid) for node in roomy.nodes("coordinator") + roomy.nodes("worker")]

    def cost(terms):
        """Without the kernel's time, which depends on how much of the memory is new."""
        before = sum(process.cpu_times().user for process in processes)
        with roomy.connect(options=f"-c result_reuse={reuse}") as db:
            chain = word.join(map(term.format, range(terms)))
            assert db.execute(f"SELECT count(*) FROM ten WHERE {chain}").fetchall() == [(count,)]
        return sum(process.cpu_times().user for process in processes) - before

    assert cost(16_000) < 20 * max(cost(2000), 0.1)
