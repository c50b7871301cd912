"""Rows of any width within the limits, and any number of small loads, fit the least memory that a node may get."""

import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.metrics import metrics
from tests.support.s3 import put_object

LEAST = "256MB"
CLUSTER_OPTIONS = {"workers": 1, "worker_memory": LEAST, "coordinator_memory": LEAST}
CLUSTER_OPTIONS |= {"copy_from": "s3://lake", "copy_to": "s3://lake"}
INPUT_BYTES = 100_000_000
ROW_BYTES = [10, 230, 1000, 100_000, 1_999_000]
TOTALS = "SELECT count(*), sum(id), sum(strlen(s)) FROM t"


def texts(width):
    """They do not compress."""
    count = min(INPUT_BYTES // width, 3_000_000)
    noise = random.Random(width).randbytes(count * width // 2).hex()
    return [noise[start : start + width] for start in range(0, len(noise), width)]


def totals(values):
    return [(len(values), sum(range(len(values))), sum(map(len, values)))]


def create(cluster, options=""):
    cluster.sql(
        f"CREATE OR REPLACE TABLE t (id BIGINT, s VARCHAR) WITH (retention = '0s', auto_compact = false{options})"
    )


@pytest.mark.parametrize("width", ROW_BYTES)
def test_csv_of_any_width(cluster, tmp_path, width):
    values = texts(width)
    content = ("id,s\n" + "".join(f"{number},{text}\n" for number, text in enumerate(values))).encode()
    (tmp_path / "in.csv").write_bytes(content)
    put_object(cluster, "lake/in.csv", content)
    for options in ["", ", cluster_by = 's'"]:
        cluster.sql("DROP TABLE IF EXISTS t")
        create(cluster, options)
        cluster.load("t", tmp_path / "in.csv")
        assert cluster.sql(TOTALS) == totals(values)
        create(cluster, options)
        cluster.sql("COPY t FROM 's3://lake/in.csv'")
        assert cluster.sql(TOTALS) == totals(values)
    (tmp_path / "in.csv").unlink()


@pytest.mark.parametrize("width", [1000, 100_000])
def test_wide_rows_pass_through_parquet(cluster, tmp_path, width):
    values = texts(width)
    table = pa.table({"id": range(len(values)), "s": values})
    pq.write_table(table, tmp_path / "in.parquet", write_batch_size=16)
    cluster.sql("DROP TABLE IF EXISTS t")
    cluster.load("t", tmp_path / "in.parquet")
    cluster.sql(f"COPY t TO 's3://lake/out-{width}/'")
    create(cluster)
    cluster.sql(f"COPY t FROM 's3://lake/out-{width}/*'")
    assert cluster.sql(TOTALS) == totals(values)


def test_a_small_node_never_holds_a_whole_table_file(make_cluster, tmp_path):
    own = make_cluster(**CLUSTER_OPTIONS, store_latency_ms=50)
    (coordinator,) = own.nodes("coordinator")
    values = texts(1000)
    (tmp_path / "in.csv").write_text("id,s\n" + "".join(f"{number},{text}\n" for number, text in enumerate(values)))
    create(own)
    allocated = []
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(own.load, "t", tmp_path / "in.csv")
        while not wait([load], timeout=0.02).done:
            allocated.append(metrics(coordinator)["varve_memory_allocated_bytes"])
        load.result()
    assert own.sql(TOTALS) == totals(values)
    assert max(allocated) < INPUT_BYTES


def test_small_files_wait_on_disk_for_a_slow_store(make_cluster):
    own = make_cluster(**CLUSTER_OPTIONS)
    (store,) = own.nodes("store")
    own.sql("CREATE TABLE t (a UBIGINT, b UBIGINT) WITH (file_rows = 800000)")
    own.sql("INSERT INTO t VALUES (1, 1)")
    with ThreadPoolExecutor(1) as pool:
        os.kill(store.pid, signal.SIGSTOP)
        try:
            load = pool.submit(own.sql, "INSERT INTO t SELECT hash(range), hash(-range) FROM range(30000000)")
            wait([load], timeout=5)
        finally:
            os.kill(store.pid, signal.SIGCONT)
        load.result()
    assert own.sql("SELECT count(*) FROM t") == [(30_000_001,)]


def test_vectors(cluster, tmp_path):
    numbers = np.random.default_rng(1).random(12_000 * 1536, np.float32)
    pq.write_table(pa.table({"v": pa.FixedSizeListArray.from_arrays(numbers, 1536)}), tmp_path / "in.parquet")
    cluster.load("vectors", tmp_path / "in.parquet")
    assert cluster.sql("SELECT count(*) FROM vectors") == [(12_000,)]


def test_a_query_that_makes_wide_rows(cluster):
    create(cluster)
    cluster.sql("INSERT INTO t SELECT i, repeat(md5(i::TEXT), 32) FROM range(200000) r(i)")
    assert cluster.sql(TOTALS) == [(200_000, sum(range(200_000)), 200_000 * 1024)]


@pytest.mark.parametrize("rows", [1, 3000])
def test_many_small_loads_at_once(cluster, rows):
    create(cluster)
    put_object(cluster, "lake/small.csv", b"id,s\n" + b"".join(b"%d,%0100d\n" % (n, n) for n in range(rows)))
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(cluster.sql, ["COPY t FROM 's3://lake/small.csv'"] * 256))
    assert cluster.sql("SELECT count(*) FROM t") == [(256 * rows,)]


def test_many_loads_of_long_arrays_at_once(cluster):
    cluster.sql("CREATE TABLE embeddings (v DOUBLE[3072])")
    put_object(cluster, "lake/embeddings.csv", f'v\n"{[0.5] * 3072}"\n'.encode() + b"\n" * 19)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(cluster.sql, ["COPY embeddings FROM 's3://lake/embeddings.csv'"] * 64))
    assert cluster.sql("SELECT count(*) FROM embeddings") == [(64 * 20,)]


