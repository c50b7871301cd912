"""A cluster on a mock of S3 as it is commonly run: a role's keys, Object Lock, the bucket in the host name."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.support.cluster import CommandError, wait_until
from tests.support.metrics import get
from tests.support.strict_s3 import BUCKET, WEB_TOKEN, StrictS3


@pytest.fixture
def s3():
    with StrictS3() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("role", ["instance", "web-identity"])
def test_writes_and_cold_reads_go_on_through_new_keys_throttling_and_a_move(
    s3, make_cluster, monkeypatch, tmp_path, role
):
    (tmp_path / "token").write_text(WEB_TOKEN + "\n")
    monkeypatch.setenv("VARVE_STORE_ROLE", role)
    monkeypatch.setenv("VARVE_STORE_ROLE_URL", s3.url)
    monkeypatch.setenv("AWS_ROLE_ARN", "arn:aws:iam::1:role/analyst")
    monkeypatch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", str(tmp_path / "token"))
    cluster = make_cluster(store=f"s3://{BUCKET}/db", store_endpoint=s3.endpoint, workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    s3.generation += 1
    cluster.sql("INSERT INTO t VALUES (2)")
    replicas = cluster.nodes("meta")
    s3.throttles_the_log = True
    with ThreadPoolExecutor() as threads:
        commit = threads.submit(cluster.sql, "CREATE TABLE u (n INT)")
        wait_until(lambda: any("is throttling writes" in node.log() for node in replicas), "a warning")
        s3.throttles_the_log = False
        commit.result()
    s3.moved = True
    cluster.sql("INSERT INTO t VALUES (4)")
    monkeypatch.delenv("VARVE_STORE_ROLE")  # The cluster's folder remembers it.
    cluster = make_cluster(start=False, dir=cluster.dir, workers=1)
    cluster.empty_caches()
    s3.generation += 1
    assert cluster.sql("SELECT sum(n) FROM t") == [(7,)]
    cluster.down()


def start_with_a_role(s3, make_cluster, monkeypatch):
    monkeypatch.setenv("VARVE_STORE_ROLE", "instance")
    monkeypatch.setenv("VARVE_STORE_ROLE_URL", s3.url)
    cluster = make_cluster(store=f"s3://{BUCKET}/db", store_endpoint=s3.endpoint, workers=1)
    cluster.sql("CREATE TABLE t AS SELECT 1 AS n")
    return cluster


def test_replicas_report_a_stall_and_go_on_though_their_keys_fell_due_in_it(s3, make_cluster, monkeypatch):
    cluster = start_with_a_role(s3, make_cluster, monkeypatch)

    def health():
        return {get(node.metrics, "/health") for node in cluster.nodes("meta")}

    def commits():
        with contextlib.suppress(psycopg.Error):
            return cluster.sql("CREATE OR REPLACE TABLE u AS SELECT 2") == []

    s3.answers.clear()
    try:
        wait_until(lambda: health() == {(503, "this replica gets no answer from the object store\n")}, "an alarm", 30)
    finally:
        s3.answers.set()
    wait_until(commits, "a commit", 45)
    wait_until(lambda: health() == {(200, "ok\n")}, "healthy replicas")
    cluster.down()


def test_keys_are_renewed_when_the_store_says_that_they_have_expired(s3, make_cluster, monkeypatch):
    s3.life_of_keys_s = 3600
    cluster = start_with_a_role(s3, make_cluster, monkeypatch)
    s3.generation += 1
    cluster.sql("INSERT INTO t VALUES (2)")
    assert cluster.sql("SELECT sum(n) FROM t") == [(3,)]
    cluster.down()


def test_a_role_has_no_default_address(s3, make_cluster, monkeypatch):
    monkeypatch.setenv("VARVE_STORE_ROLE", "instance")
    with pytest.raises(CommandError, match="needs VARVE_STORE_ROLE_URL"):
        make_cluster(store=f"s3://{BUCKET}/db", store_endpoint=s3.endpoint)


def test_a_readable_secret_is_taken_only_on_request(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.down()
    (cluster.dir / "secrets/cluster-secret").chmod(0o644)
    with pytest.raises(CommandError, match="open to every user"):
        cluster.up()
    allowed = make_cluster(dir=cluster.dir, workers=1, env={"VARVE_ALLOW_READABLE_SECRETS": "1"})
    assert allowed.sql("SELECT 1") == [(1,)]


@pytest.mark.parametrize("saved", ["VARVE_STORE_ROLE=web-identity\nAWS_WEB_IDENTITY_TOKEN_FILE=/gone\n", ""])
def test_new_keys_do_not_need_the_old_ones(s3, make_cluster, monkeypatch, saved):
    cluster = start_with_a_role(s3, make_cluster, monkeypatch)
    cluster.down()
    (cluster.dir / "secrets/store-keys").write_text(saved)
    assert cluster.up().sql("FROM t") == [(1,)]
