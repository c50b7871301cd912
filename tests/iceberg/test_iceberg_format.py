"""Each file is read by its own field IDs, and what the format forbids is neither read nor written."""

import io
import random
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import DecimalType, LongType, StringType, StructType

from tests.iceberg import handmade
from tests.iceberg.handmade import Handmade
from tests.iceberg.lake import get, put, rows_in_place, scanned
from tests.support.sessions import answer, rows, sqlstate


def with_id(id, name, type):
    return pa.field(name, type, metadata={"PARQUET:field_id": str(id)})


def loaded(db, columns, location):
    db.execute(f"CREATE OR REPLACE TABLE t ({columns}); COPY t FROM '{location}'")
    assert rows_in_place(db, location) == rows(db, "t")
    return rows(db, "t")


def draw_value(draw, type):
    if pa.types.is_struct(type):
        return {field.name: draw_value(draw, field.type) for field in type}
    number = draw.randrange(10**type.precision if pa.types.is_decimal(type) else 1000)
    return (
        Decimal(number).scaleb(-2)
        if pa.types.is_decimal(type)
        else number
        if pa.types.is_integer(type)
        else f"s{number}"
    )


def change_schema(draw, table, number):
    """Only `id` and the struct `s` stay as they are."""
    parent = draw.choice(["", "s."])
    fields = (
        table.schema().find_type("s").fields
        if parent
        else [f for f in table.schema().fields if f.name not in ("id", "s")]
    )
    one, other = draw.sample(list(fields), 2)
    first, second = parent + one.name, parent + other.name
    steps = draw.choice(
        [
            [("rename_column", first, f"n{number}")],
            [
                ("rename_column", first, "x"),
                ("rename_column", second, one.name),
                ("rename_column", parent + "x", other.name),
            ],
            [("delete_column", first), ("add_column", tuple(first.split(".")), LongType())],
            [("add_column", tuple(f"{parent}n{number}".split(".")), draw.choice([LongType(), StringType()]))],
            [("move_after", first, second)],
            [("update_column", first, DecimalType(one.field_type.precision + 1, 2))]
            if isinstance(one.field_type, DecimalType)
            else [],
        ]
    )
    for method, *arguments in steps:
        getattr(table.update_schema(), method)(*arguments).commit()


def our_type(type):
    if isinstance(type, StructType):
        return f"STRUCT({', '.join(f'{field.name} {our_type(field.field_type)}' for field in type.fields)})"
    return {"long": "BIGINT", "string": "TEXT"}.get(str(type), str(type))


@pytest.mark.parametrize("seed", range(12))
def test_random_histories_with_renames_give_pyiceberg_s_rows(db, catalog, seed):
    draw, parts = random.Random(seed), {"a": pa.int64(), "b": pa.int64(), "c": pa.decimal128(4, 2), "d": pa.string()}
    table = catalog.create_table(f"shop.history_{seed}", pa.schema({"id": pa.int64(), "s": pa.struct(parts)} | parts))
    for number in range(6):
        schema = table.schema().as_arrow()
        row = draw_value(draw, pa.struct(schema)) | {"id": number}
        table.append(pa.Table.from_pylist([row], schema))
        for change in range(2):
            change_schema(draw, table, 2 * number + change)
    names = [field.name for field in table.schema().find_type("s").fields]
    loaded(db, our_type(table.schema().as_struct())[7:-1], table.metadata_location)
    found = answer(db, f"SELECT * EXCLUDE (s), {', '.join(f's.{name}' for name in names)} FROM t ORDER BY id")
    assert found == [(row[0], *row[2:], *row[1].values()) for row in scanned(table.metadata_location)]


def test_deletes_follow_columns_that_traded_names(db):
    table = Handmade({"id": "long", "b": "long", "a": "long"})

    def deletes(**columns):
        return table.file(2, pa.table(columns), [2, 3], ()) | {"equality_ids": [2, 3]}

    table.commit(table.file(0, pa.table({"id": [1, 2], "a": [1, 3], "b": [2, 4]}), [1, 2, 3], ()))
    table.commit(table.rows({"id": [3, 4], "b": [4, 3], "a": [3, 4]}), deletes(a=[1], b=[2]))
    assert loaded(db, "id INT, b INT, a INT", table.commit(deletes(b=[3], a=[4]))) == [(3, 4, 3)]


@pytest.mark.parametrize(("zone", "left"), [({"initial-default": 5}, [2, 3]), ({"required": True}, [3])])
def test_a_key_is_null_where_its_struct_is(db, zone, left):
    fields = [{"id": 3, "name": "days", "type": "int"}, {"id": 4, "name": "zone", "type": "int"} | zone]
    table = Handmade({"id": "long", "ship": {"type": "struct", "fields": fields}})

    def ships(id, name, values):
        return pa.array(values, pa.struct([with_id(id, name, pa.int32())]))

    table.commit(table.rows({"id": [3]}))
    if "required" not in zone:
        table.commit(table.file(0, pa.table({"id": [1, 2], "ship": ships(3, "days", [(2,), None])}), [1, 2], ()))
    location = table.commit(
        table.file(2, pa.table({"ship": ships(4, "zone", [(5,)])}), [2], ()) | {"equality_ids": [4]}
    )
    assert [row[0] for row in loaded(db, 'id INT, ship STRUCT(days INT, "zone" INT)', location)] == left