@pytest.mark.parametrize("length, rows", [(3072, "VALUES ('{}')"), (1536, "SELECT '{}'")])
def test_many_inserts_of_long_arrays_at_once(make_cluster, length, rows):
    own = make_cluster(workers=1, coordinator_memory=LEAST)
    own.sql(f"CREATE TABLE embeddings (v DOUBLE[{length}])")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(own.sql, [f"INSERT INTO embeddings {rows.format([0.5] * length)}"] * 16))
    assert own.sql("SELECT count(*) FROM embeddings") == [(16,)]


def test_one_long_array_fits_any_statement(make_cluster):
    own = make_cluster(workers=1, coordinator_memory=LEAST)
    own.sql("CREATE TABLE given (id INT, v DOUBLE[3072]); CREATE TABLE kept (id INT, v DOUBLE[3072])")
    own.sql(f"INSERT INTO given VALUES (1, '{[0.5] * 3072}')")
    own.sql("INSERT INTO kept FROM given")
    own.sql("MERGE INTO kept k USING given g ON k.id = -g.id WHEN NOT MATCHED THEN INSERT VALUES (2, g.v)")
    assert own.sql("FROM kept ORDER BY id LIMIT 3") == [(1, [0.5] * 3072), (2, [0.5] * 3072)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT v FROM embeddings WHERE random() < 2 LIMIT 1",
        "SELECT v FROM embeddings ORDER BY rank() OVER (ORDER BY random())",
        "SELECT list_extract(l, 2) FROM (SELECT [v, v, v] AS l FROM embeddings WHERE random() < 2 LIMIT 1)",
        "SELECT DISTINCT v FROM embeddings WHERE random() < 2",
        "SELECT first(v) FROM embeddings GROUP BY random()",
    ],
)
def test_many_queries_of_long_arrays_at_once(make_cluster, query):
    own = make_cluster(workers=1, coordinator_memory=LEAST)
    own.sql("CREATE TABLE embeddings (v DOUBLE[3072])")
    own.sql(f"INSERT INTO embeddings VALUES ('{[0.5] * 3072}')")
    with ThreadPoolExecutor(32) as pool:
        assert all(rows == [([0.5] * 3072,)] for rows in pool.map(own.sql, [query] * 500))


def test_duckdb_s_pages_of_100_mb(make_cluster, tmp_path):
    note = " || ".join(f"md5((i * 32 + {part})::TEXT)" for part in range(32))
    duckdb.sql(f"COPY (SELECT i AS id, {note} AS s FROM range(370000) r(i)) TO '{tmp_path}/in.parquet'")
    own = make_cluster(workers=1, coordinator_memory="2GB")
    own.load("t", tmp_path / "in.parquet")
    (tmp_path / "in.parquet").unlink()
    assert own.sql(TOTALS) == [(370_000, sum(range(370_000)), 370_000 * 1024)]


@pytest.mark.parametrize("options", ["COMPRESSION snappy", "COMPRESSION lz4", "PARQUET_VERSION v2"])
def test_pages_of_100_mb_on_a_small_node(cluster, tmp_path, options):
    note = " || ".join(f"md5((i * 32 + {part})::TEXT)" for part in range(32))
    rows = f"SELECT i AS id, {note} AS s FROM range(130000) r(i)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/in.parquet' ({options})")
    create(cluster)
    cluster.load("t", tmp_path / "in.parquet")
    (tmp_path / "in.parquet").unlink()
    assert cluster.sql(TOTALS) == [(130_000, sum(range(130_000)), 130_000 * 1024)]


def test_pyarrow_s_dictionary_of_wide_values_on_a_small_node(cluster, tmp_path):
    values = texts(100_000)
    pq.write_table(pa.table({"id": range(len(values)), "s": values}), tmp_path / "in.parquet")
    create(cluster)
    cluster.load("t", tmp_path / "in.parquet")
    (tmp_path / "in.parquet").unlink()
    assert cluster.sql(TOTALS) == totals(values)
