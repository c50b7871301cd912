"""Iceberg tables that a user may not read, or that cannot be read exactly. Nothing of them is loaded."""

import io
import random
import zlib

import psycopg
import pyarrow.parquet as pq
import pytest

from tests.iceberg.handmade import Handmade, avro
from tests.iceberg.lake import Lake, get, put
from tests.support.bucket import Bucket
from tests.support.s3 import put_object
from tests.support.sessions import rows, sqlstate


@pytest.fixture
def table(db):
    made = Handmade({"id": "long", "other": "long"})
    made.first = made.rows({"id": [1, 2, 3]})
    made.commit(made.first)
    db.execute("CREATE TABLE t (id INT, other INT)")
    yield made
    assert rows(db, "t") == []


def refusal(db, location):
    return sqlstate(db, f"COPY t FROM '{location}' (FORMAT iceberg)")


def naming(table, role, path):
    """A metadata file that leads to `path` in that role."""
    if role == "metadata file":
        return path
    if role == "manifest list":
        return table.publish({"snapshots": [{"snapshot-id": 7, "manifest-list": path}]})
    if role == "manifest":
        table.manifests[0]["manifest_path"] = path
        return table.publish()
    files = {
        "rows": table.first,
        "positions": table.position_deletes([(table.first, 0)]),
        "equality": table.equality_deletes({"id": [1]}),
        "vector": table.deletion_vectors([(table.first, [0])])[0],
    }
    return table.commit(files[role] | {"file_path": path})


@pytest.mark.parametrize(
    "role", ["metadata file", "manifest list", "manifest", "rows", "positions", "equality", "vector"]
)
@pytest.mark.parametrize(
    ("path", "code"),
    [
        ("s3://lake/inner/a.json", "42501"),
        ("s3://elsewhere/in/a.json", "42501"),
        ("s3://varve/db/a.json", "42501"),
        ("s3://lake/in/../inner/a.json", "22023"),
        ("s3://lake/in/%2e%2e/inner/a.json", "58P01"),
        ("s3://lake/in/**.json", "58P01"),
    ],
)
def test_each_path_is_checked_as_if_the_user_had_written_it(db, table, role, path, code):
    put("s3://lake/inner/a.json", get(table.first["file_path"]))
    assert refusal(db, naming(table, role, path)) == code


@pytest.mark.parametrize("manifests_left", [0, 1])
def test_a_manifest_list_that_was_cut_between_blocks(db, table, manifests_left):
    table.commit(table.equality_deletes({"id": [1]}))
    del table.manifests[manifests_left:]
    table.publish()
    summary = {"total-data-files": "1", "total-delete-files": "1"}
    location = table.publish(
        {"snapshots": [{"snapshot-id": 7, "manifest-list": table.manifest_list, "summary": summary}]}
    )
    assert refusal(db, location) == "22P04"


@pytest.mark.parametrize("role", ["manifest", "rows"])
def test_no_local_file_is_read(db, table, tmp_path, role):
    (tmp_path / "a.parquet").write_bytes(get(table.first["file_path"]))
    for scheme in ["", "file://"]:
        assert refusal(db, naming(table, role, f"{scheme}{tmp_path}/a.parquet")) == "22023"


def test_the_files_of_the_database_and_of_its_backup_stay_unreadable(cluster, db, table):
    cluster.sql("CREATE TABLE u AS SELECT 7::BIGINT AS id")
    cluster.varve("backup", "--to", "s3://lake/in/backup")
    for bucket, folder in [(Lake.bucket, "in/backup/"), (Bucket(cluster, "varve"), "db/data/")]:
        key = max(key for key in bucket.list(folder) if key.endswith(".parquet"))
        content = bucket.request("GET", key)
        file = {"file_path": f"s3://{bucket.name}/{key}", "file_size_in_bytes": len(content)}
        file["record_count"] = pq.read_metadata(io.BytesIO(content)).num_rows
        table.manifests.clear()
        assert refusal(db, table.commit(table.first | file)) == "42501"


