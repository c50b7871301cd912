"""A Parquet file's values reach the table unchanged, with whatever its footer and folders say of them."""

import datetime as dt
import glob
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

CLUSTER_OPTIONS = {"workers": 1, "coordinator_memory": "512MB", "dialect": "duckdb"}

NOON = 1_740_830_400  # 2025-03-01 12:00 UTC
DAY = 86_400
INT96 = {"use_deprecated_int96_timestamps": True}
TOKYO = "Asia/Tokyo"


def spark(version, *keys, zone=None):
    footer = {"version": version} | dict.fromkeys(keys, "") | ({"timeZone": zone} if zone else {})
    return {f"org.apache.spark.{key}": value for key, value in footer.items()}


def nanos(extra, zone=None):
    return pa.array([NOON * 10**9 + extra], pa.timestamp("ns", zone))


def wide(text, precision, scale):
    return pa.array([Decimal(text)], pa.decimal256(precision, scale))


def test_partition_folders_fill_their_columns(loads):
    names = ["day=2025-03-01/shop=a%2Fb%3D 100%/p", "day=__HIVE_DEFAULT_PARTITION__/SHOP=%C3%A9+/p", "day=2025-03-02/p"]
    files = [loads.parquet({"n": [n]}, f"env=prod/sales/{name}.parquet") for n, name in enumerate(names)]
    files.append(loads.csv("n / 3", "env=prod/sales/day=2025-03-03/shop=/p.csv"))
    files.append(loads.csv("n,day / 4,2025-03-05", "env=prod/sales/day=2025-03-04/shop=x/p.csv"))
    loads.create("(n INT, day DATE, shop TEXT) WITH (cluster_by = 'day')")
    assert 'left out column "env"' in loads.load(*files)
    expected = ["0|2025-03-01|a/b= 100%", "1|NULL|é+", "2|2025-03-02|NULL", "3|2025-03-03|", "4|2025-03-05|x"]
    assert loads.texts() == expected
    error = loads.refusal(loads.parquet({"n": [1]}, "day=2025-13-01/p.parquet"))
    assert "22P02" in error and "day=2025-13-01/p.parquet" in error


@pytest.mark.parametrize("ending", ["", "/"])
def test_a_named_folder_is_loaded_unless_it_is_a_job_s(loads, ending):
    names = ["early", "_late", "_temporary"]
    for n, name in enumerate([*names, "not_named"]):
        loads.csv(f"n / {n}", f"{name}/part.csv")
    loads.load(*(f"{loads.folder}/{name}{ending}" for name in names))
    assert loads.texts() == ["0", "1"]


@pytest.mark.parametrize("pattern", ["*", "*/"])
def test_a_staging_folder_that_a_shell_may_have_found_is_not_loaded_unasked(loads, pattern):
    loads.csv("n / 1", "day=1/part.csv")
    loads.file("_logs/history.xml", "<job/>")
    staged = loads.csv("n / 2", "_staging/part.csv").parent
    found = sorted(glob.glob(f"{loads.folder}/{pattern}"))
    assert f"write {staged}/. to load it" in loads.refusal(*found)
    loads.load(*(f"{staged}/." if staged.samefile(path) else path for path in found))
    assert loads.texts() == ["1|1", "2|NULL"]


@pytest.mark.parametrize("pattern", ["*/*", "**/*.csv"])
def test_a_pattern_s_paths_through_a_job_s_folder_are_passed_over(loads, pattern):
    loads.csv("n / 1", "done/part.csv")
    loads.csv("n / 2", "_temporary/0/_temporary/attempt_202601310000_0001_m_000000_0/part.csv")
    loads.csv("n / 2", "_temporary/0/task_202601310000_0001_m_000001/part.csv")
    loads.load(*glob.glob(f"{loads.folder}/{pattern}", recursive=True))
    assert loads.texts() == ["1"]
    loads.load(loads.csv("n / 3", "_temporary/mine.csv"))
    assert loads.texts() == ["1", "3"]


def test_a_named_file_below_temporary_is_loaded_or_refused(loads):
    other = loads.csv("n / 1")
    doubtful = loads.csv("n / 2", "_temporary/0/part.csv")
    for named in [doubtful, doubtful.parent]:
        assert f"write {loads.folder}/_temporary/. to load it" in loads.refusal(other, named)
    loads.load(other, f"{loads.folder}/_temporary/./0/part.csv", loads.csv("n / 3", "_temporary/2026/jan.csv"))
    assert loads.texts() == ["1", "2", "3"]


