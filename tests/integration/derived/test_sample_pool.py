"""The samples in the store only guide choices, so neither they nor their damage may cost anything else."""

import contextlib
import re
import secrets
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from tests.integration.derived.test_choices import chosen_for, pooled
from tests.integration.store.test_full_store import FULL, Quota
from tests.support.bucket import Bucket
from tests.support.intercepted_lake import InterceptedLake
from tools.local_cluster import wait_until

TABLE = """CREATE TABLE t WITH (auto_compact = false) AS
    SELECT (i % 40)::INT AS shop, (hash(i) % 100)::INT AS amount, (i % 7)::TEXT AS note FROM range(4100000) r(i)"""
BY_SHOP = "SELECT shop, sum(amount) FROM t GROUP BY shop"
HEADER_BYTES = 9
MB = 1 << 20


def with_table(cluster):
    db = cluster.connect(options="-c result_reuse=off")
    db.execute(TABLE)
    return db


def samples(cluster):
    [key] = pooled(cluster)
    return pa.input_stream(pa.py_buffer(Bucket(cluster, "varve").request("GET", key)[HEADER_BYTES:]), "zstd").read()


@pytest.fixture
def sampled(make_cluster):
    cluster = make_cluster(workers=1)
    with with_table(cluster) as db:
        wait_until(lambda: db.execute(BY_SHOP) and pooled(cluster), "the first samples")
        yield cluster, db


@pytest.mark.parametrize(("constant_bytes", "queries", "most_mb"), [(400_000, 30, 1), (30_000, 1500, 17)])
def test_long_constants_do_not_swell_the_pool(sampled, constant_bytes, queries, most_mb):
    cluster, db = sampled
    query = "SELECT count(greatest(note, '{}')) FROM t WHERE shop = 1"
    for _ in range(queries):
        db.execute(query.format(secrets.token_hex(constant_bytes // 2)))
    wait_until(lambda: db.execute(query.format("the last")) and b"the last" in samples(cluster), "the last sample")
    assert len(samples(cluster)) < most_mb * MB


@pytest.mark.parametrize("size", [0, 100, 400 * MB])
def test_a_damaged_pool_is_gathered_anew(sampled, size):
    cluster, db = sampled

    def peak_mb():
        status = Path(f"/proc/{cluster.nodes('coordinator')[0].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10

    before = peak_mb()
    Bucket(cluster, "varve").request("PUT", pooled(cluster)[0], body=bytes(size))
    chosen = wait_until(lambda: db.execute(BY_SHOP) and chosen_for(cluster, "t"), "a choice", timeout_s=150)
    assert chosen == ["BY shop: sum(amount)"]
    assert peak_mb() - before < 200


def test_a_dropped_tables_samples_go_without_another_query(sampled):
    cluster, db = sampled
    db.execute("DROP TABLE t")
    wait_until(lambda: not pooled(cluster), "the sweep")


def test_samples_leave_a_full_stores_last_room_to_the_log(make_cluster):
    reads = []

    def intercept(request):
        if request.method == "GET" and "/meta/samples/" in request.path.partition("?")[0]:
            reads.append(request)
        return quota(request)

    def code_of_a_write():
        try:
            cluster.sql("CREATE OR REPLACE TABLE small AS SELECT 1")
        except psycopg.Error as error:
            return error.sqlstate

    with contextlib.closing(InterceptedLake(make_cluster(workers=1))) as lake:
        quota, lake.intercept = Quota(lake, FULL), intercept
        cluster = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
        db = with_table(cluster)
        quota.fill()
        wait_until(lambda: code_of_a_write() == "53100", "a full store")
        # The log may not know yet. Only a write that is already under way at the release cannot stand back.
        wait_until(lambda: "database/meta/reserve" not in lake.bucket.list("database/meta/reserve"), "the release")
        wait_until(lambda: db.execute(BY_SHOP) and len(reads) > 1, "two tries to pool")
        assert lake.bucket.list("database/meta/samples/") == []
        quota.limit = float("inf")
        wait_until(lambda: code_of_a_write() is None, "a write")
        wait_until(lambda: db.execute(BY_SHOP) and lake.bucket.list("database/meta/samples/"), "samples")
