"""Parquet files as Spark and pandas write them. Where pyarrow cannot write one, its footer is edited."""

import json
import struct
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.s3 import put_object
from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake"}
NO_KEYS = b"\x01\x00\x00"
KEY_N = b"\x01\x01\x00\x01n"


def edited(path, *replacements):
    content = path.read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    footer = content[start:-8]
    for old, new in replacements:
        assert old in footer
        footer = footer.replace(old, new)
    path.write_bytes(content[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")
    return path


def variants(loads, rows, shredded=None):
    fields = [pa.field("metadata", pa.binary(), nullable=False), pa.field("value", pa.binary())]
    if shredded is not None:
        fields.append(pa.field("typed_value", shredded))
    path = loads.parquet({"id": range(len(rows)), "doc": pa.array(rows, pa.struct(fields))}, store_schema=False)
    name_and_children = b"\x03doc\x15" + bytes([2 * len(fields)])
    logical_type = b"\x5c\x0c\x20\x00\x00"
    return edited(path, (name_and_children, name_and_children + logical_type))


def test_null_among_shredded_objects(loads):
    shredded = pa.struct([pa.field("n", pa.struct({"value": pa.binary(), "typed_value": pa.int64()}), nullable=False)])
    numbers = [None if n % 2 else n for n in range(5000)]
    rows = [None if n is None else {"metadata": KEY_N, "typed_value": {"n": {"typed_value": n}}} for n in numbers]
    loads.load(variants(loads, rows, shredded))
    stored = loads.cluster.sql(f"SELECT (doc ->> 'n')::int, doc IS NULL FROM {loads.table} ORDER BY id")
    assert stored == [(n, n is None) for n in numbers]


def test_a_variant_may_have_keys_of_over_255_bytes(loads):
    keys = b"\x41" + struct.pack("<3H", 1, 0, 300) + b"k" * 300
    loads.load(variants(loads, [{"metadata": keys, "value": b"\x02\x01\x00\x00\x01\x04"}]))
    assert loads.cluster.sql(f"SELECT doc FROM {loads.table}") == [({"k" * 300: True},)]


@pytest.mark.parametrize("value", [b"", b"\x40\xff\xff\xff\x7f", b"\x02\x01\x07\x00\x01\x04", b"\x03\x01\xf0\xf1"])
def test_a_damaged_variant_is_refused(loads, value):
    assert "damaged" in loads.refusal(variants(loads, [{"metadata": KEY_N, "value": value}]))


@pytest.mark.parametrize("price", [{"value": b"\x20\x02" + struct.pack("<i", 1999)}, {"typed_value": Decimal("19.99")}])
@pytest.mark.parametrize("digits", [4, 9, 38])
def test_a_variants_decimal_stays_a_number(loads, price, digits):
    loads.load(variants(loads, [{"metadata": NO_KEYS} | price], pa.decimal128(digits, 2)))
    assert loads.cluster.sql(f"SELECT doc::text FROM {loads.table}") == [("19.99",)]


def test_a_variants_instant_keeps_its_nanoseconds(loads):
    loads.load(variants(loads, [{"metadata": NO_KEYS, "value": b"\x48" + struct.pack("<q", 123_456_789)}]))
    assert ".123456789" in loads.cluster.sql(f"SELECT doc::text FROM {loads.table}")[0][0]


def test_an_old_list_keeps_its_structs_of_one_field(loads):
    path = loads.parquet({"items": [[7, 8]]}, store_schema=False)
    loads.load(edited(path, (b"\x04list", b"\x05array"), (b"\x07element", b"\x03sku")))
    assert loads.cluster.sql(f"FROM {loads.table}") == [([{"sku": 7}, {"sku": 8}],)]


@pytest.mark.parametrize(
    ("kind", "items"), [("BIGINT[]", [7, None]), ("TEXT[]", ["a"]), ("STRUCT(a INT, b INT)[]", [{"a": 1, "b": 2}])]
)
def test_an_old_list_still_fills_the_table_that_0_3_0_made_of_it(loads, kind, items):
    loads.create(f"(items {kind})")
    path = loads.parquet({"items": [items, [], None]}, store_schema=False)
    assert "lacks" not in loads.load(edited(path, (b"\x04list", b"\x05array"), (b"\x07element", b"\x03sku")))
    assert loads.cluster.sql(f"FROM {loads.table}") == [(items,), ([],), (None,)]


def test_sparks_intervals_are_intervals(loads):
    def fields(**types):
        return {"type": "struct", "fields": [{"name": name, "type": kind} for name, kind in types.items()]}

    pairs = {"type": "map", "keyType": "interval month", "valueType": "interval second"}
    schema = fields(days="interval day to second", s=fields(n="long", age="interval year to month"), pairs=pairs)
    columns = {
        "days": [3_723_500_000],
        "s": pa.array([(1, -14)], pa.struct({"n": pa.int64(), "age": pa.int32()})),
        "pairs": pa.array([[(1, 2_000_000)]], pa.map_(pa.int32(), pa.int64())),
    }
    file = loads.parquet(columns, footer={"org.apache.spark.sql.parquet.row.metadata": json.dumps(schema)})
    loads.load(file)
    ask = f"""SELECT concat_ws('|', days, s.n, s.age, map_keys(pairs)[1], map_values(pairs)[1]) FROM {loads.table}"""
    assert loads.cluster.sql(ask) == [("01:02:03.5|1|-1 years -2 mons|1 mon|00:00:02",)]
    loads.cluster.sql(f"DROP TABLE {loads.table}")
    loads.create("(days BIGINT, s STRUCT(n BIGINT, age INT), pairs MAP(INT, BIGINT))")
    loads.load(file)
    assert loads.cluster.sql(ask) == [("3723500000|1|-14|1|2000000",)]


@pytest.mark.parametrize("unit", ["us", "s", "ns"])
def test_an_interval_of_spark_that_arrow_rewrote_has_arrows_unit(loads, unit):
    schema = {"type": "struct", "fields": [{"name": "took", "type": "interval day to second"}]}
    footer = {"org.apache.spark.sql.parquet.row.metadata": json.dumps(schema)}
    path = loads.parquet({"took": [3_600_000_000]}, footer=footer, store_schema=False)
    table = pq.read_table(path)
    pq.write_table(table.set_column(0, "took", table[0].cast(pa.duration("us")).cast(pa.duration(unit))), path)
    loads.load(path)
    assert loads.texts() == ["01:00:00"]


@pytest.mark.parametrize("name", ["code", "sku"])
def test_an_old_lists_field_may_have_a_field_of_its_own_name(loads, name):
    loads.create(f"(items STRUCT({name} TEXT, n BIGINT)[])")
    items = [{name: "a", "n": 2}]
    path = loads.parquet({"items": [items]}, store_schema=False)
    loads.load(edited(path, (b"\x04list", b"\x05array"), (b"\x07element", b"\x03sku")))
    assert loads.cluster.sql(f"FROM {loads.table}") == [(items,)]


# The numbers and starts that pandas gives to the periods around 31 January 2026.
PERIODS = {
    "Y-MAR": (56, "2025-04-01"),
    "Q-DEC": (224, "2026-01-01"),
    "2M": (672, "2026-01-01"),
    "W-SUN": (2927, "2026-01-26"),
    "D": (20484, "2026-01-31"),
    "h": (491616, "2026-01-31 00:00:00"),
}


def periods(loads, numbers):
    def field(frequency):
        note = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": json.dumps({"freq": frequency})}
        return pa.field(frequency, pa.int64(), metadata=note)

    return loads.parquet(pa.Table.from_pylist([numbers], pa.schema(map(field, numbers))))


def test_a_period_of_pandas_is_its_start(loads):
    loads.load(periods(loads, {frequency: number for frequency, (number, _) in PERIODS.items()}))
    assert loads.texts() == ["|".join(start for _, start in PERIODS.values())]
    assert "out of range" in loads.refusal(periods(loads, {"2M": 2**62}))


def test_a_period_of_pandas_is_its_number_in_a_column_of_numbers(loads):
    loads.create("(m BIGINT)")
    loads.load(periods(loads, {"M": 672}))
    assert loads.texts() == ["672"]


@pytest.mark.parametrize(("stop", "stored"), [(97, [(5, 100), (6, 98)]), (0, [(5,), (6,)])])
def test_a_named_range_index_of_pandas_is_a_column_if_it_is_of_this_file(loads, stop, stored):
    index = {"kind": "range", "name": "order_id", "start": 100, "stop": stop, "step": -2}
    file = loads.parquet({"qty": [5, 6]}, footer={"pandas": json.dumps({"index_columns": [index]})})
    for _ in range(2):
        loads.load(file)
    assert loads.cluster.sql(f"SELECT DISTINCT * FROM {loads.table} ORDER BY qty") == stored


def stream_of_spark(loads):
    """Its log begins with a compacted batch, and lacks the part that it gives."""
    loads.create("(id BIGINT, day INT)")
    for number, batch in enumerate(["9.compact", "10"]):
        part = loads.parquet({"id": [number]}, f"out/day=1/part-{number}.parquet")
        loads.file(f"out/_spark_metadata/{batch}", "v1\n" + json.dumps({"path": part.as_uri(), "action": "add"}))
    return loads.parquet({"id": [1]}, "out/day=1/part-first-try.parquet")


def test_a_part_that_sparks_stream_never_committed_is_not_loaded(loads):
    failed = stream_of_spark(loads)
    assert "first-try.parquet is not in the log" in loads.refusal(failed.parents[1])
    failed.unlink()
    loads.load(failed.parents[1])
    assert loads.cluster.sql(f"FROM {loads.table} ORDER BY id") == [(0, 1), (1, 1)]


@pytest.mark.parametrize("pattern", ["**", "out/**", "out/day=1/*"])
def test_nor_is_it_copied_from_the_store(cluster, loads, pattern):
    failed = stream_of_spark(loads)
    root, copy = failed.parents[2], f"COPY {loads.table} FROM 's3://lake/{loads.table}/{pattern}'"

    def store(path):
        put_object(cluster, f"lake/{loads.table}/{path.relative_to(root)}", path.read_bytes())

    for path in set(root.glob("out/*/*")) - {failed}:
        store(path)
    with cluster.connect() as db:
        assert db.execute(copy).rowcount == 2
        store(failed)
        assert sqlstate(db, copy) == "55000"
