"""One value loads alike from every format, and no option of COPY is passed over."""

import datetime as dt
import io

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.s3 import put_object
from tests.support.sessions import rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake", "copy_to": "s3://lake"}


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        yield db


def parquet(values):
    file = io.BytesIO()
    pq.write_table(pa.table({"v": values}), file)
    return file.getvalue()


def copy(db, options, content, target="t"):
    with db.cursor().copy(f"COPY {target} FROM STDIN ({options})") as stream:
        stream.write(content)


@pytest.mark.parametrize("zone", ["Asia/Tokyo", "America/New_York"])
@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
@pytest.mark.parametrize("column", ["TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_S", "DATE", "TIMESTAMPTZ"])
def test_an_instant_loads_alike_in_any_zone(db, zone, unit, column):
    db.execute(f"CREATE OR REPLACE TABLE t (v {column}); SET TimeZone = '{zone}'")
    copy(db, "FORMAT parquet", parquet(pa.array([dt.datetime(2026, 1, 31, tzinfo=dt.UTC)], pa.timestamp(unit, "UTC"))))
    copy(db, "FORMAT csv", "2026-01-31T00:00:00Z\n")
    copy(db, "FORMAT json", '{"v": "2026-01-31T00:00:00Z"}\n')
    assert rows(db, "(SELECT count(*) FROM t GROUP BY v)") == [(3,)]


@pytest.mark.parametrize("export", ["", "(FORMAT iceberg)", "(FORMAT csv, HEADER)"])
def test_an_exported_instant_keeps_its_clock_in_utc_at_any_depth(db, export, tmp_path):
    folder, instant = f"s3://lake/{tmp_path.name}/", "timestamptz '2026-01-31 20:00+00'"
    db.execute(f"COPY (SELECT {instant} AS v, [{instant}] AS list) TO '{folder}' {export}")
    db.execute("CREATE OR REPLACE TABLE t (v TIMESTAMP, list TIMESTAMP[]); SET TimeZone = 'Asia/Tokyo'")
    db.execute(f"COPY t FROM '{folder}{'metadata/v1.metadata.json' if 'iceberg' in export else ''}'")
    assert rows(db, "t") == [(dt.datetime(2026, 1, 31, 20), [dt.datetime(2026, 1, 31, 20)])]


def test_a_time_in_utc_loads_alike_in_any_zone(db):
    with db.cursor().copy("COPY (SELECT timetz '20:00+00' AS v) TO STDOUT (FORMAT parquet)") as stream:
        file = b"".join(stream)
    db.execute("CREATE OR REPLACE TABLE t (v TIME); SET TimeZone = 'Asia/Tokyo'")
    copy(db, "FORMAT parquet", file)
    copy(db, "FORMAT csv", "20:00:00+00\n")
    assert rows(db, "t") == [(dt.time(20),)] * 2


@pytest.mark.parametrize(
    "values",
    [
        [{"b": 1, "a": ["x", None]}, None],
        [[1.5, 2.0], []],
        pa.array([[("k", 1)]], pa.map_(pa.string(), pa.int64())),
        [{"at": dt.datetime(2026, 1, 31, 20, tzinfo=dt.UTC), "day": dt.date(2026, 1, 31)}],
        [[{"b": 1, "a": 2}, None]],
        [7, None],
    ],
)
def test_parquet_loads_into_jsonb_as_into_json(db, values):
    for kind in ("json", "jsonb"):
        db.execute(f"CREATE OR REPLACE TABLE of_{kind} (v {kind})")
        copy(db, "FORMAT parquet", parquet(values), f"of_{kind}")
    loaded = rows(db, "(SELECT v::text FROM of_jsonb)")
    assert loaded == rows(db, "(SELECT v::jsonb::text FROM of_json)")
    assert len(loaded) == len(values)


@pytest.mark.parametrize(("kind", "delimiter"), [("csv", ","), ("text", "\t")])
@pytest.mark.parametrize(
    ("target", "header", "problem"),
    [
        ("t", "a,B,c", None),
        ("t (c, a)", "c,a", None),
        ("t", "a,b", 'nothing as field 3, where HEADER match expects "c"'),
        ("t", "b,a,c", '"b" as field 1, where HEADER match expects "a"'),
        ("t", "a,b,c,d", '"d" as field 4, where HEADER match expects no further one'),
        ("t", "a,b,c,", '"" as field 4'),
        ("t (a, b)", "x,y", '"x" as field 1'),
        ("t", "Sales\na,b,c", "HEADER match"),
    ],
)
def test_header_match_takes_only_the_columns_in_their_order(db, kind, delimiter, target, header, problem):
    db.execute("CREATE OR REPLACE TABLE t (a INT, b INT, c INT)")
    content = f"{header}\n{'1,' * header.count(',')}1\n".replace(",", delimiter)
    if problem:
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match=problem):
            copy(db, f"FORMAT {kind}, HEADER match", content, target)
    else:
        copy(db, f"FORMAT {kind}, HEADER match", content, target)
    assert len(rows(db, "t")) == (0 if problem else 1)


def test_header_match_checks_each_object_and_is_refused_where_it_cannot(cluster, db):
    db.execute("CREATE OR REPLACE TABLE t (v INT, w INT, day INT, source TEXT)")
    load = "COPY t FROM 's3://lake/matched/{}' (HEADER match, FILENAME_COLUMN source{})".format
    put_object(cluster, "lake/matched/day=1/good.csv", b"v,w\n1,2\n")
    assert db.execute(load("", "")).rowcount == 1
    assert sqlstate(db, load("", ", IGNORE_EXTRA_COLUMNS")) == "22023"
    put_object(cluster, "lake/matched/day=2/large.csv", b"v\n" + b"1234567\n" * 4_500_000)
    assert sqlstate(db, load("", "")) == "22P04"
    put_object(cluster, "lake/matched/day=3/other.parquet", parquet([1]))
    assert sqlstate(db, load("day=3/", "")) == "0A000"


@pytest.mark.parametrize("options", ["FORMAT csv, HEADER", "HEADER", "FORMAT csv, HEADER, IGNORE_EXTRA_COLUMNS"])
def test_a_header_with_other_names_is_told_to_list_the_columns(db, options):
    db.execute("CREATE OR REPLACE TABLE t (v INT)")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="list the table's columns in the file's order"):
        copy(db, options, "Value\n1\n")
    copy(db, options, "Value\n1\n", "t (v)")
    assert rows(db, "t") == [(1,)]


def test_a_date_format_applies_to_an_iceberg_table_s_texts(db):
    db.execute("COPY (SELECT '02/01/2026' AS v) TO 's3://lake/dated/' (FORMAT iceberg)")
    db.execute("CREATE OR REPLACE TABLE t (v DATE)")
    db.execute("COPY t FROM 's3://lake/dated/metadata/v1.metadata.json' (DATEFORMAT '%d/%m/%Y')")
    assert rows(db, "t") == [(dt.date(2026, 1, 2),)]
