"""COPY TO with FORMAT iceberg, as an ordinary user, read by PyIceberg."""

import io
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal

import fastavro
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from psycopg.conninfo import make_conninfo
from pyiceberg.conversions import from_bytes
from pyiceberg.expressions import EqualTo, IsNull

from tests.clients.test_psql import psql_command
from tests.iceberg.lake import Lake, get, open_table, scanned
from tests.iceberg.test_iceberg_loads import NAMES, OF_EVERY_TYPE, VALUES
from tests.support.sessions import answer, commit, rows, sqlstate
from tools.local_cluster import wait_until


def export(db, source, name):
    db.execute(f"COPY {source} TO 's3://lake/out/{name}/' (FORMAT iceberg)")
    return f"s3://lake/out/{name}/metadata/v1.metadata.json"


def test_every_type_of_iceberg_s_is_found_by_its_bounds(db):
    db.execute(OF_EVERY_TYPE)
    db.execute(f"INSERT INTO t VALUES (1{', %s' * len(VALUES)})", VALUES)
    db.execute("INSERT INTO t (id) VALUES (2)")
    location = export(db, "t", "types")
    assert scanned(location) == rows(db, "t")
    table = open_table(location)
    for name, value in zip(NAMES, VALUES, strict=True):
        assert len(table.scan(EqualTo(name, value)).plan_files()) == len(table.scan(IsNull(name)).plan_files()) == 1
    assert not table.scan("id > 2 OR c5 > -0.05 OR c6 < '1500-01-31' OR c10 = 'z' OR id IS NULL").plan_files()


def test_our_other_types_get_the_nearest_that_holds_them(db):
    samples = [
        ("255::UTINYINT", 255),
        ("4294967295::UINTEGER", 2**32 - 1),
        ("18446744073709551615::UBIGINT", Decimal(2**64 - 1)),
        ("-5::HUGEINT", Decimal(-5)),
        ("'2026-01-31 01:02:03'::TIMESTAMP_S", datetime(2026, 1, 31, 1, 2, 3)),
        ("'2026-01-31 01:02:03.000000001'::TIMESTAMP_NS", "2026-01-31 01:02:03.000000001"),
        ("INTERVAL 1 DAY", "1 day"),
        ("'[1,  2]'::JSON", "[1,  2]"),
        ("[1, NULL]::SMALLINT[2]", [1, None]),
        ("{'a b': [{c: MAP {'k': [1::TINYINT]}}], 'é': NULL::INT}", {"a b": [{"c": [("k", [1])]}], "é": None}),
    ]
    columns = ", ".join(f'{sql} AS "C {i}.x"' for i, (sql, _) in enumerate(samples))
    db.execute("SET dialect = duckdb")
    assert scanned(export(db, f"(SELECT {columns})", "nearest")) == [tuple(value for _, value in samples)]
    assert scanned(export(db, f"(SELECT {2**127 - 1}::HUGEINT AS n)", "huge")) == [(str(2**127 - 1),)]


def test_bounds_cover_all_row_groups_and_are_left_out_where_they_would_mislead(db):
    query = """SELECT (i + 150000) % 300000 AS id, if(i = 5, 'NaN'::DOUBLE, 0::DOUBLE) AS x,
               repeat('z', 1 + i % 200) AS s, if(i = 5, 'a', 'b')::ENUM('b', 'a') AS e FROM range(300000) r(i)"""
    location = export(db, f"({query})", "bounds")
    table = open_table(location)
    (file,) = (task.file for task in table.scan().plan_files())
    lower, upper = (
        {
            table.schema().find_column_name(id): str(from_bytes(table.schema().find_type(id), bound))
            for id, bound in bounds.items()
        }
        for bounds in (file.lower_bounds, file.upper_bounds)
    )
    assert (lower, upper) == ({"id": "0", "x": "-0.0", "s": "z"}, {"id": "299999"})
    assert scanned(location, row_filter="x IS NAN AND e = 'a'", selected_fields=["id"]) == [(150_005,)]
    footer = pq.read_metadata(io.BytesIO(get(file.file_path)))
    chunks = [footer.row_group(1).column(i) for i in range(4)]
    assert {word for chunk in chunks for word in (chunk.compression, *chunk.encodings)} == {
        "SNAPPY",
        "PLAIN",
        "PLAIN_DICTIONARY",
    }


