"""Other programs can read an export on their defaults, and it loads back as it was."""

import io
import random

import duckdb
import pyarrow.parquet as pq
import pytest

from tests.support.bucket import Bucket
from tests.support.sessions import answer, rows, sqlstate

CLUSTER_OPTIONS = {"copy_from": "s3://lake/out", "copy_to": "s3://lake/out", "workers": 2}
TEXTS = "(SELECT id, k::TEXT, price::TEXT, (price / 3)::TEXT AS third FROM {})"


@pytest.fixture(scope="module")
def lake(cluster):
    return Bucket(cluster, "lake")


@pytest.fixture
def db(cluster):
    with cluster.connect() as session:
        for table in ["t", "back"]:
            session.execute(f"CREATE OR REPLACE TABLE {table} (id INT, k NUMERIC, price NUMERIC)")
        yield session


@pytest.fixture
def folder(tmp_path):
    return f"out/{tmp_path.name}/"


def fill_with_numbers(db, count):
    draw = random.Random(1)
    prices = ["100", "19.99", "2.50", "2.5", "-0.000", "0", "1.00000000000000000000", "0.00000000000000000001", ""]
    with db.cursor().copy("COPY t FROM STDIN (FORMAT csv)") as copy:
        copy.write("".join(f"{i},{['7', '1.5'][i % 2]},{draw.choice(prices)}\n" for i in range(count)))


@pytest.mark.parametrize(
    ("options", "source"),
    [
        ("FORMAT parquet", "**"),
        ("FORMAT csv, HEADER", "**"),
        ("FORMAT parquet, PARTITION_BY (k)", "**"),
        ("FORMAT csv, HEADER, PARTITION_BY (k)", "**"),
        ("FORMAT iceberg", "metadata/v1.metadata.json"),
    ],
)
def test_a_bare_numeric_loads_back_with_its_zeros(db, folder, options, source):
    fill_with_numbers(db, 130_000)
    db.execute("DELETE FROM t WHERE price > 0 AND price < 0.001 OR id % 7 = 0")
    db.execute(f"COPY t TO 's3://lake/{folder}' ({options}); COPY back FROM 's3://lake/{folder}{source}'")
    assert rows(db, TEXTS.format("back")) == rows(db, TEXTS.format("t"))


@pytest.mark.parametrize(
    "options", ["FORMAT text", "FORMAT binary", "FORMAT parquet", "FORMAT parquet, REJECTS_TABLE bad"]
)
def test_a_bare_numeric_keeps_its_zeros_through_a_client(db, options):
    fill_with_numbers(db, 100)
    with db.cursor().copy(f"COPY (FROM t ORDER BY price) TO STDOUT ({options.partition(',')[0]})") as copy:
        content = b"".join(copy)
    if "REJECTS" in options:
        db.execute("ALTER TABLE back ALTER price SET NOT NULL; DELETE FROM t WHERE price IS NULL")
    with db.cursor().copy(f"COPY back FROM STDIN ({options})") as copy:
        copy.write(content)
    texts = "(SELECT id, price::TEXT FROM {})"
    assert rows(db, texts.format("back")) == rows(db, texts.format("t"))


@pytest.mark.parametrize("format", ["parquet", "csv"])
def test_equal_numbers_share_one_partition(db, lake, folder, format):
    db.execute("INSERT INTO t (id, k) VALUES (1, 1.5), (2, 1.50), (3, 1.5), (4, 1.500)")
    db.execute(f"COPY t TO 's3://lake/{folder}' (FORMAT {format}, PARTITION_BY (k))")
    assert lake.list(folder + "k") == [f"{folder}k=1.5/part-000000.{format}"]


def test_a_file_that_another_program_rewrote_has_no_idle_zeros(db, lake, folder):
    db.execute(f"INSERT INTO t VALUES (1, 0, 2.50), (2, 0, 100); COPY t TO 's3://lake/{folder}a.parquet'")
    exported = pq.read_table(io.BytesIO(lake.request("GET", folder + "a.parquet")))
    assert exported.column_names == ["id", "k", "price"]
    pq.write_table(exported.sort_by([("id", "descending")]), out := io.BytesIO())
    lake.request("PUT", folder + "b.parquet", body=out.getvalue())
    db.execute(f"COPY back FROM 's3://lake/{folder}b.parquet'")
    assert answer(db, "SELECT price::TEXT FROM back ORDER BY id") == [("2.5",), ("100",)]


