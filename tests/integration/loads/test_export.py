"""COPY TO 's3://...' and Parquet through STDOUT."""

import io
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
import pyarrow.parquet as pq
import pytest

from tests.integration.loads.test_file_format import TYPES, column_sql
from tests.support.bucket import Bucket

CLUSTER_OPTIONS = {"copy_from": "s3://lake", "copy_to": "s3://lake/out,s3://varve"}


@pytest.fixture(scope="module")
def lake(cluster):
    return Bucket(cluster, "lake")


def read(lake, key):
    return pq.read_table(io.BytesIO(lake.request("GET", key)))


def sqlstate(cluster, statement):
    try:
        cluster.sql(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


@pytest.mark.parametrize(
    ("format", "source", "data"), [("parquet", "*", ""), ("iceberg", "metadata/v1.metadata.json", "data/")]
)
def test_every_type_comes_back_equal(cluster, lake, format, source, data):
    columns = ", ".join(f"{column_sql(type, i, 3000)} AS c{i}" for i, type in enumerate(TYPES))
    cluster.sql(f"CREATE OR REPLACE TABLE typed AS SELECT i AS id, {columns} FROM range(3000) r(i)")
    cluster.sql("CREATE OR REPLACE TABLE again AS FROM typed LIMIT 0")
    cluster.sql(f"COPY typed TO 's3://lake/out/{format}/' (FORMAT {format})")
    cluster.sql(f"COPY again FROM 's3://lake/out/{format}/{source}'")
    texts = "SELECT COLUMNS(*)::TEXT FROM {} ORDER BY id"
    # PostgreSQL's dialect makes no text of a numeric column without a declared scale.
    with cluster.connect(options="-c dialect=duckdb") as session:
        assert session.execute(texts.format("again")).fetchall() == session.execute(texts.format("typed")).fetchall()
    exported = read(lake, f"out/{format}/{data}part-000000.parquet")
    exported.validate()
    assert exported.shape == (3000, len(TYPES) + 1)


def test_csv_comes_back_equal(cluster, lake):
    values = """(1, 'a,"b"' || chr(10), 0.1::DOUBLE, TIMESTAMPTZ '2026-03-01 12:00:00.5+00'), (2, '', NULL, NULL),
        (3, NULL, '-Infinity'::DOUBLE, NULL)"""
    cluster.sql(
        f"CREATE TABLE plain AS FROM (VALUES {values}) v(id, note, x, sold); CREATE TABLE b AS FROM plain LIMIT 0"
    )
    cluster.sql("COPY plain TO 's3://lake/out/plain.csv'")
    cluster.sql("COPY b FROM 's3://lake/out/plain.csv'")
    assert cluster.sql("FROM b ORDER BY id") == cluster.sql("FROM plain ORDER BY id")
    cluster.sql("COPY (SELECT id, x FROM plain ORDER BY id) TO 's3://lake/out/marks.csv' (FORMAT csv, DELIMITER ';')")
    assert lake.request("GET", "out/marks.csv") == b"1;0.1\n2;\n3;-Infinity\n"


@pytest.mark.parametrize("encoding", ["UTF8", "LATIN1"])
def test_text_keeps_nanoseconds(cluster, lake, encoding):
    table = f"nanos_{encoding}"
    moments = "['1969-12-31 23:59:59.999999999', '2026-03-01 12:00:00.000000001', '2026-03-01', 'infinity', NULL]"
    cluster.sql(f"""CREATE TABLE {table} AS SELECT x, '12:00:00.123456789'::TIME_NS t, [x] l, [t, t]::TIME_NS[2] a,
                    {{'x': x, 't': t}} s, [[x]] n, 'é' e FROM unnest({moments}::TIMESTAMP_NS[]) u(x)""")
    cluster.sql(f"CREATE TABLE {table}_back AS FROM {table} LIMIT 0")
    with cluster.connect(client_encoding=encoding) as db:
        db.execute(f"COPY {table} TO 's3://lake/out/{table}.csv'")
        with db.cursor().copy(f"COPY {table} TO STDOUT") as copy:
            text = b"".join(copy)
        with db.cursor().copy(f"COPY {table}_back FROM STDIN") as copy:
            copy.write(text)
    cluster.sql(f"COPY {table}_back FROM 's3://lake/out/{table}.csv'")
    texts = "SELECT COLUMNS(*)::TEXT FROM {} ORDER BY ALL"
    assert cluster.sql(texts.format(f"{table}_back")) == cluster.sql(
        texts.format(f"(FROM {table} UNION ALL FROM {table})")
    )


@pytest.mark.parametrize("format", ["parquet", "csv, HEADER"])
def test_a_large_result_is_cut_into_parts(cluster, lake, format):
    folder = f"out/large-{format[:3]}/"
    rows = "SELECT i, md5(i::TEXT) || sha256(i::TEXT) AS noise FROM range(1400000) r(i)"
    cluster.sql(f"COPY ({rows}) TO 's3://lake/{folder}' (FORMAT {format})")
    ending = format.partition(",")[0]
    names = ["_STARTED", "_SUCCESS", f"part-000000.{ending}", f"part-000001.{ending}"]
    assert list(lake.list(folder)) == [folder + name for name in names]
    cluster.sql(
        f"CREATE OR REPLACE TABLE large (i BIGINT); COPY large FROM 's3://lake/{folder}*' (IGNORE_EXTRA_COLUMNS)"
    )
    assert cluster.sql("SELECT count(*), sum(i) FROM large") == [(1_400_000, sum(range(1_400_000)))]


def test_past_versions_sums_and_empty_results(cluster, lake):
    with cluster.connect() as db:
        db.execute("CREATE TABLE past AS SELECT i FROM range(10) r(i)")
        version = db.info.parameter_status("varve.version")
        db.execute("DELETE FROM past")
        assert db.execute("COPY past TO 's3://lake/out/now.parquet'").rowcount == 0
        db.execute("COPY past TO 's3://lake/out/now.csv'")
        db.execute(f"COPY (SELECT sum(i) AS n FROM past AT (VERSION => {version})) TO 's3://lake/out/sum.parquet'")
        db.execute(f"SET as_of = {version}")
        assert db.execute("COPY public.past (i) TO 's3://lake/out/then.parquet'").rowcount == 10
    assert (read(lake, "out/now.parquet").to_pydict(), lake.request("GET", "out/now.csv")) == ({"i": []}, b"i\n")
    assert read(lake, "out/sum.parquet").to_pydict() == {"n": [Decimal(45)]}
    assert sorted(read(lake, "out/then.parquet")["i"].to_pylist()) == list(range(10))


def test_parquet_through_stdout_keeps_the_order(cluster):
    with cluster.connect() as db, db.cursor() as cursor:
        query = "SELECT i, md5(i::TEXT) FROM range(400000) r(i) ORDER BY i DESC"
        with cursor.copy(f"COPY ({query}) TO STDOUT (FORMAT parquet)") as copy:
            content = b"".join(copy)
        assert cursor.rowcount == 400_000
    assert pq.read_table(io.BytesIO(content))["i"].to_pylist() == list(range(400_000))[::-1]


def test_nothing_is_replaced_and_a_failure_leaves_nothing(cluster, lake):
    failing = "COPY (SELECT if(i < 300000, i, error('no')) AS n FROM range(400000) r(i)) TO 's3://lake/out/{}'"
    assert sqlstate(cluster, failing.format("once/")) and sqlstate(cluster, failing.format("once.parquet"))
    assert not lake.list("out/once")
    with ThreadPoolExecutor(4) as pool:
        racing = pool.map(lambda n: sqlstate(cluster, f"COPY (SELECT {n} AS n) TO 's3://lake/out/once/'"), range(4))
        outcomes = list(racing)
    assert outcomes.count("58P02") == 3
    assert read(lake, "out/once/part-000000.parquet").to_pydict() == {"n": [outcomes.index(None)]}
    assert [sqlstate(cluster, "COPY (SELECT 1) TO 's3://lake/out/once.csv'") for _ in range(2)] == [None, "58P02"]


@pytest.mark.parametrize(
    ("target", "code"),
    [
        ("'s3://lake/a.csv'", "42501"),
        ("'s3://lake/outer/'", "42501"),
        ("'s3://lake/out/../a.csv'", "22023"),
        ("'s3://varve/db/a.csv'", "42501"),
        ("'s3://lake/out/a.txt'", "22023"),
        ("'s3://lake/out/a.csv' (FORMAT parquet)", "22023"),
        ("'s3://lake/out/a/' (FORMAT binary)", "0A000"),
    ],
)
def test_only_allowed_folders_are_written(cluster, target, code):
    assert sqlstate(cluster, f"COPY (SELECT 1) TO {target}") == code


def test_an_export_needs_the_right_to_read(cluster, lake):
    cluster.sql("CREATE USER ada PASSWORD 'l0velace'; CREATE TABLE secret AS SELECT 1 AS n")
    cluster.sql("GRANT WRITE FILES ON LOCATION 's3://lake/out' TO ada")
    with cluster.connect(user="ada", password="l0velace") as db, pytest.raises(psycopg.errors.InsufficientPrivilege):
        db.execute("COPY secret TO 's3://lake/out/secret/'")
    assert not lake.list("out/secret")
