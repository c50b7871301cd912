"""COPY TO with PARTITION_BY."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.dataset as ds
import pytest

from tests.differential.column_types import COMMON, RARE, quote
from tests.support.bucket import Bucket
from tests.support.sessions import answer, rows, sqlstate
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"copy_from": "s3://lake/out", "copy_to": "s3://lake/out", "workers": 2}
FORMATS = pytest.mark.parametrize("format", ["parquet", "csv, HEADER"])


@pytest.fixture(scope="module")
def lake(cluster):
    cluster.sql("CREATE USER ada PASSWORD 'l0velace'; GRANT READ, WRITE ON SCHEMA public TO ada")
    cluster.sql("GRANT ALL ON LOCATION 's3://lake' TO ada")
    return Bucket(cluster, "lake")


@pytest.fixture
def db(cluster, lake):
    cluster.sql("DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS back")
    with cluster.connect(user="ada", password="l0velace") as session:
        yield session


def loaded_back(db, folder):
    db.execute(f"CREATE OR REPLACE TABLE back AS FROM t LIMIT 0; COPY back FROM 's3://lake/{folder}**'")
    return "back"


@FORMATS
def test_any_text_names_a_folder_that_pyarrow_and_a_load_read_back(db, lake, tmp_path, format):
    texts = [None, "", "NULL", "../a/b=c", "50%2F *?", " é\n'\"\\+", "_x"]
    db.execute('CREATE TABLE t (id INT, "Odd/name" TEXT, flag BOOLEAN)')
    db.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s)", [(i, texts[i % 7], i % 2 == 0) for i in range(28)])
    folder = f"out/texts-{format[:3]}/"
    statement = f"""COPY t TO 's3://lake/{folder}' (FORMAT {format}, PARTITION_BY ("Odd/name", flag))"""
    assert db.execute(statement).rowcount == 28
    assert rows(db, loaded_back(db, folder)) == rows(db, "t")
    files = lake.contents(folder)
    assert len(files) == 14 + 2 and any(key.startswith(folder + "Odd%2Fname=%4EULL/flag=true/part-") for key in files)
    for key, content in files.items():
        (tmp_path / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / key).write_bytes(content)
    hive = ds.partitioning(pa.schema({"Odd/name": pa.string(), "flag": pa.bool_()}), flavor="hive")
    found = ds.dataset(tmp_path / folder, format=format.partition(",")[0], partitioning=hive).to_table().sort_by("id")
    assert [tuple(row.values()) for row in found.to_pylist()] == rows(db, "t")


@FORMATS
def test_the_edges_of_every_plain_type_load_back(db, format):
    db.execute("SET dialect = duckdb; SET TimeZone = 'Asia/Kolkata'")
    for number, type in enumerate((*COMMON, *RARE)):
        edges = ", ".join(f"({i}, {quote(edge)}::{type.name})" for i, edge in enumerate(type.edges) if len(edge) < 80)
        db.execute(f"CREATE OR REPLACE TABLE t AS FROM (VALUES {edges}, (-1, NULL)) v(id, k)")
        folder = f"out/type-{number}-{format[:3]}/"
        statement = f"COPY t TO 's3://lake/{folder}' (FORMAT {format}, PARTITION_BY k)"
        if type.name.startswith(("BLOB", "STRUCT", "MAP")) or type.name.endswith("]"):
            assert sqlstate(db, statement) == "0A000"
            continue
        db.execute(statement)
        texts = "(SELECT id, k::TEXT FROM {})"
        assert rows(db, texts.format(loaded_back(db, folder))) == rows(db, texts.format("t")), type.name


def test_a_partition_keeps_the_query_s_order(db, lake):
    db.execute("CREATE TABLE t WITH (file_rows = 50000) AS SELECT i, i % 3 AS k FROM range(300000) r(i)")
    db.execute(
        "COPY (FROM t ORDER BY i DESC -- Newest first.\n) TO 's3://lake/out/order/' (FORMAT csv, PARTITION_BY (K))"
    )
    assert lake.request("GET", "out/order/k=1/part-000001.csv").split() == [b"%d" % i for i in range(299_998, 0, -3)]


@FORMATS
def test_each_row_is_exported_once_though_a_worker_is_killed(cluster, db, lake, format):
    count, folder = 3_000_000, f"out/killed-{format[:3]}/"
    db.execute(f"CREATE TABLE t WITH (file_rows = 250000) AS SELECT i, i % 30 AS k FROM range({count}) r(i)")
    slowly = "FROM t WHERE sha256(sha256(i::TEXT)) <> ''"
    with ThreadPoolExecutor() as pool:
        exporting = pool.submit(
            db.execute, f"COPY ({slowly}) TO 's3://lake/{folder}' (FORMAT {format}, PARTITION_BY (k))"
        )
        wait_until(lambda: lake.list(folder), "the export's claim")
        cluster.kill(cluster.nodes("worker")[0].name)
        assert exporting.result().rowcount == count
    cluster.wait_for_workers(2)
    assert len(lake.list(folder)) == 30 + 2
    check = f"SELECT count(*), count(DISTINCT i) FILTER (k = i % 30) FROM {loaded_back(db, folder)}"
    assert answer(db, check) == [(count, count)]


@FORMATS
def test_no_rows_make_one_empty_file(db, format):
    db.execute("CREATE TABLE t (i INT, k INT NOT NULL)")
    db.execute(f"COPY t TO 's3://lake/out/empty-{format[:3]}/' (FORMAT {format}, PARTITION_BY (k))")
    assert rows(db, loaded_back(db, f"out/empty-{format[:3]}/")) == []


@pytest.mark.parametrize("name", ["day", "Day"])
def test_no_wildcard_loads_a_part_of_an_unfinished_export(db, lake, name):
    db.execute(f"""CREATE TABLE t AS SELECT 1 AS i, 2 AS "{name}", 3 AS k""")
    db.execute(f"""COPY t TO 's3://lake/out/{name}/' (PARTITION_BY ("{name}", k))""")
    patterns = ["**", "*/*/*.parquet", f"{name}=2/**", f"{name}=*/**", f"{name}=2/k=3/part-*"]
    loads = [f"COPY t FROM 's3://lake/out/{name}/{pattern}'" for pattern in patterns]
    assert {db.execute(load).rowcount for load in loads} == {1}
    lake.delete(f"out/{name}/_SUCCESS")
    assert {sqlstate(db, load) for load in loads} == {"55000"}


@pytest.mark.parametrize(
    ("rest", "code"),
    [
        ("'s3://lake/out/no/' (PARTITION_BY (missing))", "42703"),
        ("'s3://lake/out/no/' (PARTITION_BY (i, I))", "42701"),
        ("'s3://lake/out/no/' (PARTITION_BY (i, long))", "22023"),
        ("'s3://lake/out/no/' (PARTITION_BY (long))", "54000"),
        ("'s3://lake/out/no/' (PARTITION_BY ())", "42601"),
        ("'s3://lake/out/no.csv' (PARTITION_BY (i))", "22023"),
        ("STDOUT (FORMAT csv, PARTITION_BY (i))", "0A000"),
    ],
)
def test_a_refusal_leaves_nothing(db, lake, rest, code):
    assert sqlstate(db, f"COPY (SELECT i, repeat('x', 2000 * i) AS long FROM range(2) r(i)) TO {rest}") == code
    wait_until(lambda: not lake.list("out/no"), "an empty folder")
