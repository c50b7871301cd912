"""`varve load`, COPY, INSERT and CREATE TABLE AS on a real cluster."""

import gzip
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

CLUSTER_OPTIONS = {"coordinators": 2, "dialect": "duckdb"}


def export(path, query):
    duckdb.connect().execute(f"COPY ({query}) TO '{path}'")
    return path


def write(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def file_rows(cluster, table):
    return sorted(rows for (rows,) in cluster.sql("SELECT row_count FROM sys.files WHERE table_name = %s", [table]))


def test_one_load_creates_the_table_from_files_of_every_format_in_one_version(cluster, tmp_path):
    files = [
        export(tmp_path / "a.parquet", "SELECT 1 AS id, 'x' AS name"),
        write(tmp_path / "it's [b].csv", "NAME,id\ny,2\n"),
        write(tmp_path / "c.csv.gz", gzip.compress(b"id;note\n3;late\n")),
    ]
    version = cluster.load("mixed", *files)
    assert cluster.sql("FROM mixed ORDER BY id") == [(1, "x", None), (2, "y", None), (3, None, "late")]
    assert cluster.sql("SELECT DISTINCT version FROM sys.history WHERE table_name = 'mixed'") == [(version,)]


def test_values_take_the_types_of_an_existing_table(cluster, tmp_path):
    cluster.sql("CREATE TABLE typed (id SMALLINT, price DECIMAL(8,2), zip VARCHAR, kind VARCHAR)")
    pq.write_table(
        pa.table({"kind": pa.array(["a"]).dictionary_encode(), "price": [19.99], "id": [1]}), tmp_path / "a.parquet"
    )
    cluster.load("typed", tmp_path / "a.parquet", write(tmp_path / "b.csv", 'id,price,zip,kind\n2,5,01234,""\n'))
    assert cluster.sql("FROM typed ORDER BY id") == [(1, Decimal("19.99"), None, "a"), (2, Decimal(5), "01234", "")]


def test_cluster_by_sorts_and_file_rows_cuts(cluster, tmp_path):
    rows = "SELECT i, (hash(i) % 10)::INT AS k FROM range(10050) r(i)"
    cluster.sql("CREATE TABLE sorted (i BIGINT, k INT)")
    cluster.sql("ALTER TABLE sorted SET (cluster_by = 'k', file_rows = 100)")
    cluster.load("sorted", export(tmp_path / "a.parquet", rows))
    assert file_rows(cluster, "sorted") == [50] + [100] * 100

    query = "SELECT count(*), sum(i) FROM sorted WHERE k = 3"
    assert cluster.sql(query) == duckdb.sql(f"WITH sorted AS ({rows}) {query}").fetchall()
    [(pruned,)] = cluster.sql("SELECT files_pruned FROM sys.queries WHERE sql = %s", [query])
    assert pruned >= 88


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("rounded.csv", "id,s\n1,a\n2.5,b\n", ["22P02", "line 3", '"id"', '"2.5"']),
        ("null.csv", "id,s\n,a\n", ["23502", "line 2", '"id"']),
        ("ragged.csv", "id,s\n1,a\n2,b,c\n", ["22P04", "Line: 3"]),
        ("unknown.csv", "id,colour\n1,a\n", ["42703", '"colour"']),
        ("cut.csv.gz", gzip.compress(b"id\n" + b"1\n" * 1000)[:-6], ["22P04", "cut short"]),
        ("text.parquet", "id,s\n1,a\n2,b\n3,c\n", ["22P04"]),
        ("sheet.xlsx", "PK", ["0A000"]),
    ],
    ids=lambda value: value if isinstance(value, str) and "\n" not in value else "",
)
def test_a_bad_file_is_named_and_nothing_of_the_load_is_committed(cluster, tmp_path, name, content, expected):
    cluster.sql("CREATE TABLE IF NOT EXISTS strict (id INT NOT NULL, s VARCHAR)")
    good = write(tmp_path / "good.csv", "id,s\n1,a\n")
    result = cluster.varve("load", "strict", good, write(tmp_path / name, content), check=False)
    assert result.returncode != 0
    assert all(part in result.stderr for part in [name, *expected]), result.stderr
    assert str(cluster.dir) not in result.stderr
    assert cluster.sql("SELECT count(*) FROM strict") == [(0,)]


def test_a_file_without_rows_creates_the_table_and_no_file(cluster, tmp_path):
    cluster.load("hollow", export(tmp_path / "a.parquet", "SELECT 1 AS id WHERE false"))
    assert cluster.sql("SELECT count(id) FROM hollow") == [(0,)]
    assert file_rows(cluster, "hollow") == []


