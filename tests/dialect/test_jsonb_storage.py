"""A jsonb column keeps its values and its type through files, rewrites and backups."""

import io

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.integration.store.test_backup import restore, restored_rows
from tests.support.bucket import Bucket

CLUSTER_OPTIONS = {"workers": 2, "copy_from": "s3://lake", "copy_to": "s3://lake"}
SPELLINGS = {
    '{"bb":1e1,"c":[1,2],"bb":1.50}': '{"c": [1, 2], "bb": 1.50}',
    r'"\u00e9\n"': r'"é\n"',
    **{same: same for same in ("1.0", "1", "1.00", "10", "9", "null", '""', "[]", "1" * 50, f'"{"x" * 70000}"', None)},
}
STORED = [(id, text, "jsonb") for id, text in enumerate(SPELLINGS.values())]
CONTENT = "SELECT id, d::text, pg_typeof(d)::text FROM {} ORDER BY id"


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        for table in ("documents", "other"):
            connection.execute(f"CREATE OR REPLACE TABLE {table} (id int, d jsonb) WITH (auto_compact = false)")
        for row in enumerate(SPELLINGS):
            connection.execute("INSERT INTO documents VALUES (%s, %s)", row)
        yield connection


def assert_whole(db, table):
    assert db.execute(CONTENT.format(table)).fetchall() == STORED
    for condition, ids in {
        "d = '1.000'": [2, 3, 4],
        "d > '9' AND d < '11'": [5],
        "d IN ('9.0', '1e1')": [5, 6],
    }.items():
        assert [id for (id,) in db.execute(f"SELECT id FROM {table} WHERE {condition} ORDER BY id")] == ids
    assert db.execute(f"SELECT count(DISTINCT d) FROM {table}").fetchone() == (10,)


def load(cluster, db, name, texts):
    file = io.BytesIO()
    pq.write_table(pa.table({"id": range(len(texts)), "d": texts}), file)
    Bucket(cluster, "lake").request("PUT", f"{name}.parquet", body=file.getvalue())
    db.execute(f"COPY other FROM 's3://lake/{name}.parquet'")


@pytest.mark.parametrize("type", [pa.string(), pa.json_()], ids=["text", "json"])
def test_parquet_load(cluster, db, type):
    load(cluster, db, f"good{type.id}", pa.array(list(SPELLINGS), type))
    with pytest.raises(psycopg.DataError):
        load(cluster, db, f"bad{type.id}", pa.array(["1", "[1,]"], type))
    assert_whole(db, "other")


@pytest.mark.parametrize("ending", ["parquet", "csv"])
def test_export_loads_back(db, ending):
    db.execute(f"COPY documents TO 's3://lake/out.{ending}'")
    db.execute(f"COPY other FROM 's3://lake/out.{ending}'")
    assert_whole(db, "other")


@pytest.mark.parametrize(
    "script",
    [
        "OPTIMIZE documents",
        "OPTIMIZE documents; UPDATE documents SET id = -id WHERE id % 2 = 0; UPDATE documents SET id = abs(id)",
        "OPTIMIZE documents; UPDATE documents SET d = '1.000' WHERE id = 3; UPDATE documents SET d = ' 1' WHERE id = 3",
        "INSERT INTO documents VALUES (99, '7.0'); OPTIMIZE documents; DELETE FROM documents WHERE d = '7'",
        "INSERT INTO other FROM documents; OPTIMIZE documents; DELETE FROM documents WHERE id > 8;"
        "UPDATE documents SET d = '1' WHERE id < 5; MERGE INTO documents t USING other s ON t.id = s.id "
        "WHEN MATCHED THEN UPDATE SET d = s.d WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.d)",
        "CREATE OR REPLACE TABLE documents AS FROM documents ORDER BY d",
        "CREATE OR REPLACE TABLE documents WITH (cluster_by = 'd', file_rows = 4) AS FROM documents;OPTIMIZE documents",
    ],
    ids=["compaction", "update", "update to an equal", "delete", "merge", "copy", "clustered"],
)
def test_rewrite(db, script):
    for statement in script.split(";"):
        db.execute(statement)
    assert_whole(db, "documents")


@pytest.mark.usefixtures("db")
def test_backup(cluster, make_cluster):
    cluster.varve("backup", "--to", "s3://backups/jsonb")
    assert restore(cluster, "s3://backups/jsonb", "s3://restored/jsonb").returncode == 0
    assert restored_rows(cluster, make_cluster, "jsonb", CONTENT.format("documents")) == STORED