@pytest.mark.parametrize("name", ["_late/jan.csv.xz", "_late/000000_0", "_logs/jan.json", "_late.csv.xz"])
def test_what_is_named_is_not_left_out_for_its_ending(loads, name):
    loads.csv("n / 1", name)
    top = name.split("/")[0]
    assert top in loads.refusal(loads.folder / top, loads.csv("n / 2"))


def test_a_new_table_gets_the_columns_of_a_folder_of_many_partitions(loads):
    for n in range(1200):
        loads.csv(f"n / {n}", f"out/k={n}/code={n:04}/part.csv")
    loads.file("out/_SUCCESS", "")
    loads.csv("n / 1", "out/_temporary/k=0/part.csv")
    loads.load(loads.folder / "out")
    assert loads.types() == ["BIGINT", "BIGINT", "VARCHAR"]
    assert loads.texts() == sorted(f"{n}|{n}|{n:04}" for n in range(1200))


@pytest.mark.parametrize(
    ("zone", "footer", "column", "expected"),
    [
        (None, spark("3.5.1"), "TIMESTAMPTZ", "2025-03-01 12:00:00+00"),
        (None, spark("3.5.1"), None, "2025-03-01 12:00:00+00"),
        (None, spark("3.5.1"), "TIMESTAMP", "2025-03-01 12:00:00"),
        (None, {"writer.time.zone": "UTC"}, "TIMESTAMPTZ", "2025-03-01 12:00:00+00"),
        ("Europe/Paris", None, "TIMESTAMPTZ", "2025-03-01 12:00:00+00"),
        (None, None, "TIMESTAMPTZ", "2025-03-01 03:00:00+00"),
        (None, None, None, "2025-03-01 12:00:00"),
    ],
)
def test_int96_is_an_instant_if_the_footer_says_so(loads, zone, footer, column, expected):
    loads.create(column and f"(before STRUCT(a INT, b INT), ts {column})")
    file = loads.parquet({"before": [{"a": 1, "b": 2}], "ts": nanos(0, zone)}, footer=footer, **INT96)
    loads.load(file, zone=TOKYO)
    assert loads.texts() == ["{'a': 1, 'b': 2}|" + expected]


@pytest.mark.parametrize(
    ("footer", "date_is_julian", "int96_is_julian"),
    [
        (spark("3.5.1", "legacyDateTime", zone="UTC"), True, False),
        (spark("3.5.1", "legacyINT96", zone="UTC"), False, True),
        (spark("2.4.8"), True, True),
        (spark("3.0.1"), False, True),
        (spark("4.0.0"), False, False),
        ({"org.apache.spark.sql.parquet.row.metadata": "{}"}, True, True),
    ],
)
def test_sparks_old_calendar(loads, footer, date_is_julian, int96_is_julian):
    days = [-171_489, -141_428, -141_427, -700_000, -354_221, 0]
    julian = ["1500-06-15", "1582-10-04", "1582-10-15", "0053-06-21", "1000-03-01", "1970-01-01"]
    gregorian = [text for (text,) in duckdb.sql(f"SELECT (DATE 'epoch' + unnest({days}))::TEXT").fetchall()]
    dates = pa.array(days, pa.date32())
    micros = [(day * DAY + 60) * 10**6 for day in days]
    columns = {
        "d": dates,
        "ts": pa.array(micros, pa.timestamp("us", "UTC")),
        "l": pa.ListArray.from_arrays(range(7), dates),
    }
    loads.create("(d DATE, ts TIMESTAMPTZ, l DATE[])")
    loads.load(loads.parquet(columns, footer=footer), loads.parquet(columns, "b.parquet", footer=footer, **INT96))
    expected = [
        f"{(julian if date_is_julian else gregorian)[i]}|{(julian if time_is_julian else gregorian)[i]} 00:01:00+00"
        f"|[{(julian if date_is_julian else gregorian)[i]}]"
        for i in range(len(days))
        for time_is_julian in (date_is_julian, int96_is_julian)
    ]
    assert loads.texts() == sorted(expected)


def test_an_old_instant_keeps_its_local_time_and_a_time_without_zone_is_never_julian(loads):
    micros = (-171_489 * DAY + 8 * 3600) * 10**6  # Midnight, at today's standard offset.
    columns = {"ts": pa.array([micros], pa.timestamp("us", "UTC")), "ntz": pa.array([micros], pa.timestamp("us"))}
    loads.load(loads.parquet(columns, footer=spark("3.5.1", "legacyDateTime", zone="America/Los_Angeles")))
    assert loads.texts() == ["1500-06-15 07:52:58+00|1500-06-25 08:00:00"]