def test_each_version_is_a_table_of_its_own(db):
    versions = [commit(db, "CREATE TABLE t (n INT)"), *(commit(db, f"INSERT INTO t VALUES ({n})") for n in (1, 2))]
    db.execute(f"RESTORE TABLE t TO VERSION {versions[1]}")
    db.execute("ALTER TABLE t RENAME n TO m; ALTER TABLE t ADD note TEXT DEFAULT 'old'")
    db.execute("INSERT INTO t VALUES (3, 'new'), (4, 'new')")
    versions.append(commit(db, "DELETE FROM t WHERE m = 4"))
    locations = [export(db, f"(FROM t AT (VERSION => {version}))", f"version-{version}") for version in versions]
    assert list(map(scanned, locations)) == [[], [(1,)], [(1,), (2,)], [(1, "old"), (3, "new")]]
    tables = [open_table(location).metadata for location in locations]
    assert len({table.table_uuid for table in tables}) == len({table.current_snapshot_id for table in tables}) == 4


def test_pyiceberg_goes_on_with_what_psql_exported_and_psql_loads_the_result(cluster, db, catalog):
    def psql(*commands):
        dsn = make_conninfo(cluster.dsn, user="ada", password="l0velace")
        return subprocess.run(psql_command(dsn, *commands), check=True, capture_output=True, text=True)

    create = "CREATE TABLE t AS SELECT i AS id, [i] AS l FROM range(3) r(i)"
    location = psql(create, "COPY t TO 's3://lake/out/shared/' (FORMAT iceberg)").stderr.split()[-1]
    assert get("s3://lake/out/shared/metadata/version-hint.text") == b"1"
    avro_files = [content for key, content in Lake.bucket.contents("out/shared/").items() if key.endswith(".avro")]
    assert [len(list(fastavro.reader(io.BytesIO(content)))) for content in avro_files] == [1, 1]
    table = catalog.register_table("shop.shared", location)
    more = pa.table({"id": [9], "l": [[9]], "added": ["x"]})
    table.update_schema().union_by_name(more.schema).commit()
    table.append(more)
    loaded = psql(
        "TRUNCATE t", "ALTER TABLE t ADD added TEXT", f"COPY t FROM '{table.metadata_location}'", "FROM t ORDER BY id"
    )
    assert loaded.stdout.split() == ["0|{0}|", "1|{1}|", "2|{2}|", "9|{9}|x"]


def test_a_large_export_is_whole_though_a_worker_is_killed(cluster, db):
    count = 3_000_000
    db.execute(f"CREATE TABLE t WITH (file_rows = 250000) AS SELECT i FROM range({count}) r(i)")
    with ThreadPoolExecutor() as pool:
        exporting = pool.submit(export, db, "(SELECT i, sha256(i::TEXT) || md5(i::TEXT) AS noise FROM t)", "large")
        wait_until(lambda: Lake.bucket.list("out/large/"), "the export's claim")
        cluster.kill(cluster.nodes("worker")[0].name)
        assert not Lake.bucket.list("out/large/metadata/")
        scan = open_table(exporting.result()).scan(selected_fields=["i"])
    cluster.wait_for_workers(3)
    numbers = scan.to_arrow()["i"]
    assert len(scan.plan_files()) > 1
    assert (len(numbers), len(numbers.unique()), pc.max(numbers).as_py()) == (count, count, count - 1)


@pytest.mark.parametrize(
    ("rest", "code"),
    [
        ("STDOUT (FORMAT iceberg)", "0A000"),
        ("'s3://lake/out/no/' (FORMAT iceberg, PARTITION_BY (a))", "0A000"),
        ("'s3://lake/out/no.parquet' (FORMAT iceberg)", "22023"),
        ("'s3://lake/in/no/' (FORMAT iceberg)", "42501"),
    ],
)
def test_refusals(db, rest, code):
    assert sqlstate(db, f"COPY (SELECT 1 AS a, 2 AS b) TO {rest}") == code


def test_a_failure_leaves_nothing_and_nothing_is_replaced(db):
    statement = """COPY (SELECT if(i < {}, i, error('no')) AS n FROM range(400000) r(i))
                   TO 's3://lake/out/once/' (FORMAT iceberg)"""
    assert sqlstate(db, statement.format(300_000)) and not Lake.bucket.list("out/once/")
    db.execute(statement.format(400_000))
    assert sqlstate(db, statement.format(400_000)) == "58P02"
    db.execute("CREATE TABLE t (n INT); COPY t FROM 's3://lake/out/once/metadata/v1.metadata.json'")
    assert answer(db, "SELECT count(DISTINCT n) FROM t") == [(400_000,)]