def test_a_name_mapping_tells_letter_case_apart(db, catalog):
    content = pa.table({"sku": ["a"], "SKU": ["b"], "s": [{"n": 1, "N": 2}]})
    pq.write_table(content, out := io.BytesIO())
    table = catalog.create_table("shop.cases", content.schema)
    table.add_files([put("s3://lake/in/adopted/cases.parquet", out.getvalue())])
    table.update_schema().rename_column("SKU", "theirs").rename_column("s.N", "m").commit()
    loaded(db, "sku TEXT, theirs TEXT, s STRUCT(n INT, m INT)", table.metadata_location)
    assert answer(db, "SELECT sku, theirs, s.n, s.m FROM t") == [("a", "b", 1, 2)]


@pytest.mark.parametrize("is_dropped", [True, False])
def test_a_name_mapping_with_two_readings_is_refused(db, catalog, is_dropped):
    content = pa.table({"amount": [1000], "amount_eur": [87]})
    pq.write_table(content, out := io.BytesIO())
    table = catalog.create_table(f"shop.reused_{is_dropped}", content.schema)
    table.add_files([put(f"s3://lake/in/adopted/reused_{is_dropped}.parquet", out.getvalue())])
    change = table.update_schema()
    (change.delete_column("amount") if is_dropped else change.rename_column("amount", "old")).commit()
    table.update_schema().rename_column("amount_eur", "amount").commit()
    assert sqlstate(db, f"CREATE TABLE t (amount INT, old INT); COPY t FROM '{table.metadata_location}'") == "22P04"


def test_a_manifest_list_may_leave_the_second_format_s_fields_null(db, monkeypatch):
    table = Handmade({"id": "long"})
    table.commit(table.rows({"id": [1]}))
    for field in handmade.LIST_SCHEMA["fields"]:
        if field["name"] in ("content", "sequence_number"):
            monkeypatch.setitem(field, "type", ["null", field["type"]])
            table.manifests[0][field["name"]] = None
    assert loaded(db, "id INT", table.publish({"format-version": 1})) == [(1,)]


def test_a_manifest_s_fields_may_have_any_names(db, monkeypatch):
    plain = handmade.avro

    def renamed(schema, records, codec):
        """The names of the same length as the format's keep the header valid."""
        file = plain(schema, records, codec)
        for name in [b'"sequence_number"', b'"content"', b'"status"', b'"equality_ids"', b'"file_path"']:
            file = file.replace(name, name.upper())
        return file

    monkeypatch.setattr(handmade, "avro", renamed)
    table = Handmade({"id": "long"})
    table.commit()
    table.commit(table.equality_deletes({"id": [1]}))
    assert loaded(db, "id INT", table.commit(table.rows({"id": [1, 2]}) | {"sequence_number": 1})) == [(2,)]


@pytest.mark.parametrize(("current", "main"), [(None, 7), (-1, 7), (7, 8)])
def test_the_current_snapshot_must_be_that_of_the_main_branch(db, current, main):
    table = Handmade({"id": "long"})
    table.commit(table.rows({"id": [1]}))
    location = table.publish(
        {"current-snapshot-id": current, "refs": {"main": {"snapshot-id": main, "type": "branch"}}}
    )
    assert sqlstate(db, f"CREATE TABLE t (id INT); COPY t FROM '{location}'") == "22P04"


def test_metadata_that_contradicts_itself_is_refused(db):
    db.execute("CREATE TABLE t (a INT, b INT)")
    table = Handmade({"a": "long", "b": "long"})
    table.commit(table.rows({"a": [1]}))
    table.manifests[0]["content"] = 1
    assert sqlstate(db, f"COPY t FROM '{table.publish()}'") == "22P04"
    table.manifests[0]["content"], table.fields[1]["id"] = 0, 1
    assert sqlstate(db, f"COPY t FROM '{table.publish()}'") == "22P04"


def test_an_export_writes_times_as_text_if_one_is_the_day_s_end(db):
    db.execute("COPY (SELECT TIME '24:00' AS x, {t: [TIME '01:00']} AS y) TO 's3://lake/out/day-end/' (FORMAT iceberg)")
    assert scanned("s3://lake/out/day-end/metadata/v1.metadata.json") == [("24:00:00", {"t": ["01:00:00"]})]


@pytest.mark.parametrize("columns", ['{b: 1} AS a, 2 AS "a.b"', '[1] AS a, 2 AS "a.element"'])
def test_an_export_refuses_what_the_format_forbids(db, tmp_path, columns):
    assert sqlstate(db, f"COPY (SELECT {columns}) TO 's3://lake/out/{tmp_path.name}/' (FORMAT iceberg)") == "0A000"


def test_an_export_s_decimals_take_the_fewest_bytes_and_infinity_is_spoken_of(db):
    notices, widths = [], range(19, 39)
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    columns = ", ".join(f"(sign || repeat('9', {width}))::DECIMAL({width}, 0) AS d{width}" for width in widths)
    db.execute(f"COPY (SELECT {columns} FROM (VALUES ('-'), ('')) v(sign)) TO 's3://lake/out/wide/' (FORMAT iceberg)")
    schema = pq.read_metadata(io.BytesIO(get("s3://lake/out/wide/data/part-000000.parquet"))).schema
    assert [column.length for column in schema] == [(10**width).bit_length() // 8 + 1 for width in widths]
    location, expected = (
        "s3://lake/out/wide/metadata/v1.metadata.json",
        [tuple(s * (10**w - 1) for w in widths) for s in (-1, 1)],
    )
    assert scanned(location) == expected == loaded(db, ", ".join(f"d{w} DECIMAL({w}, 0)" for w in widths), location)
    db.execute("COPY (SELECT DATE 'infinity' AS day) TO 's3://lake/out/endless/' (FORMAT iceberg)")
    assert any('"day" has infinity' in notice for notice in notices)