@pytest.mark.parametrize(
    ("values", "options", "column", "expected"),
    [
        (wide("7.25", 40, 2), {}, "DECIMAL(38,2)", "7.25"),
        (wide("7.25", 76, 38), {}, "DECIMAL(12,2)", "7.25"),
        (wide("-0.05", 50, 3), {}, "DOUBLE", "-0.05"),
        (wide("-700", 45, 5), {}, "INTEGER", "-700"),
        (wide("7.25", 40, 2), {}, None, "7.25"),
        (wide("-7.25", 76, 38), {}, None, "-7.250000000"),
        (wide("-" + "9" * 70, 76, 1), {}, None, "-" + "9" * 70 + ".0"),
        (wide("9" * 70, 76, 0), {}, "BIGNUM", "9" * 70),
        (nanos(1), INT96, "TIMESTAMP_NS", "2025-03-01 12:00:00.000000001"),
        (nanos(1), INT96, None, "2025-03-01 12:00:00.000000001"),
        (nanos(10**8 + 1), INT96, "TEXT", "2025-03-01 12:00:00.100000001"),
        (pa.array([dt.datetime(9999, 12, 31)]), INT96, None, "9999-12-31 00:00:00"),
        (pa.array([-1], pa.timestamp("ns")), INT96, "TIMESTAMP_NS", "1969-12-31 23:59:59.999999999"),
        (nanos(1, "UTC"), {}, "TIMESTAMP_NS", "2025-03-01 12:00:00.000000001"),
        (nanos(1000, "UTC"), {}, None, "2025-03-01 12:00:00.000001+00"),
        (pa.array([1500], pa.timestamp("ms", "UTC")), {}, "TIMESTAMP_MS", "1970-01-01 00:00:01.5"),
        (pa.array([1500], pa.timestamp("us", "UTC")), {}, "TIMESTAMP_NS", "1970-01-01 00:00:00.0015"),
        (pa.array(["é".encode()]), {}, "TEXT", "é"),
        (nanos(0), {}, "TIMESTAMPTZ", "2025-03-01 03:00:00+00"),
        (nanos(1), {}, None, "2025-03-01 12:00:00.000000001"),
        (pa.array([1], pa.time64("ns")), {}, None, "00:00:00.000000001"),
        (pa.array([1000], pa.time64("ns")), {}, "TIME", "00:00:00.000001"),
        (pa.array([-90], pa.duration("s")), {}, "INTERVAL", "-00:01:30"),
        (pa.array([1500], pa.duration("ms")), {}, None, "00:00:01.5"),
        (pa.array([1000], pa.duration("ns")), {}, None, "00:00:00.000001"),
        (pa.array([1001], pa.duration("ns")), {}, None, "1001"),
        (pa.array([90], pa.duration("us")), {}, "INTEGER", "90"),
    ],
)
@pytest.mark.parametrize("nested", [False, True])
def test_every_digit_is_kept(loads, values, options, column, expected, nested):
    values = pa.concat_arrays([values, pa.nulls(1, values.type)])
    if nested:
        pair = pa.StructArray.from_arrays([pa.array([1, 2]), values], ["n", "v"])
        values = pa.MapArray.from_arrays([0, 2, None, 2], ["a", "b"], pair)
    loads.create(column and (f"(x MAP(TEXT, STRUCT(v {column}, n INT)))" if nested else f"(x {column})"))
    loads.load(loads.parquet({"x": values}, **options), zone=TOKYO)
    value = "unnest(map_values(x)).v" if nested else "x"
    assert loads.cluster.sql(f"SELECT {value}::TEXT FROM {loads.table}") == [(expected,), (None,)]


@pytest.mark.parametrize(
    ("values", "options", "column", "shown"),
    [
        (wide("7.255", 76, 3), {}, "DECIMAL(12,2)", "7.255"),
        (wide("1" + "0" * 39, 40, 0), {}, "DECIMAL(38,0)", "1" + "0" * 39),
        (nanos(1), INT96, "TIMESTAMP", "00.000000001"),
        (pa.array([dt.datetime(9999, 12, 31)]), INT96, "TIMESTAMP_NS", "9999-12-31"),
        (nanos(1, "UTC"), {}, "TIMESTAMPTZ", "00.000000001+00"),
        (nanos(1), {}, "TIMESTAMPTZ", "00.000000001"),
        (pa.array([1], pa.time64("ns")), {}, "TIME", "00.000000001"),
        (pa.array([1001], pa.duration("ns")), {}, "INTERVAL", "1001"),
        (pa.array([2**62], pa.duration("s")), {}, "INTERVAL", str(2**62)),
    ],
)
@pytest.mark.parametrize("nested", [False, True])
def test_a_digit_that_does_not_fit_is_refused(loads, values, options, column, shown, nested):
    loads.create(f"(x {column}{'[]' if nested else ''})")
    error = loads.refusal(
        loads.parquet({"x": pa.ListArray.from_arrays([0, 1], values) if nested else values}, **options)
    )
    assert all(part in error for part in ["22P02", "in.parquet: row 1", shown]), error


