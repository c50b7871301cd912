"""A coordinator whose folder is a small file system of its own."""

import shutil
import subprocess

import duckdb
import pytest

from tests.support.cluster import Cluster

CLUSTER_OPTIONS = {"coordinator_memory": "512MB"}
SMALL_DISK = ["unshare", "--mount", "--map-root-user", "sh", "-c", 'mount -t tmpfs -o size=24m none "$0" && exec "$@"']
ROWS = 500_000
FILES = 16


@pytest.fixture(scope="module", autouse=True)
def small_disk(cluster):
    prefix = [*SMALL_DISK, str(cluster.node("coordinator-0").dir)]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user namespaces")
    cluster.stop_node("coordinator-0")
    Cluster(cluster.dir, prefix=prefix).start_node("coordinator-0")
    cluster.wait_for_workers(2)


def load(cluster, folder, key, value):
    """Into a new table of one row. The files are far smaller than their rows, unless `value` is random."""
    columns = ", ".join(f"({value})::BIGINT AS v{i}" for i in range(8))
    query = f"SELECT ({key})::BIGINT AS k, {columns} FROM range($1, $2) r(i)"
    cluster.sql(f"CREATE OR REPLACE TABLE t WITH (cluster_by = 'k') AS {query}".replace("$1, $2", "1"))
    files = [folder / f"{number}.parquet" for number in range(FILES)]
    for number, file in enumerate(files):
        duckdb.execute(f"COPY ({query}) TO '{file}' (COMPRESSION zstd)", [number * ROWS, (number + 1) * ROWS])
    return cluster.varve("load", "t", *reversed(files), check=False)


@pytest.mark.parametrize(
    ("key", "value"),
    [("i // 1000", "if(i % 8 = 0, hash(i) >> 1, 0)"), ("i % 1000", "i // 100000")],
    ids=["input", "sort"],
)
def test_a_load_that_fills_the_disk_says_so_and_leaves_it_empty(cluster, tmp_path, key, value):
    result = load(cluster, tmp_path, key, value)
    assert "53100" in result.stderr, result.stderr
    node = cluster.node("coordinator-0")
    assert shutil.disk_usage(f"/proc/{node.pid}/root{node.dir}").used < 1e6
    cluster.sql("INSERT INTO t (k) VALUES (1)")
    assert cluster.sql("SELECT count(*) FROM t") == [(2,)]


@pytest.mark.parametrize("key", ["i // 1000", f"i // {ROWS} * 1000 - i % {ROWS} // 1000"], ids=["in order", "apart"])
def test_files_that_do_not_overlap_need_no_room_to_be_sorted(cluster, tmp_path, key):
    result = load(cluster, tmp_path, key, "i // 100000")
    assert result.returncode == 0, result.stderr
    assert cluster.sql("SELECT count(*) FROM t") == [(FILES * ROWS + 1,)]
