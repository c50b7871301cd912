"""A store that takes seconds for every answer slows the cluster down, but does not stop it."""

import contextlib
import time

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.intercepted_lake import InterceptedLake

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture
def lake(cluster):
    with contextlib.closing(InterceptedLake(cluster)) as lake:
        yield lake


def start_slow(make_cluster, lake, prefix, seconds):
    options = lake.cluster_options() | {"copy_from": None, "copy_to": None, "store": f"s3://lake/{prefix}"}
    slow = make_cluster(workers=1, gc_interval="2h", lease_timeout="10h", **options)
    slow.sql("CREATE TABLE t AS SELECT 1 AS n")
    lake.intercept = lambda _: time.sleep(seconds)
    return slow


def is_made(cluster, statement):
    with contextlib.suppress(psycopg.OperationalError):
        cluster.sql(statement)
        return True


def test_commits_are_acknowledged_and_a_coordinator_joins(make_cluster, lake):
    slow = start_slow(make_cluster, lake, "joined", 2.1)
    slow.kill("coordinator-0")
    slow.start_node("coordinator-0")
    wait_until(lambda: is_made(slow, "CREATE OR REPLACE VIEW v AS SELECT 1"), "an acknowledged commit")
    lake.intercept = lambda _: None


def test_commits_are_acknowledged_on_a_store_that_takes_four_seconds(make_cluster, lake):
    slow = start_slow(make_cluster, lake, "slower", 4)
    try:
        slow.sql("CREATE VIEW v AS SELECT 1")
    finally:
        lake.intercept = lambda _: None


def test_commits_are_acknowledged_on_a_store_that_takes_over_five_seconds(make_cluster, lake):
    slow = start_slow(make_cluster, lake, "slowest", 5.5)
    try:
        slow.sql("CREATE VIEW v AS SELECT 1")
    finally:
        lake.intercept = lambda _: None


def test_replicas_that_start_on_a_store_that_takes_three_seconds_serve(make_cluster, lake):
    slow = start_slow(make_cluster, lake, "restarted", 3)
    try:
        for name in ("meta-0", "meta-1"):
            slow.kill(name)
            slow.start_node(name)
        wait_until(lambda: is_made(slow, "SELECT count(*) FROM t"), "a read", 180)
        slow.sql("INSERT INTO t VALUES (2)")
    finally:
        lake.intercept = lambda _: None
    assert slow.sql("SELECT sum(n) FROM t") == [(3,)]


def test_commits_are_acknowledged_if_only_writes_take_over_five_seconds(make_cluster, lake):
    slow = start_slow(make_cluster, lake, "writes", 0)
    lake.intercept = lambda request: time.sleep(5.5 * (request.method == "PUT"))
    try:
        wait_until(lambda: is_made(slow, "CREATE OR REPLACE VIEW v AS SELECT 1"), "an acknowledged commit")
    finally:
        lake.intercept = lambda _: None