@pytest.mark.parametrize("nested", [False, True])
def test_times_of_both_units_share_a_column(loads, nested):
    def file(unit, value):
        values = pa.array([value, None], pa.time64(unit))
        return loads.parquet({"t": pa.ListArray.from_arrays([0, 2], values) if nested else values}, f"{unit}{value}.pq")

    loads.load(file("us", 1), file("ns", 2001), file("ns", 3000))
    loads.load(file("us", 86_399_999_999))
    assert loads.types() == ["TIME_NS[]" if nested else "TIME_NS"]
    times = ["00:00:00.000001", "00:00:00.000002001", "00:00:00.000003", "23:59:59.999999"]
    assert loads.texts() == ([f"['{time}', NULL]" for time in times] if nested else times + ["NULL"] * 4)


# What Polars 1.44 writes for i: Int128, u: UInt128 and l: List(Int128).
POLARS_SCHEMA = (
    "/////woBAAAEAAAA8v///xQAAAAEAAEAAAAKAAsACAAKAAQA+P///wwAAAAIAAgAAAAEAAMAAACYAAAAZAAAAAQAAABg////UAAAAEQAAAAIAA"
    "AAARUAAAEAAAAEAAAAfP///yAAAAAQAAAACAAAAAECAAAAAAAAdP///4AAAAABAAAABAAAAGl0ZW0AAAAA/P///wQABAABAAAAbAAAALz///8k"
    "AAAAEAAAAAgAAAABAgAAAAAAAPb///+AAAAAAAAGAAgABAABAAAAdQAAAOz///84AAAAIAAAABgAAAABAgAAEAASAAQAEAARAAgAAAAMAAAAAA"
    "D0////gAAAAAEAAAAIAAkABAAIAAEAAABpAA=="
)


def test_polars_widest_integers_are_numbers(loads):
    def stored(*numbers):
        return pa.array([n and (n % 2**128).to_bytes(16, "little") for n in numbers], pa.binary(16))

    columns = {"i": stored(-(2**127), None), "u": stored(2**128 - 1, 7)}
    columns["l"] = pa.ListArray.from_arrays([0, 0, 3], stored(-2, None, 2**100))
    path = loads.parquet(columns, footer={"ARROW:schema": POLARS_SCHEMA}, store_schema=False)
    expected = [f"{-(2**127)}|{2**128 - 1}|[]", f"NULL|7|[-2, NULL, {2**100}]"]
    loads.load(path)
    assert (loads.types(), loads.texts()) == (["HUGEINT", "UHUGEINT", "HUGEINT[]"], expected)
    loads.create("(i TEXT, u TEXT, l DECIMAL(38, 0)[])")
    loads.load(path)
    assert loads.texts() == expected
    loads.create("(i BIGINT, u BLOB, l BLOB[])")
    assert 'column "i"' in loads.refusal(path)
    loads.create("(u BLOB)")
    loads.load("--ignore-extra-columns", path)
    assert sorted(loads.cluster.sql(f"FROM {loads.table}")) == [(b"\x07" + bytes(15),), (b"\xff" * 16,)]


def test_long_lists_of_such_values(loads):
    values = pa.array(range(5000), pa.timestamp("ns"))
    loads.create("(x TIMESTAMP_NS[])")
    loads.load(loads.parquet({"x": pa.ListArray.from_arrays([0, 0, 5000], values)}, **INT96))
    assert loads.cluster.sql(f"SELECT len(x), epoch_ns(x[-1]) FROM {loads.table}") == [(0, None), (5000, 4999)]