@pytest.mark.parametrize(
    ("change", "code"),
    [
        ({"file_format": "ORC"}, "0A000"),
        ({"key_metadata": b"k"}, "0A000"),
        ({"content": 3}, "22P04"),
        ({"record_count": 2}, "22P04"),
        ({"file_size_in_bytes": 9}, "22P04"),
        ({"sequence_number": None}, "22P04"),
        ({"content": 1}, "22P04"),
        ({"content": 2}, "22P04"),
        ({"content": 2, "equality_ids": [2]}, "22P04"),
        ({"content": 2, "equality_ids": [99]}, "22P04"),
    ],
    ids=str,
)
def test_a_manifest_s_entry(db, table, change, code):
    assert refusal(db, table.commit(table.rows({"id": [4]}) | change)) == code


@pytest.mark.parametrize(
    ("change", "code"),
    [
        ({"format-version": 4}, "0A000"),
        ({"snapshots": [{"snapshot-id": 7, "manifests": []}]}, "0A000"),
        ({"current-snapshot-id": 8}, "22P04"),
        ({"schemas": 1}, "22P04"),
        ({"partition-specs": []}, "22P04"),
    ],
    ids=str,
)
def test_a_metadata_file(db, table, change, code):
    assert refusal(db, table.publish(change)) == code


@pytest.mark.parametrize(
    ("change", "code"),
    [({"type": "variant"}, "0A000"), ({"type": "decimal(9,2)) --"}, "0A000"), ({"required": True}, "22P04")],
    ids=str,
)
def test_a_column(db, table, change, code):
    table.fields[1] |= change
    assert refusal(db, table.publish()) == code


def test_a_file_listed_twice_or_in_another_bucket(cluster, db, table):
    assert refusal(db, table.commit(table.first)) == "22P04"
    table.manifests.pop()
    put_object(cluster, "second/a.parquet", get(table.first["file_path"]))
    assert refusal(db, naming(table, "rows", "s3://second/a.parquet")) == "0A000"


def test_statements_that_make_no_sense(db, table):
    assert refusal(db, table.folder + "/") == "22023"
    location = table.publish()
    for source in [f"t (id) FROM '{location}'", f"t FROM '{location}' (HEADER)", "t FROM STDIN (FORMAT iceberg)"]:
        assert sqlstate(db, f"COPY {source}") == "0A000"


def test_small_files_that_stand_for_much(db, table):
    location = table.publish()
    nulls = avro({"type": "array", "items": "null"}, [[None] * 100_000], "null")
    for content, code in [(nulls, "22P04"), (avro("long", [1], "lzo"), "0A000"), (b"", "22P04")]:
        put(table.manifest_list, content)
        assert refusal(db, location) == code
    item = {"type": "record", "name": "item", "fields": [{"name": "n" * 10_000, "type": "int", "default": 0}]}
    put(table.manifest_list, avro({"type": "array", "items": item}, [[{}] * 10_000], "null"))
    with pytest.raises(psycopg.Error, match="too many values"):
        db.execute(f"COPY t FROM '{location}'")
    assert refusal(db, put(location, b"[" * 1_000_000 + b"]" * 1_000_000)) == "22P04"
    assert refusal(db, put(location, b'{"a":' * 300_000 + b"1" + b',"b":1,"c":1}' * 300_000)) == "22P04"
    assert refusal(db, put(location, zlib.compress(b" " * (257 << 20), wbits=31))) == "54000"


def test_damage_to_any_file_is_an_error_of_the_statement_alone(cluster, db, table):
    """Avro has no checksum, so a changed byte may also leave a valid table."""
    table.codec, pick, nodes = "null", random.Random(1), cluster.nodes()
    (vector,) = table.deletion_vectors([(table.first, [0])])
    deletes = [table.position_deletes([(table.first, 1)]), table.equality_deletes({"id": [3]})]
    location = table.commit(vector, *deletes)
    paths = [location, table.manifest_list, table.manifests[-1]["manifest_path"]]
    for path in paths + [file["file_path"] for file in [vector, *deletes]]:
        whole, codes = get(path), set()
        for attempt in range(60):
            at = pick.randrange(1, len(whole))
            put(path, whole[:at] + (bytes([pick.randrange(256)]) + whole[at + 1 :] if attempt % 3 else b""))
            try:
                with db.transaction(force_rollback=True):
                    db.execute(f"COPY t FROM '{location}'")
            except psycopg.Error as error:
                codes.add(error.sqlstate)
        put(path, whole)
        assert "22P04" in codes and codes <= {"22P04", "0A000", "22023", "42501", "42703", "58P01", "22021"}, path
    assert [node.pid for node in cluster.nodes()] == [node.pid for node in nodes]
