"""The main job, with MinIO in place of the stand-in store."""

import os
import secrets
import socket
import subprocess

import duckdb
import psycopg
import pytest

from tests.faults.store_listing import table_files
from tests.support import minio
from tests.support.cluster import wait_until

STORE = "s3://varve/db"


@pytest.fixture
def endpoint(tmp_path, monkeypatch, request):
    """A test may give the size of MinIO's disk as the parameter."""
    folder, prefix = tmp_path / "minio", []
    folder.mkdir()
    if size := getattr(request, "param", None):
        mount = f'mount -t tmpfs -o size={size} none {folder} && exec "$@"'
        prefix = ["unshare", "--mount", "--map-root-user", "sh", "-c", mount, "sh"]
        if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
            pytest.skip("needs user namespaces")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "tester")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secrets.token_hex(16))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    server = subprocess.Popen(
        [*prefix, *minio.command(folder, address)], env=os.environ | minio.environment(os.environ)
    )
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


@pytest.mark.parametrize("endpoint", ["60m"], indirect=True)
def test_a_drop_frees_a_full_disk(endpoint, make_cluster):
    cluster = make_cluster(store=STORE, store_endpoint=endpoint, workers=1, gc_interval="1s")
    db = cluster.connect()

    def refusal_of(statement):
        try:
            db.execute(statement)
        except psycopg.errors.DiskFull as error:
            return str(error)

    db.execute(
        "CREATE TABLE large WITH (retention = 0, auto_compact = false) AS SELECT hash(range) FROM range(1500000)"
    )
    for count in (1_000_000, 100_000, 10_000):
        insert = f"INSERT INTO large SELECT hash(range) FROM range({count})"
        wait_until(lambda insert=insert: refusal_of(insert), "a refusal")
    # This writes no file, so only the log can refuse it.
    wait_until(lambda: refusal_of("CREATE OR REPLACE TABLE small (n INT)"), "a full log")
    db.execute("DROP TABLE large")
    wait_until(lambda: not refusal_of("CREATE OR REPLACE TABLE small AS SELECT 1"), "a write")
    cluster.down()
