"""Wrong answers that similar systems have given, tried on a running cluster."""

import itertools
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.disk_cache import damage_entries
from tests.support.sessions import version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 3, "coordinators": 2, "gc_interval": "200ms"}


@pytest.fixture(scope="module")
def sessions(cluster):
    """On one worker and on three, with and without reuse."""
    cluster.sql("CREATE WAREHOUSE lone SIZE = 1")
    cluster.wait_for_workers(1, "lone")
    settings = itertools.product(["main", "lone"], ["on", "off"])
    opened = [cluster.connect(options=f"-c warehouse={name} -c result_reuse={reuse}") for name, reuse in settings]
    yield opened
    for session in opened:
        session.close()


def answer(sessions, query, parameters=None):
    """Asks twice in every session, since the second answer may come from what the first left behind."""
    first, *others = (session.execute(query, parameters).fetchall() for session in sessions * 2)
    assert all(repr(other) == repr(first) for other in others), query
    return first


def count(sessions, table, condition, parameters=None):
    """With pruning, and with a condition that no statistics can decide."""
    pruned = answer(sessions, f"SELECT count(*) FROM {table} WHERE {condition}", parameters)
    assert answer(sessions, f"SELECT count(*) FROM {table} WHERE hash({condition}) = hash(true)", parameters) == pruned
    return pruned[0][0]


def test_nan_lies_outside_a_files_bounds(cluster, sessions):
    cluster.sql("CREATE TABLE floats AS SELECT unnest(['7', 'NaN', '7']::DOUBLE[]) AS x")
    assert [count(sessions, "floats", condition) for condition in ("x <> 7", "x > 100", "x = 7")] == [1, 1, 2]
    assert math.isnan(answer(sessions, "SELECT max(x) FROM floats")[0][0])
    cluster.sql("DELETE FROM floats WHERE x = 7")
    assert count(sessions, "floats", "x > 100") == 1


@pytest.mark.parametrize(
    ("type", "prefix"), [("TEXT", "a" * 300), ("TEXT", "a" + "€" * 100), ("TEXT", "€" * 100), ("BLOB", b"\xff" * 300)]
)
def test_values_are_longer_than_their_bounds(cluster, sessions, type, prefix):
    low, high = (prefix + (end if type == "TEXT" else end.encode()) for end in "by")
    cluster.sql(f"CREATE OR REPLACE TABLE texts (x {type})")
    cluster.sql("INSERT INTO texts VALUES (%s), (%s)", [low, high])
    assert [count(sessions, "texts", "x = %s", [value]) for value in (low, high, prefix)] == [1, 1, 0]
    assert answer(sessions, "SELECT min(x), max(x) FROM texts") == [(low, high)]
    cluster.sql("DELETE FROM texts WHERE x <= %s", [low])
    assert answer(sessions, "FROM texts") == [(high,)]


def test_a_file_has_no_statistics_for_an_added_column(cluster, sessions):
    cluster.sql("CREATE TABLE grown AS FROM range(2) r(k)")
    cluster.sql("ALTER TABLE grown ADD c INTEGER")
    cluster.sql("INSERT INTO grown VALUES (2, 7)")
    conditions = ("c IS NULL", "c <> 7", "c IS DISTINCT FROM 7")
    assert [count(sessions, "grown", condition) for condition in conditions] == [2, 0, 2]
    assert answer(sessions, "SELECT count(c) FROM grown") == [(1,)]


def test_a_scan_that_was_cut_short_is_not_taken_for_a_whole_one(cluster, sessions):
    options = "file_rows = 100, auto_compact = false"
    cluster.sql(f"CREATE TABLE keyed WITH ({options}) AS SELECT n, n % 100 + 1 AS k FROM range(1000) r(n)")
    grouped, whole = "SELECT k, count(*) FROM keyed GROUP BY k", [(key, 10) for key in range(1, 101)]
    # One value takes ten times the timeout, however many threads there are.
    costly = "SELECT k, count(*) FROM keyed WHERE md5(repeat(k::VARCHAR, if(n = 0, 60000000, 1))) <> '' GROUP BY k"
    for session in sessions:
        assert [rows for _, rows in session.execute(f"{grouped} LIMIT 3")] == [10] * 3
        assert session.execute(f"{grouped} ORDER BY k LIMIT 3").fetchall() == whole[:3]
        assert sorted(session.execute(grouped)) == whole
    with cluster.connect(options="-c warehouse=lone -c statement_timeout=10") as session:
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute(costly)
        session.execute("SET statement_timeout = 0")
        assert sorted(session.execute(costly)) == whole


