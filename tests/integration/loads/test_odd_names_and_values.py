"""Names and values that a reader could take for something else."""

from datetime import time
from decimal import Decimal

import pyarrow as pa
import pytest

from tests.support.s3 import put_object
from tests.support.sessions import rows

CLUSTER_OPTIONS = {"copy_from": "s3://lake/in", "workers": 1}


def test_an_end_marker_is_a_value_in_a_stored_csv_of_one_column(cluster):
    content = b"a\n\\.\n"
    put_object(cluster, "lake/in/last.csv", content)
    put_object(cluster, "lake/in/middle.csv", content + b"b\n")
    with cluster.connect() as db, db.cursor() as cursor:
        db.execute("CREATE TABLE marks (s TEXT)")
        assert db.execute("COPY marks FROM 's3://lake/in/last.csv' (FORMAT csv)").rowcount == 2
        assert db.execute("COPY marks FROM 's3://lake/in/middle.csv' (FORMAT csv)").rowcount == 3
        with cursor.copy("COPY marks FROM STDIN (FORMAT csv)") as copy:
            copy.write(content)
        assert cursor.rowcount == 1


def test_a_header_may_name_a_column_like_null(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE named (nil INT, y INT)")
        with db.cursor().copy("COPY named FROM STDIN (HEADER, NULL 'nil')") as copy:
            copy.write("y\tnil\nnil\t1\n")
        assert rows(db, "named") == [(1, None)]


def test_a_parquet_column_that_differs_in_case_fills_no_other(loads):
    file = loads.parquet({"price": [1], "Price": [2], "price_1": [3]})
    loads.create("(price INT, price_1 INT)")
    assert "more than once" in loads.refusal(file, "--ignore-extra-columns")
    loads.create("(price_1 INT)")
    loads.load(file, "--ignore-extra-columns")
    assert loads.texts() == ["3"]


def test_inner_lists_do_not_become_texts(loads):
    loads.create("(words TEXT[])")
    assert "more dimensions" in loads.refusal(loads.parquet({"words": [None, [["a", "b"], ["c", "d"]]]}))


@pytest.mark.parametrize("number", ["2", "0.5", "-1"])
def test_a_json_number_does_not_become_true(loads, number):
    loads.create("(flag BOOLEAN)")
    loads.load(loads.parquet({"flag": pa.array(["true", "0", "1"], pa.json_())}))
    assert "row 2" in loads.refusal(loads.parquet({"flag": pa.array(["true", number], pa.json_())}))


@pytest.mark.parametrize("column", ["STRUCT(qty INT, price INT)", "STRUCT(qty INT, price INT)[]", "TEXT", "JSON"])
@pytest.mark.parametrize("value", [{"": 1, "qty": 2}, {"qty": 2, "": 1}])
def test_a_field_without_a_name_fills_no_other(loads, column, value):
    loads.create(f"(line {column})")
    assert "row 2" in loads.refusal(loads.parquet({"line": [None, [value] if column.endswith("]") else value]}))


def test_fields_match_in_any_letter_case(loads):
    loads.create('("änderung" STRUCT("é" INT, b STRUCT("ü" INT)[]))')
    assert not loads.load(loads.parquet({"Änderung": [{"B": [{"Ü": 2}], "É": 1}]}))
    assert loads.cluster.sql(f'SELECT ("änderung")."é", ("änderung").b[1]."ü" FROM {loads.table}') == [(1, 2)]
    assert "letter case" in loads.refusal(loads.parquet({"Änderung": [{"é": 2, "É": 1}]}))


def test_an_empty_bit_string_does_not_become_null(loads):
    loads.create("(id INT, bits VARBIT)")
    loads.load(loads.csv("id,bits / 1, / 2,01"))
    assert "line 2" in loads.refusal(loads.csv('id,bits / 3,""'))


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
@pytest.mark.parametrize(("column", "text"), [("TIME", "10:00:00"), ("TIMETZ", "10:00:00+00")])
def test_a_time_of_day_in_utc_loads_alike_in_every_zone(loads, zone, unit, column, text):
    kind = pa.time32(unit) if unit == "ms" else pa.time64(unit)
    columns = {"one": pa.array([time(10)], kind), "many": pa.array([[time(10)]], pa.list_(kind))}
    loads.create(f"(one {column}, many {column}[])")
    loads.load(loads.parquet(columns, write_time_adjusted_to_utc=True), zone=zone)
    assert loads.cluster.sql(f"SELECT one::TEXT, many[1]::TEXT FROM {loads.table}") == [(text, text)]


def wide_decimals(numbers, kind):
    return pa.array(map(Decimal, numbers), pa.decimal128(38, 0)).view(kind)


@pytest.mark.parametrize(
    ("column", "values"),
    [
        ("TIME", pa.array([0, 10**12]).view(pa.time64("us"))),
        ("TIME", pa.array([0, -1]).view(pa.time64("us"))),
        ("TIME", pa.array([0, -1000]).view(pa.time64("ns"))),
        ("NUMERIC(5, 0)", wide_decimals([99999, 123456], pa.decimal128(5, 0))),
        ("NUMERIC(20, 0)", wide_decimals([1 - 10**20, -(10**20)], pa.decimal128(20, 0))),
    ],
)
def test_no_value_is_stored_that_its_type_cannot_hold(loads, column, values):
    loads.create(f"(v {column})")
    assert "row 2" in loads.refusal(loads.parquet({"v": values}))


@pytest.mark.parametrize("column", ["TEXT", "TIMETZ"])
def test_a_time_beyond_the_day_is_never_cast(loads, column):
    loads.create(f"(v {column})")
    assert "row 2" in loads.refusal(loads.parquet({"v": pa.array([0, 1767225600 * 10**9]).view(pa.time64("us"))}))


@pytest.mark.parametrize("options", [{}, {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}])
def test_a_decimal_beyond_its_width_does_not_wrap_around(loads, options):
    loads.create("(v NUMERIC(12, 0))")
    values = wide_decimals([1, 70000], pa.decimal128(4, 0))
    assert "row 2" in loads.refusal(loads.parquet({"v": values}, store_decimal_as_integer=True, **options))


def with_bytes_changed(path, old, new):
    before, found, after = path.read_bytes().rpartition(old)
    assert found
    path.write_bytes(before + new + after)
    return path


def test_an_integer_beyond_its_width_does_not_wrap_around(loads):
    loads.create("(v INT)")
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False, "store_schema": False}
    file = loads.parquet({"v": pa.array([77], pa.int8())}, **options)
    assert "333" in loads.refusal(with_bytes_changed(file, b"\x4d\0\0\0", b"\x4d\1\0\0"))