def test_copy_and_insert_check_what_load_checks(cluster):
    cluster.sql("CREATE TABLE copied (id INT NOT NULL, s VARCHAR)")
    with cluster.connect() as connection:
        with connection.cursor().copy("COPY copied FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write("s,id\na,1\n")
        with pytest.raises(psycopg.errors.NotNullViolation):
            connection.execute("INSERT INTO copied VALUES (2, 'b'), (NULL, 'c')")
        assert connection.execute("FROM copied").fetchall() == [(1, "a")]


@pytest.mark.parametrize(
    "values",
    [
        "[-170141183460469231731687303715884105727, 9007199254740993, 10]::HUGEINT[]",
        "[INTERVAL '-1 month', INTERVAL 1 MICROSECOND, INTERVAL 400 DAY]",
        "['01:02:03.456789+05:30', '09:00:00-08', '23:00:00+00']::TIMETZ[]",
        "['1999-01-01 00:00:00.000000001', '1999-01-01 00:00:00.000000002', 'infinity']::TIMESTAMP_NS[]",
        "['1999-01-01 00:00:01', '2000-01-01', '2001-01-01']::TIMESTAMP_S[]",
        "['high', 'low', 'mid']::ENUM('low', 'mid', 'high')[]",
        "['000000000', '010100001', '100000000']::BITSTRING[]",  # The oracle misorders those of different lengths.
        "[[1, 2], [3, NULL], [0, 0]]::INT[2][]",
        "[{a: 1, b: [INTERVAL 1 DAY]}, {a: 2, b: []}, {a: NULL, b: NULL}]",
        "['nan', '-0.0', '-inf']::DOUBLE[]",
    ],
)
def test_create_table_as_keeps_types_that_parquet_lacks(cluster, values):
    create = f"CREATE OR REPLACE TABLE kept AS SELECT unnest({values}) AS x UNION ALL SELECT NULL"
    cluster.sql(create)
    oracle = duckdb.connect().execute(create)
    for query in [
        "SELECT typeof(x), x::VARCHAR FROM kept ORDER BY x",
        "SELECT min(x)::VARCHAR, max(x)::VARCHAR, count(x) FROM kept",
        f"SELECT x::VARCHAR FROM kept WHERE x > ({values})[2] ORDER BY x",
        f"SELECT x::VARCHAR FROM kept WHERE x = ({values})[1]",
        "SELECT a.x::VARCHAR FROM kept a JOIN kept b USING (x) ORDER BY a.x",
    ]:
        assert cluster.sql(query) == oracle.execute(query).fetchall(), query


def test_stored_bit_strings_of_different_lengths_keep_their_order(cluster):
    bits = ["0", "0101", "1", "100000000", "11"]
    cluster.sql(f"CREATE TABLE bits AS SELECT unnest({bits[::-1]}::VARBIT[]) AS x UNION ALL SELECT NULL")
    for query, expected in [
        ("SELECT x::VARCHAR FROM bits ORDER BY bits.x", [*bits, None]),
        ("SELECT unnest([min(x), max(x)])::VARCHAR FROM bits", ["0", "11"]),
        ("SELECT x::VARCHAR FROM bits WHERE x > '0101'::VARBIT ORDER BY bits.x", bits[2:]),
        ("SELECT x::VARCHAR FROM bits WHERE x = '0'::VARBIT", ["0"]),
        ("SELECT a.x::VARCHAR FROM bits a JOIN bits b USING (x) ORDER BY a.x", bits),
    ]:
        assert [value for (value,) in cluster.sql(query)] == expected, query


def test_concurrent_loads_through_both_coordinators_all_land(cluster):
    cluster.sql("CREATE TABLE busy (loader INT, i BIGINT)")
    cluster.sql("ALTER TABLE busy SET (cluster_by = 'i', file_rows = 500)")

    def load(loader):
        with (
            cluster.connect(loader % 2) as connection,
            connection.cursor().copy("COPY busy FROM STDIN (FORMAT csv, HEADER)") as copy,
        ):
            copy.write("loader,i\n" + "".join(f"{loader},{i}\n" for i in range(2000)))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(load, range(16)))
    totals = cluster.sql("SELECT loader, count(*), sum(i) FROM busy GROUP BY 1 ORDER BY 1")
    assert totals == [(loader, 2000, sum(range(2000))) for loader in range(16)]