def test_damaged_caches_and_a_new_table_of_the_same_name(cluster):
    def totals():
        return [cluster.sql("SELECT count(*), sum(n) FROM again WHERE n % 7 >= 0", coordinator=c) for c in range(2)]

    cluster.sql("CREATE TABLE again WITH (file_rows = 1000) AS FROM range(9000) r(n)")
    assert totals() == [[(9000, sum(range(9000)))]] * 2
    chosen, damaged, entries = random.Random(1), 0, 0
    for worker in (node for node in cluster.nodes("worker") if "main" in node.name):
        cluster.stop_node(worker.name)
        entries += damage_entries(worker.dir, random.Random(2))
        for path in (path for path in worker.dir.rglob("*") if path.is_file() and path.suffix not in (".log", ".lock")):
            if content := bytearray(path.read_bytes()):
                content[chosen.randrange(len(content))] ^= 0xFF
                path.write_bytes(content)
                damaged += 1
        cluster.start_node(worker.name)
    assert min(damaged, entries) >= 9
    cluster.wait_for_workers(3)
    with cluster.connect(options="-c result_reuse=off") as session:
        assert session.execute("SELECT sum(n) FROM again WHERE n % 7 >= 0").fetchall() == [(sum(range(9000)),)]
    cluster.sql("DROP TABLE again")
    cluster.sql("CREATE TABLE again WITH (file_rows = 1000) AS FROM range(5, 9005) r(n)")
    assert totals() == [[(9000, sum(range(5, 9005)))]] * 2


def test_an_old_file_ages_from_its_compaction(cluster):
    retention_s = 2
    cluster.sql(f"CREATE TABLE aged (n BIGINT) WITH (retention = '{retention_s}s', auto_compact = false)")
    with cluster.connect() as writer, cluster.connect(1) as reader:
        for n in range(3):
            writer.execute(f"INSERT INTO aged VALUES ({n})")
        past = f"SELECT sum(n) FROM aged AT (VERSION => {version(writer)})"
        time.sleep(retention_s + 0.5)
        reader.execute("BEGIN")
        reader.execute("SELECT 1 FROM sys.tables")
        sent = time.monotonic()
        writer.execute("OPTIMIZE aged")

        def is_refused():
            try:
                assert writer.execute(past).fetchall() == [(3,)]
            except psycopg.Error as error:
                return error.sqlstate
            return None

        assert wait_until(is_refused, "the version to expire") == "72000"
        assert time.monotonic() - sent >= retention_s
        assert reader.execute("SELECT sum(n) FROM aged").fetchall() == [(3,)]


def test_a_stampede_after_a_resize_outlives_its_canceled_leader(make_cluster):
    cluster = make_cluster(workers=2, store_latency_ms=20, store_error_rate=0.02)
    cluster.sql("CREATE TABLE t WITH (file_rows = 1000, auto_compact = false) AS FROM range(30000) r(n)")
    cluster.empty_caches()
    cluster.resize(3)
    query = "SELECT sum(n) FROM t WHERE n % 7 >= 0"
    with cluster.connect() as leader, ThreadPoolExecutor(20) as pool:
        cluster.pause("store")
        led = pool.submit(leader.execute, query)
        wait_until(lambda: cluster.sql("FROM sys.queries WHERE sql = %s", [query]), "the first query to begin")
        answers = pool.map(lambda _: cluster.sql(query), range(19))
        leader.cancel_safe()
        assert isinstance(led.exception(), psycopg.errors.QueryCanceled)
        cluster.resume("store")
        assert list(answers) == [[(sum(range(30000)),)]] * 19


@pytest.mark.parametrize(("restarts", "sqlstate"), [(False, "58030"), (True, "58P01")])
def test_a_file_that_the_store_has_lost_fails_the_query(make_cluster, restarts, sqlstate):
    cluster = make_cluster(workers=2)
    cluster.sql("CREATE TABLE t WITH (file_rows = 100, auto_compact = false) AS FROM range(300) r(n)")
    key = cluster.sql("SELECT min(object_key) FROM sys.files")[0][0].encode()
    cluster.empty_caches()
    objects = cluster.node("store").dir.rglob("objects/*")
    next(path for path in objects if key + b"PAR1" in path.read_bytes()).unlink()
    if restarts:
        cluster.kill("store")
        cluster.start_node("store")
    with pytest.raises(psycopg.Error) as failure:
        cluster.sql("SELECT sum(n) FROM t WHERE n % 7 >= 0")
    assert failure.value.sqlstate == sqlstate
