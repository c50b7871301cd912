"""A file that a table has adopted loads as PyIceberg reads it, or is refused if it has another reading too."""

import io
from datetime import UTC, datetime

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.iceberg.lake import get, put, scanned
from tests.support.sessions import rows

SALES = pa.schema({"id": pa.int64(), "price": pa.int64(), "cost": pa.int64(), "tags": pa.list_(pa.string())})


def stored(name, content):
    file = io.BytesIO()
    pq.write_table(content, file)
    return put(f"s3://lake/in/adopted/{name}.parquet", file.getvalue())


@pytest.mark.parametrize("columns", ["id, cost, price, tags", "id, cost, price"])
def test_an_export_keeps_its_columns(db, catalog, columns):
    db.execute("CREATE TABLE t (id BIGINT, price BIGINT, cost BIGINT, tags TEXT[]); CREATE TABLE u (LIKE t)")
    db.execute("INSERT INTO t VALUES (1, 100, 70, NULL)")
    db.execute(f"COPY (SELECT {columns} FROM t) TO 's3://lake/out/adopted-{len(columns)}.parquet'")
    table = catalog.create_table(f"shop.exported{len(columns)}", SALES)
    table.add_files([put(f"s3://lake/in/{len(columns)}", get(f"s3://lake/out/adopted-{len(columns)}.parquet"))])
    db.execute(f"COPY u FROM '{table.metadata_location}'")
    assert rows(db, "u") == scanned(table.metadata_location) == [(1, 100, 70, None)]


@pytest.mark.parametrize("names", [("id", "price", "cost", "tags"), ("id", "cost", "price", "tags")])
def test_some_ids_must_agree_with_the_name_mapping(db, catalog, names):
    """Exports of 0.5.0 numbered their columns so."""
    fields = [SALES.field(name).with_metadata({"PARQUET:field_id": str(id)}) for id, name in enumerate(names, 1)]
    content = pa.table({"id": [1], "price": [100], "cost": [70], "tags": [["new"]]}, pa.schema(fields))
    table = catalog.create_table(f"shop.numbered_{names[1]}", SALES)
    table.add_files([stored(names[1], content)])
    db.execute("CREATE TABLE t (id BIGINT, price BIGINT, cost BIGINT, tags TEXT[])")
    if names[1] == "price":
        db.execute(f"COPY t FROM '{table.metadata_location}'")
        assert rows(db, "t") == [(1, 100, 70, ["new"])]
    else:
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match=r'"cost" has the ID 2, where .* gives 3'):
            db.execute(f"COPY t FROM '{table.metadata_location}'")


@pytest.mark.parametrize(
    ("kind", "value", "other"),
    [
        ("TEXT", "it's west", None),
        ("FLOAT8", 1.5, float("nan")),
        ("TIMESTAMPTZ", datetime(2026, 1, 31, 12, tzinfo=UTC), None),
    ],
)
def test_a_column_must_agree_with_its_partition(db, catalog, kind, value, other):
    content = pa.table({"id": [1, 2], "part": [value, value]})
    table = catalog.create_table(f"shop.parted_{kind}", content.schema)
    table.update_spec().add_identity("part").commit()
    table.add_files([stored(f"fits-{kind}", content)])
    db.execute(f"CREATE TABLE t (id BIGINT, part {kind}); SET TimeZone = 'Asia/Tokyo'")
    db.execute(f"COPY t FROM '{table.metadata_location}'")
    assert rows(db, "t") == [(1, value), (2, value)]
    table.add_files([stored(f"differs-{kind}", pa.table({"id": [3, 4], "part": [value, other]}))])
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match=r'"part" has (NULL|nan), but its partition has'):
        db.execute(f"COPY t FROM '{table.metadata_location}'")


def test_a_column_matches_in_any_letter_case(db, catalog):
    content = pa.table({"id": [1], "Änderung": [2]})
    table = catalog.create_table("shop.accented", content.schema)
    table.append(content)
    db.execute(f"""CREATE TABLE t (id INT, "änderung" INT); COPY t FROM '{table.metadata_location}'""")
    assert rows(db, "t") == [(1, 2)]