@pytest.mark.parametrize("encoding", ["PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_text_is_checked_in_every_encoding(loads, encoding):
    def file(values, type):
        column = pa.array(values, pa.binary()).view(pa.string()).cast(type)
        return loads.parquet({"s": column}, use_dictionary=False, column_encoding=encoding, write_statistics=False)

    assert "not valid UTF8" in loads.refusal(file([b"a", b"m\xff", b"z"], pa.string()))
    assert "not valid UTF8" in loads.refusal(file([b"a", b"m\xc3", None, b"", b"\xa9", "\u20ac".encode()], pa.string()))
    assert "Invalid JSON" in loads.refusal(file([b"1", b"{"], pa.json_()))
    loads.load(file(["è".encode(), "é".encode(), None, b""], pa.string()))
    assert loads.texts() == ["", "NULL", "è", "é"]


def test_a_decimal_with_only_the_newer_annotation(loads):
    path = loads.parquet({"x": pa.array([Decimal("7.25")], pa.decimal128(5, 2))}, store_decimal_as_integer=True)
    content = path.read_bytes()
    # After the name come converted_type 5, scale 2 and precision 5, in Thrift; then field 10.
    older = b"\x01x\x25\x0a\x15\x04\x15\x0a\x2c"
    assert older in content
    length = int.from_bytes(content[-8:-4], "little") - 6
    path.write_bytes(content.replace(older, b"\x01x\x6c")[:-8] + length.to_bytes(4, "little") + b"PAR1")
    assert pq.read_table(path)["x"].to_pylist() == [Decimal("7.25")]
    loads.load(path)
    assert loads.texts() == ["7.25"]


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("compression", ["none", "snappy"])
@pytest.mark.parametrize("dictionary", [False, True])
def test_a_page_must_match_its_checksum(loads, version, compression, dictionary):
    value = 0x1122334455667788
    options = {"data_page_version": version, "compression": compression, "use_dictionary": dictionary}
    path = loads.parquet(
        {"n": [1, value, None, *[2**62] * 999]}, write_page_checksum=True, write_statistics=False, **options
    )
    loads.load(path)
    content = path.read_bytes()
    assert content.count(b"\x66\x55\x44") == 1
    path.write_bytes(content.replace(b"\x66\x55\x44", b"\x66\x56\x44"))
    assert all(part in loads.refusal(path) for part in ["22P04", "in.parquet", "checksum"])


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_byte_stream_split_of_every_type(loads, version):
    numbers = [None if n % 7 == 0 else n * 31 - 999 for n in range(5000)]
    columns = {str(type): pa.array(numbers).cast(type) for type in [pa.int32(), pa.int64(), pa.decimal128(25, 2)]}
    columns["bytes"] = pa.array([b"%03d" % (n % 1000) for n in range(5000)], pa.binary(3))
    options = {"use_dictionary": False, "data_page_version": version, "data_page_size": 4000}
    loads.load(loads.parquet(columns, column_encoding="BYTE_STREAM_SPLIT", **options))
    expected = list(zip(*(column.to_pylist() for column in columns.values()), strict=True))
    assert loads.cluster.sql(f"FROM {loads.table}") == expected


@pytest.mark.parametrize("key", ["(i % 200)::INT", "DATE '2025-01-01' + (i // 5000)::INT", "i % 2 = 0"])
def test_a_large_load_with_a_short_cluster_key(loads, key):
    rows = f"SELECT {key} AS s, i AS id FROM range(1000000) r(i)"
    loads.create(f"WITH (cluster_by = 's') AS {rows} LIMIT 0")
    loads.load(loads.parquet(duckdb.sql(rows).fetch_arrow_table()))
    query = "SELECT s, count(*), sum(id) FROM {} GROUP BY s ORDER BY s"
    assert loads.cluster.sql(query.format(loads.table)) == duckdb.sql(query.format(f"({rows})")).fetchall()


@pytest.mark.parametrize(("rows", "columns"), [(1000, 130), (10, 1000), (1000, 1600)])
@pytest.mark.parametrize("format", ["parquet", "csv"])
@pytest.mark.parametrize("kind", ["text", "numbers"])
def test_a_small_wide_load_fits_a_small_coordinator(loads, rows, columns, format, kind):
    values = [f"v{i % 7}" if kind == "text" else i for i in range(rows)]
    names = [f"c{i}" for i in range(columns)]
    lines = [",".join(names), *(",".join([str(value)] * columns) for value in values)]
    file = loads.csv(" / ".join(lines)) if format == "csv" else loads.parquet(dict.fromkeys(names, values))
    loads.load(file)
    loads.cluster.sql(f"ALTER TABLE {loads.table} SET (cluster_by = 'c1')")
    loads.load(file)
    read = loads.cluster.sql(f"SELECT c0, c{columns - 1} FROM {loads.table} ORDER BY c0")
    assert read == sorted((value, value) for value in values * 2)