@pytest.mark.parametrize(
    ("encoding", "values"),
    [
        ("DELTA_BYTE_ARRAY", [f"value {i % 9}" for i in range(40)]),
        ("DELTA_LENGTH_BYTE_ARRAY", [f"value {i * i}" for i in range(40)]),
        ("DELTA_BINARY_PACKED", pa.array([i * i for i in range(40)], pa.int32())),
    ],
)
def test_a_page_of_deltas_whose_blocks_are_empty_is_refused(loads, encoding, values):
    loads.create("(v TEXT)")
    file = loads.parquet({"v": values}, compression="none", use_dictionary=False, column_encoding=encoding)
    # The header says that a block has 128 values, in 4 parts.
    assert "impossible counts" in loads.refusal(with_bytes_changed(file, b"\x80\x01\x04", b"\x80\x00\x04"))


@pytest.mark.parametrize("column", ["JSON", "JSONB"])
def test_a_duration_keeps_its_unit_in_json(loads, column):
    loads.create(f"(one {column}, many {column})")
    seconds = pa.duration("s")
    loads.load(loads.parquet({"one": pa.array([5], seconds), "many": pa.array([[5]], pa.list_(seconds))}))
    assert loads.texts() == ['"00:00:05"|["00:00:05"]']


@pytest.mark.parametrize("text", ["1677-09-21 00:12:43.145225", "1969-12-31 23:59:59.999999999"])
def test_a_timestamp_ns_has_its_text_on_every_day(loads, text):
    loads.create("(v TIMESTAMP_NS)")
    loads.load(loads.csv(f"v / {text}"))
    assert loads.texts() == [text]