def test_parquet_has_only_the_encodings_that_spark_reads(db, lake, folder):
    query = "SELECT i, i * 0.1::FLOAT8 AS x, i::REAL AS y, md5(i::TEXT) AS s, i % 2 AS k FROM range(9000) r(i)"
    db.execute(f"COPY ({query}) TO 's3://lake/{folder}' (PARTITION_BY (k))")
    with db.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT parquet)") as copy:
        files = [b"".join(copy), *(data for key, data in lake.contents(folder).items() if key.endswith(".parquet"))]
    for footer in map(pq.read_metadata, map(io.BytesIO, files)):
        used = {name for i in range(footer.num_columns) for name in footer.row_group(0).column(i).encodings}
        assert used <= {"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE"}


def test_duckdb_reads_each_text_from_its_folder(db, lake, folder, tmp_path):
    names = list(enumerate(["NULL", "null", "Null", "__hive_default_partition__", "a._COPYING_"]))
    db.execute('CREATE OR REPLACE TABLE t (id INT, "last name" TEXT); CREATE OR REPLACE TABLE back (LIKE t)')
    db.cursor().executemany("INSERT INTO t VALUES (%s, %s)", names)
    db.execute(f"""COPY t TO 's3://lake/{folder}' (PARTITION_BY ("last name"))""")
    for key, content in lake.contents(folder).items():
        assert "._COPYING_" not in key
        (tmp_path / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / key).write_bytes(content)
    assert duckdb.sql(f"""SELECT id, "last name" FROM '{tmp_path}/**/*.parquet' ORDER BY id""").fetchall() == names
    db.execute(f"COPY back FROM 's3://lake/{folder}**'")
    assert rows(db, "back") == names


def test_an_export_tells_of_a_folder_that_spark_cannot_read(db, folder):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(f"COPY (SELECT 1 AS id, '' AS region) TO 's3://lake/{folder}' (PARTITION_BY (region))")
    assert "Spark cannot read" in notices[0]


@pytest.mark.xfail(strict=True, reason="bug 2142: Spark cannot read the folder of an empty text")
def test_no_folder_lacks_a_value(db, lake, folder):
    db.execute(f"COPY (SELECT 1 AS id, '' AS region) TO 's3://lake/{folder}' (PARTITION_BY (region))")
    assert not [key for key in lake.list(folder) if "=/" in key]


def test_no_wildcard_loads_the_parts_of_an_unfinished_iceberg_export(db, lake, folder):
    db.execute(f"INSERT INTO t (id) VALUES (1); COPY t TO 's3://lake/{folder}t/' (FORMAT iceberg)")
    for key in lake.list(folder):
        if "/metadata/" in key or key.endswith("_SUCCESS"):
            lake.delete(key)
    for pattern in ["**", "**/*.parquet", "t/**", "t/d*/*", "t/data/*", "t/data/part-*"]:
        assert sqlstate(db, f"COPY back FROM 's3://lake/{folder}{pattern}' (ONLY_NEW)") == "55000", pattern


@pytest.mark.parametrize("name", ["", "one.parquet"])
def test_numerics_keep_their_zeros_however_often_those_change(db, lake, folder, name):
    db.execute("""INSERT INTO t SELECT i, 1, (CASE i % 3 WHEN 0 THEN '1.50' WHEN 1 THEN '2.5' ELSE '3.000' END)::numeric
                  FROM generate_series(1, 1500000) i""")
    db.execute(f"COPY t TO 's3://lake/{folder}{name}' (FORMAT parquet); COPY back FROM 's3://lake/{folder}{name}'")
    assert rows(db, "(SELECT id % 3, price::TEXT, count(*) FROM back GROUP BY ALL)") == [
        (rest, text, 500_000) for rest, text in enumerate(["1.50", "2.5", "3.000"])
    ]
    assert sum(key.endswith(".parquet") for key in lake.list(folder)) == (1 if name else 2)


def test_a_plain_export_has_no_field_ids(db, lake, folder):
    db.execute(f"COPY t TO 's3://lake/{folder}t.parquet'")
    schema = pq.read_schema(io.BytesIO(lake.request("GET", f"{folder}t.parquet")))
    assert [field.metadata for field in schema] == [None] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7341")
def test_other_readers_find_the_bounds_of_exported_texts(db, lake):
    db.execute("COPY (VALUES ('a'), ('b')) TO 's3://lake/out/bounds.parquet'")
    bounds = pq.read_metadata(io.BytesIO(lake.request("GET", "out/bounds.parquet"))).row_group(0).column(0).statistics
    assert (bounds.min, bounds.max) == ("a", "b")
