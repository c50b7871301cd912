"""The main job, with MinIO in place of the stand-in store."""

import os
import secrets
import socket
import subprocess

import duckdb
import pytest

from tests.faults.store_listing import table_files
from tests.support import minio

STORE = "s3://varve/db"


@pytest.fixture
def endpoint(tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "tester")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secrets.token_hex(16))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    server = subprocess.Popen(minio.command(tmp_path, address), env=os.environ | minio.environment(os.environ))
    try:
        minio.make_bucket(f"http://{address}", "varve", os.environ)
        yield f"http://{address}"
    finally:
        server.kill()
        server.wait()


def test_the_main_job(endpoint, make_cluster, tmp_path):
    cluster = make_cluster(store=STORE, store_endpoint=endpoint)
    sales = tmp_path / "sales.parquet"
    duckdb.sql("SELECT range % 10 AS store, range AS amount FROM range(100000)").write_parquet(str(sales))
    total, once = "SELECT sum(amount) FROM sales {} WHERE store = 0", 499_950_000
    first = cluster.load("sales", sales, request_id="first")
    assert cluster.load("sales", sales, request_id="first") == first
    cluster.load("sales", sales)
    cluster.resize(3)
    assert cluster.sql(total.format("")) == [(2 * once,)]
    cluster.sql("DELETE FROM sales WHERE store = 0")

    cluster.kill_all()
    cluster.empty_caches()
    assert cluster.sql(total.format("")) == [(None,)]
    assert cluster.sql(total.format(f"AT (VERSION => {first})")) == [(once,)]
    assert cluster.sql("SELECT sum(bytes_from_store) > 0 FROM sys.queries") == [(True,)]
    live = {key for (key,) in cluster.sql("SELECT object_key FROM sys.files")}
    assert live and live < set(table_files(endpoint, STORE))
