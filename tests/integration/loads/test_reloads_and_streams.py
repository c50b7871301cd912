"""Tables that load again what their predecessors had, and the output of Spark."""

import json

import pyarrow as pa
import pytest

from tests.integration.loads.test_files_of_other_writers import NO_KEYS, variants
from tests.support.bucket import Bucket
from tests.support.s3 import put_object
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}


@pytest.mark.parametrize(
    ("table", "between"),
    [
        ("apart", "COMMIT; BEGIN;"),
        ("together", ""),
    ],
)
def test_a_rebuild_from_two_folders_can_run_again(cluster, table, between):
    for folder in ("east", "west"):
        put_object(cluster, f"lake/{table}/{folder}/1.csv", f"region\n{folder}\n".encode())
    east, west = (f"COPY {table} FROM 's3://lake/{table}/{folder}/*' (ONLY_NEW);" for folder in ("east", "west"))
    west = west.replace("ONLY_NEW", "ONLY_NEW, RELOAD")
    for _ in range(2):
        cluster.sql(f"BEGIN; CREATE OR REPLACE TABLE {table} (region TEXT); {east} {between} {west} COMMIT")
        assert cluster.sql(f"FROM {table} ORDER BY 1") == [("east",), ("west",)]


def test_what_a_renamed_table_loaded_while_it_forgot_is_not_doubled(cluster):
    job = "COPY {} FROM 's3://lake/moved/*' (ONLY_NEW, FORGET_DELETED)"
    put_object(cluster, "lake/moved/1.csv", b"n\n1\n")
    cluster.sql(f"CREATE TABLE moved (n INT); {job.format('moved')}")
    cluster.sql("ALTER TABLE moved RENAME TO aside")
    cluster.sql("CREATE OR REPLACE TABLE aside AS FROM aside")
    Bucket(cluster, "lake").delete("moved/1.csv")
    put_object(cluster, "lake/moved/2.csv", b"n\n2\n")
    cluster.sql(job.format("aside"))
    cluster.sql("CREATE TABLE moved AS FROM aside")
    with cluster.connect() as db:
        assert sqlstate(db, job.format("moved")) == "55000"


def test_a_feed_goes_on_once_a_loaded_part_has_left_sparks_log(cluster, loads):
    loads.create("(id BIGINT)")
    for number, batch in enumerate(["9.compact", "19.compact"]):
        folder, part = f"lake/{loads.table}", f"part-{number}.parquet"
        put_object(cluster, f"{folder}/{part}", loads.parquet({"id": [number]}).read_bytes())
        entry = json.dumps({"path": f"s3a://{folder}/{part}", "action": "add"})
        put_object(cluster, f"{folder}/_spark_metadata/{batch}", f"v1\n{entry}".encode())
        cluster.sql(f"COPY {loads.table} FROM 's3://{folder}/**' (ONLY_NEW)")
    assert loads.texts() == ["0", "1"]


def test_a_part_of_a_streams_first_batch_needs_its_commit_too(loads):
    folder = loads.parquet({"id": [1]}, "out/part-first-try.parquet").parent
    (folder / "_spark_metadata").mkdir()
    assert "is not in the log" in loads.refusal(folder)


def test_a_shredded_instant_in_nanoseconds_keeps_its_zone(loads):
    loads.load(variants(loads, [{"metadata": NO_KEYS, "typed_value": 123_456_789}], pa.timestamp("ns", "UTC")))
    assert loads.texts() == ['0|"1970-01-01 00:00:00.123456789+00"']
