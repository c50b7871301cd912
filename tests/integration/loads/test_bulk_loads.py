"""COPY FROM 's3://...' of so much that the workers load it."""

import io
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.s3 import put_object
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"copy_from": "s3://lake/in", "workers": 3, "store_latency_ms": 20}
FILES, ROWS_EACH = 12, 1_000_000
TOTAL = FILES * ROWS_EACH
RIGHT = [(TOTAL, TOTAL * (TOTAL - 1) // 2, ROWS_EACH * sum(range(FILES)))]


@pytest.fixture(scope="module")
def lake(cluster):
    """Three shares' worth."""
    for day in range(FILES):
        numbers = np.random.default_rng(day).permutation(ROWS_EACH) + day * ROWS_EACH
        file = io.BytesIO()
        pq.write_table(pa.table({"n": numbers, "twice": 2 * numbers}), file, compression="none", use_dictionary=False)
        put_object(cluster, f"lake/in/sales/day={day:02}/part-0.parquet", file.getvalue())
    return "'s3://lake/in/sales/**'"


@pytest.fixture
def table(cluster):
    cluster.sql("DROP TABLE IF EXISTS t")
    cluster.sql("CREATE TABLE t (day INT, n BIGINT, twice BIGINT, note TEXT) WITH (cluster_by = 'n')")
    return lambda: cluster.sql("SELECT count(*), sum(n), sum(day) FROM t WHERE twice = 2 * n")


def fetching_workers(cluster):
    return [node.name for node in cluster.nodes("worker") if any(node.dir.glob("**/scratch/write/*/0"))]


def notices_of(cluster, statement):
    notices = []
    with cluster.connect() as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute(statement)
    return notices


def test_workers_load_sorted_files_in_one_commit_and_a_repeat_is_recognised(cluster, lake, table):
    load = f"SET request_id = 'bulk'; COPY t FROM {lake}"
    assert all("lacks" in notice for notice in notices_of(cluster, load))
    assert cluster.sql("SELECT max(files_counted) FROM sys.queries WHERE sql LIKE '%COPY t%'") == [(3,)]
    cluster.sql(load)
    assert table() == RIGHT
    assert cluster.sql("SELECT count(*) FROM sys.history WHERE table_name = 't' AND operation = 'LOAD'") == [(1,)]
    assert fetching_workers(cluster) == []
    assert "loaded before" in notices_of(cluster, "COPY t FROM 's3://lake/in/sales/day=03/*'")[-1]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_every_row_is_loaded_once_though_a_worker_is_lost(cluster, lake, table, fault):
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(cluster.sql, f"COPY t FROM {lake}")
        victim = wait_until(lambda: fetching_workers(cluster), "a worker at its share")[0]
        getattr(cluster, fault)(victim)
        loading.result()
    if fault == "pause":
        cluster.resume(victim)
    cluster.wait_for_workers(3)
    assert table() == RIGHT


def test_a_warehouse_without_workers_leaves_it_to_the_coordinator(cluster, lake, table):
    cluster.pause("host")
    cluster.sql("CREATE WAREHOUSE unstarted")
    cluster.sql(f"SET warehouse = unstarted; COPY t FROM {lake}")
    cluster.sql("DROP WAREHOUSE unstarted")
    cluster.resume("host")
    assert table() == RIGHT


def test_a_suspended_warehouse_is_woken_for_it(cluster, lake, table):
    cluster.sql("CREATE WAREHOUSE nightly SIZE = 1, SUSPEND_AFTER = '1s'")
    wait_until(lambda: cluster.sql("SELECT size FROM sys.warehouses WHERE name = 'nightly'") == [(0,)], "suspension")
    cluster.wait_for_workers(0, "nightly")
    cluster.sql(f"SET warehouse = nightly; COPY t FROM {lake}")
    cluster.sql("DROP WAREHOUSE nightly")
    assert table() == RIGHT
    assert cluster.sql("SELECT max(files_counted) > 0 FROM sys.queries WHERE warehouse = 'nightly'") == [(True,)]


def test_options_reach_the_workers_and_a_bad_row_commits_nothing(cluster):
    cluster.sql("CREATE TABLE prices (seen TIMESTAMPTZ, price DECIMAL(8, 2), note TEXT, unused INT)")
    lines = "31.01.2026 01:00;1.234,5;'é;'\n01.02.2026 01:00;-;-\n"
    put_object(cluster, "lake/in/csv/a", lines.encode("cp1252") * 700_000)
    load = """SET TimeZone = 'Europe/Berlin'; COPY prices (seen, price, note) FROM 's3://lake/in/csv/*'
              (FORMAT csv, DELIMITER ';', QUOTE '''', NULL '-', DECIMAL_COMMA true, ENCODING 'windows-1252',
               TIMESTAMPFORMAT '%d.%m.%Y %H:%M')"""
    cluster.sql(load)
    summary = "SELECT seen::TEXT, price::TEXT, note, count(*) FROM prices GROUP BY ALL ORDER BY 1"
    right = [("2026-01-31 00:00:00+00", "1234.50", "é;", 700_000), ("2026-02-01 00:00:00+00", None, None, 700_000)]
    assert cluster.sql(summary) == right
    put_object(cluster, "lake/in/csv/b", b"31.01.2026 01:00;1,234;x\n")
    with pytest.raises(psycopg.DataError, match=r's3://lake/in/csv/b: line 1, column "price"'):
        cluster.sql(load)
    assert cluster.sql(summary) == right
