"""COPY FROM 's3://...' against the stand-in store."""

import gzip
import io
from functools import partial

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.bucket import Bucket
from tests.support.s3 import put_object

CLUSTER_OPTIONS = {"copy_from": "s3://lake/in,s3://varve", "store_latency_ms": 5}


@pytest.fixture(scope="module")
def put(cluster):
    return partial(put_object, cluster)


def parquet(numbers):
    file = io.BytesIO()
    pq.write_table(pa.table({"N": numbers}), file, compression="none", use_dictionary=False)
    return file.getvalue()


def copied(cluster, rest):
    cluster.sql("CREATE OR REPLACE TABLE t (n BIGINT)")
    cluster.sql(f"COPY t FROM {rest}")
    return cluster.sql("SELECT count(*), sum(n) FROM t")[0]


def test_a_wildcard_loads_a_spark_folder_whole_and_a_repeat_is_noticed(cluster, put):
    for name in ["_SUCCESS", "k=1/.a.parquet.crc", "k=1_$folder$", "k=2/_committed_7"]:
        put("lake/in/spark/" + name, b"x")
    for name in ["k=1/a.parquet", "k=2/a.parquet", "_temporary/0/k=3/a.parquet"]:
        put("lake/in/spark/" + name, parquet([5]))
    cluster.sql("CREATE TABLE spark (k INT, n BIGINT)")
    with cluster.connect() as db:
        notices = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("COPY spark FROM 's3://lake/in/spark/**'")
        assert (cluster.sql("FROM spark ORDER BY k"), notices) == ([(1, 5), (2, 5)], [])
        db.execute("COPY spark FROM 's3://lake/in/spark/k=2/*'")
        [notice] = notices
        assert "k=2/a.parquet" in notice and "loaded before" in notice
    put("lake/in/spark/_delta_log/0.json", b"{}")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="deleted rows"):
        cluster.sql("COPY spark FROM 's3://lake/in/spark/**'")


@pytest.mark.parametrize("pattern", ["{}/*", "{}/part-*.parquet", "{}*/**"])
def test_an_unfinished_export_is_refused(cluster, put, pattern, tmp_path):
    folder = f"lake/in/{tmp_path.name}"
    put(f"{folder}/_STARTED", b"x")
    put(f"{folder}/part-000000.parquet", parquet([1]))
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="not finished"):
        copied(cluster, f"'s3://{pattern.format(folder)}'")
    assert copied(cluster, f"'s3://{folder}/part-000000.parquet'") == (1, 1)
    put(f"{folder}/part-000001.parquet", parquet([2]))
    put(f"{folder}/_SUCCESS", b"")
    assert copied(cluster, f"'s3://{pattern.format(folder)}'") == (2, 3)


def test_patterns_choose_the_objects_and_one_commit_loads_them(cluster, put):
    put("lake/in/a/large.parquet", parquet(range(10, 1_500_000)))
    put("lake/in/a/[x] y.parquet", parquet([1]))
    put("lake/in/a/deeper/b.parquet", parquet([2]))
    put("lake/in/a/c.csv.gz", gzip.compress(b"n\n3\n"))
    put("lake/in/a/part-0", b"4\n")
    large = sum(range(10, 1_500_000))
    assert copied(cluster, "'s3://lake/in/a/*.parquet'") == (1_499_991, large + 1)
    assert copied(cluster, "'s3://lake/in/a/**/?.*'") == (2, 5)
    assert copied(cluster, "'s3://lake/in/a/[x] y.parquet'") == (1, 1)
    assert copied(cluster, "'s3://lake/in/a/part-0' (FORMAT csv)") == (1, 4)


def test_a_backup_in_an_allowed_folder_cannot_be_read(cluster, put):
    cluster.sql("CREATE OR REPLACE TABLE t AS SELECT 7::BIGINT AS n")
    cluster.varve("backup", "--to", "s3://lake/in/backup")
    with pytest.raises(psycopg.errors.UndefinedFile):
        copied(cluster, "'s3://lake/in/backup/**/*.parquet'")
    database = Bucket(cluster, "varve")
    for key in database.list("db/"):
        put("lake/in/backup/other/" + key.removeprefix("db/"), database.request("GET", key) if "/log/" in key else b"1")
    with pytest.raises(psycopg.errors.UndefinedFile):
        copied(cluster, "'s3://lake/in/backup/**' (FORMAT csv)")
    put("lake/in/backup/meta/log/2026.csv", b"n\n3\n")
    assert copied(cluster, "'s3://lake/in/backup/**'") == (1, 3)


@pytest.mark.parametrize(
    ("location", "code"),
    [
        ("s3://lake/inner/a.csv", "42501"),
        ("s3://lake/in*/a.csv", "42501"),
        ("s3://lake/**", "42501"),
        ("s3://lake2/in/a.csv", "42501"),
        ("s3://lake/in/../inner/a.csv", "22023"),
        ("s3://lake/in//a.csv", "22023"),
        ("s3://lake/in/%2e%2e/inner/a.csv", "58P01"),
        ("s3://varve/db/**.parquet", "42501"),
        ("s3://varve/d?/**.parquet", "58P01"),
        ("s3://varve/**.parquet", "58P01"),
        ("s3://lake/in/nothing*", "58P01"),
        ("/etc/hostname", "0A000"),
    ],
)
def test_only_allowed_folders_are_read_and_never_the_database(cluster, put, location, code):
    put("lake/inner/a.csv", b"n\n1\n")
    cluster.sql("CREATE TABLE IF NOT EXISTS secret AS SELECT 1 AS n")
    with pytest.raises(psycopg.Error) as raised:
        copied(cluster, f"'{location}'")
    assert raised.value.sqlstate == code


def test_a_bad_object_is_named_and_nothing_is_committed(cluster, put):
    put("varve/db2/a.csv", b"n\n1\n")
    put("varve/db2/b.csv", b"n\n1\nx\n")
    with pytest.raises(psycopg.DataError, match=r's3://varve/db2/b\.csv: line 3, column "n"'):
        copied(cluster, "'s3://varve/db2/*'")
    assert cluster.sql("FROM t") == []


def test_a_request_id_covers_what_the_objects_hold(cluster, put):
    put("lake/in/daily/1.csv", b"n\n1\n")
    cluster.sql("CREATE TABLE once (n INT)")
    load = "SET request_id = 'daily'; COPY once FROM 's3://lake/in/daily/*'"
    cluster.sql(load)
    cluster.sql(load)
    put("lake/in/daily/1.csv", b"n\n2\n")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="other content"):
        cluster.sql(load)
    assert cluster.sql("FROM once") == [(1,)]
