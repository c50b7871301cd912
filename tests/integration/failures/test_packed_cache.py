"""Columns of random shapes come back from the cache's extents as they went in, also after kills and damage."""

import random

import duckdb
import pytest

from tests.support.cluster import wait_until
from tests.support.disk_cache import FORM, cached_names

pytestmark = pytest.mark.usefixtures("without_reuse")
WORKER = "worker-main-0"
ROWS = 250_000
ROW_GROUPS = 3
SHAPES = [
    "{noise} % {size}",
    "n * {size} + {noise} % 3",
    "(n // 5 * 7919) % {size} - 1000",
    "CASE WHEN {noise} % 9 = 0 THEN {noise} % {size} ELSE 0 END",
    "nullif({noise} % 7, 3) * {size}",
    "({noise} % {size} - 50)::DOUBLE / 100",
    "({noise} % {size})::DOUBLE / 7",
    "'kind ' || nullif({noise} % 40, 1)",
    "'a line of text, number ' || {noise}",
]


@pytest.mark.parametrize("page_cache_mb", [0, 1000])
def test_a_restarted_worker_answers_from_its_extents(make_cluster, page_cache_mb):
    rng = random.Random(page_cache_mb)
    cluster = make_cluster(workers=1, dialect="duckdb", env={"VARVE_PAGE_CACHE_MB": str(page_cache_mb)})
    columns = {
        f"c{number}": shape.format(
            noise=f"(hash(n, {number}) >> 2)::BIGINT", size=rng.randrange(3, 4 << rng.randrange(40))
        )
        for number, shape in enumerate(SHAPES * 2)
    }
    listed = ", ".join(f"{shape} AS {name}" for name, shape in columns.items())
    oracle = duckdb.connect()
    for database in (cluster, oracle):
        database.sql(f"CREATE TABLE t AS SELECT n, {listed} FROM range({ROWS}) r(n)")

    def check(first=0, last=ROWS):
        for name in columns:
            query = f"SELECT count({name}), sum(hash(n, {name}) % 1000003) FROM t WHERE n BETWEEN {first} AND {last}"
            assert cluster.sql(query) == oracle.sql(query).fetchall(), (columns[name], query)

    def fetched_after_a_kill():
        before = cluster.status()["store"]["data_bytes_read"]
        old = cluster.kill(WORKER)
        wait_until(lambda: cluster.node(WORKER).pid not in (None, old), "a replacement")
        cluster.wait_for_workers(1)
        check(*sorted(rng.sample(range(ROWS), 2)))
        check()
        return cluster.status()["store"]["data_bytes_read"] - before

    check()
    assert len(cached_names(cluster.node(WORKER), FORM)) >= ROW_GROUPS * len(columns)
    assert fetched_after_a_kill() == 0
    assert "cache disk fault" not in cluster.node(WORKER).log()

    for path in cluster.node(WORKER).dir.glob("data/cache/*"):
        with path.open("r+b") as file:
            for _ in range(20):
                file.seek(rng.randrange(path.stat().st_size - 6))
                file.write(b"damage")
    assert fetched_after_a_kill() > 0
    assert fetched_after_a_kill() == 0
