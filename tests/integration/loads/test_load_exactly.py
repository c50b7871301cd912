"""A load holds exactly its input, or is refused: rows and fields, delimiters, gzip, misfits and new types."""

import csv
import gzip
import io
import random
import uuid
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest

CLUSTER_OPTIONS = {"workers": 1, "dialect": "duckdb"}
PIECE_BYTES = 1 << 20  # Of the reader.
AWKWARD = ["\n", "\r\n", "\r", '"', '""', ",", ";", " ", "\t", "\\", "\\.", "\\N", "é", "\ufeff", "x", "NULL", "'"]


def copy_in(cluster, table, options, data):
    with cluster.connect() as db, db.cursor().copy(f"COPY {table} FROM STDIN {options}") as copy:
        copy.write(data)


def copy_out(cluster, table, options):
    with cluster.connect() as db, db.cursor().copy(f"COPY (FROM {table} ORDER BY n) TO STDOUT {options}") as copy:
        return b"".join(copy)


@pytest.mark.parametrize("seed", range(6))
def test_awkward_texts_cross_the_ends_of_pieces(loads, seed):
    chance = random.Random(seed)
    rows = [("".join(chance.choices(AWKWARD, k=chance.randint(1, 9))), n) for n in range(200_000)]
    text = io.StringIO()
    writer = csv.writer(text, delimiter=",;\t"[seed % 3], quoting=[csv.QUOTE_MINIMAL, csv.QUOTE_ALL][seed % 2])
    writer.writerows([("s", "n"), *rows])
    assert len(text.getvalue()) > 2 * PIECE_BYTES
    loads.create("(s VARCHAR, n INT)")
    loads.load("--multiline", loads.file("in.csv", text.getvalue()))
    assert loads.cluster.sql(f"FROM {loads.table} ORDER BY n") == rows
    options = ["", "(FORMAT csv)", "(FORMAT binary)", "(FORMAT csv, HEADER, ESCAPE '\\')"][seed % 4]
    data = copy_out(loads.cluster, loads.table, options)
    loads.create("(s VARCHAR, n INT)")
    copy_in(loads.cluster, loads.table, options, data)
    assert loads.cluster.sql(f"FROM {loads.table} ORDER BY n") == rows


@pytest.mark.parametrize("ending", ["\n", "\r\n", "\r", "\r\r\n"])
def test_each_byte_of_a_row_meets_the_end_of_a_piece(loads, ending):
    row = f'"\nb""\r"{ending}{ending}'
    files = [
        loads.file(f"{shift}.csv", f"s{ending}{'a' * (PIECE_BYTES - shift)}{ending}{row * 4}")
        for shift in range(len(row) + 8)
    ]
    loads.create("(s VARCHAR)")
    loads.load("--multiline", *files)
    counts = loads.cluster.sql(f"SELECT s[:4], count(*) FROM {loads.table} GROUP BY 1 ORDER BY 1")
    assert counts == [('\nb"\r', 4 * len(files)), ("aaaa", len(files)), (None, 4 * len(files))]


def test_a_large_file_whose_values_start_with_a_line_break(loads):
    loads.create("(s VARCHAR, n INT)")
    loads.load(loads.file("in.csv", "s,n\n" + "".join(f'"\nhello\nthere",{n:07}\n' for n in range(800_000))))
    assert loads.cluster.sql(f"SELECT s, count(DISTINCT n) FROM {loads.table} GROUP BY s") == [
        ("\nhello\nthere", 800_000)
    ]


def test_the_first_bad_line_of_a_large_file_is_named(loads):
    loads.create("(s VARCHAR, n INT)")
    good = '"a\nb",1\n' * 300_000
    assert "Line: 600002;" in loads.refusal(loads.file("in.csv", f"s,n\n{good}a,1,\n{good}b\n"))


@pytest.mark.parametrize(
    "lines",
    [
        "a,b,c / 1,2, / 1,2,3,",
        "a,b,c / 1,2,3,",
        "a,b,c / 1,2,3,,,",
        "a,b,c / 1,2,3,NA",
        "a,b,c, / 1,2,3, / 1,2,3,,",
        "a,b,c, / 1,2,3 / 1,2,3,",
        "a,b,c, / 1,2,3, / 1,2,",
        'a,b,c / 1,"2"x,3',
    ],
)
def test_a_row_with_other_fields_is_refused(loads, lines):
    loads.create("(a TEXT, b TEXT, c TEXT)")
    assert "22P04" in loads.refusal("--null", "NA", loads.csv(lines))


@pytest.mark.parametrize(
    ("name", "flags", "columns", "lines", "expected"),
    [
        ("in.csv", ["--decimal-comma"], None, "item;price, EUR / pear;1,50", ["pear|1.5"]),
        ("in.tsv", [], None, "id\tcity, state / 1\tReno, NV", ["1|Reno, NV"]),
        ("in.csv", [], '(item TEXT, "price, EUR" TEXT)', "item;price, EUR / pear;1,50", ["pear|1,50"]),
        ("in.csv", [], '("price, EUR" TEXT)', "price, EUR / 1,50", ["1,50"]),
        ("in.csv", [], None, "item;price, EUR / pear;1,50 / fig;2", ["fig|2", "pear|1,50"]),
        ("in.csv", [], None, "id,a|b|c / 1,x", ["1|x"]),
        ("in.csv", [], None, 'id,"a;b" / 1,"x;y"', ["1|x;y"]),
        ("in.csv", [], None, 'id;"a\nb" / 1;x', ["1|x"]),
        ("in.csv", [], '(id INT, "é" TEXT)', "ID,É / 1,x", ["1|x"]),
    ],
)
def test_the_table_or_the_rows_settle_the_delimiter(loads, name, flags, columns, lines, expected):
    loads.create(columns)
    loads.load(*flags, loads.csv(lines, name))
    assert loads.texts() == expected


@pytest.mark.parametrize(("quote", "expected"), [('"', ["1|\n2\t"]), ("~", ['1|"', '2|"'])])
def test_copy_says_what_a_lone_quote_is(loads, quote, expected):
    loads.create("(id INT, unit TEXT)")
    copy_in(loads.cluster, loads.table, f"(FORMAT csv, DELIMITER E'\\t', QUOTE '{quote}')", b'1\t"\n2\t"\n')
    assert loads.texts() == expected


@pytest.mark.parametrize(
    ("values", "type"),
    [
        (["192.168.100.200", "10.100.120.200"], "VARCHAR"),
        (["612 345 678", "698 765 432"], "VARCHAR"),
        (["123.456.789"], "VARCHAR"),
        (["1.000.000.000", "2.100.050.000"], "BIGINT"),
        (["192.168.001.010"], "VARCHAR"),
        (["123.456.789", "83.200.000"], "BIGINT"),
        (["192.168.100.200", "950"], "BIGINT"),
        (["192.168.100.200,5"], "DOUBLE"),
    ],
)
def test_codes_in_groups_stay_text_beside_decimal_commas(loads, values, type):
    notices = loads.load("--decimal-comma", loads.csv(" / ".join(["v;price", *(f"{v};1,5" for v in values)])))
    assert loads.types() == [type, "DOUBLE"]
    assert (f'is text because of "{values[0]}"' in notices) == (type == "VARCHAR")


def test_a_delimiter_that_nothing_settles_is_named(loads):
    assert "delimiter may be ';' or ','" in loads.refusal(loads.csv("item;price, EUR / pear;1,50"))


@pytest.mark.parametrize(
    ("columns", "options", "data", "expected"),
    [
        ("a TEXT, b TEXT", "CSV", b'x, "y"\n"x" ,y\na"b"c,d\n', [("x", " y"), ("x ", "y"), ("abc", "d")]),
        ("a TEXT, b TEXT", "CSV", b"a\0b,c\n", "22021"),
        ("a TEXT, b TEXT", "CSV", b"caf\xe9,c\n", "22021"),
        ("a TEXT, b TEXT", "CSV", b"a,b,,\n", "22P04"),
        ("a TEXT, b TEXT", "CSV", b'1,5" nail\n2,6" nail\n', "22P04"),
        ("a TEXT", "CSV", b"one\ntwo\rhalves\n", "22P04"),
        ("a TEXT", "", b"one\ntwo\rhalves\n", "22P04"),
        ("a TEXT", "", b"two\rhalves\n", "22P04"),
        ("a TEXT", "", "\ufeffa\n".encode(), [("\ufeffa",)]),
        ("a TEXT", "CSV", "\ufeffa\n".encode(), [("\ufeffa",)]),
        ("a TEXT", "CSV", '\ufeff"a"\n'.encode(), [("a",)]),
        ("a INT", "CSV", "\ufeff1\n".encode(), [(1,)]),
        ('"a;b" TEXT', "CSV HEADER", b"a;b\n1;2\n", [("1;2",)]),
    ],
)
def test_copy_reads_lines_as_postgresql_does(loads, columns, options, data, expected):
    loads.create(f"({columns})")
    try:
        copy_in(loads.cluster, loads.table, options, data)
    except psycopg.DataError as error:
        assert error.sqlstate == expected
    else:
        assert loads.cluster.sql(f"FROM {loads.table}") == expected


@pytest.mark.parametrize(
    ("type", "value", "options"),
    [("TEXT", '"' * 1_900_000, ""), ("BLOB", bytes(1_900_000), "BINARY")],
    ids=["text", "binary"],
)
def test_a_row_counts_as_long_as_it_was_sent(loads, type, value, options):
    loads.create(f"(v {type})")
    with loads.cluster.connect() as db:
        with db.cursor().copy(f"COPY {loads.table} FROM STDIN {options}") as copy:
            copy.write_row([value])
        assert db.execute(f"FROM {loads.table}").fetchall() == [(value,)]
        with (
            pytest.raises(psycopg.errors.ProgramLimitExceeded),
            db.cursor().copy(f"COPY {loads.table} FROM STDIN {options}") as copy,
        ):
            copy.write_row([value * 2])


MEMBER = gzip.compress(b"1\n" * 1000)


@pytest.mark.parametrize("rest", [b"X" + MEMBER[1:], bytes(512) + MEMBER, b"1\n", MEMBER[:1]], ids=len)
def test_gzip_is_read_to_its_last_byte(loads, rest):
    start = gzip.compress(b"n\n") + MEMBER + gzip.compress(b"") + MEMBER
    assert "22P04" in loads.refusal(loads.file("in.csv.gz", start + rest))
    loads.load(loads.file("in.csv.gz", start))
    assert len(loads.texts()) == 2000


def test_an_empty_part_is_passed_over_with_a_notice(loads):
    loads.file("part-0.csv", "")
    assert "22P04" in loads.refusal(loads.folder)
    loads.csv("n / 1", "part-1.csv")
    assert "part-0.csv is empty" in loads.load(loads.folder)
    assert loads.texts() == ["1"]


def test_a_notice_names_a_column_that_gets_its_default(loads):
    loads.create("(n INT, unit TEXT DEFAULT 'kg')")
    assert 'lacks column "unit", so its rows have the default' in loads.load(loads.csv("n / 1"))


def test_more_than_a_thousand_different_headers(loads):
    loads.create("(n INT)")
    for n in range(1200):
        loads.csv(f"n,other_{n} / {n},x", f"{n}.csv")
    loads.load("--ignore-extra-columns", loads.folder)
    assert loads.cluster.sql(f"SELECT count(DISTINCT n) FROM {loads.table}") == [(1200,)]


@pytest.mark.parametrize(
    ("type", "misfits", "fits"),
    [
        (
            "DOUBLE",
            ["9007199254740993.0", "-9007199254740993.00", "9.007199254740993e15"],
            ["9007199254740994.0", "1e23", "1.7976931348623157e308", "9007199254740993.5"],
        ),
        ("REAL", ["16777217.0", "1.6777217e7"], ["16777218.0", "123456790.0", "1.23456789e10"]),
        ("TIMESTAMP", ["2026-01-01+05:00", "2026-01-01 +05", "2026-01-01-03"], ["2026-01-01T00:00:00+00", "infinity"]),
        (
            "INTERVAL",
            ["1.5 microseconds", "1.0001 ms", "1.00000000001 hours", "0.5 us 1.5 s"],
            ["1.5 ms", "1.5 years", "0.5 days 01:00:00.25", "1.25 hours ago"],
        ),
    ],
)
def test_misfits_in_any_spelling_are_refused(loads, type, misfits, fits):
    loads.create(f"(v {type})")
    for text in misfits:
        assert "22P02" in loads.refusal(loads.csv(f"v / {text}")), text
    loads.load(loads.csv(" / ".join(["v", *fits])))


def test_a_parquet_string_is_no_escape(loads):
    loads.create("(b BLOB)")
    loads.load(loads.parquet({"b": ["\\x41", "é"]}))
    assert loads.cluster.sql(f"FROM {loads.table}") == [(b"\\x41",), ("é".encode(),)]


def test_hive_keeps_its_old_calendar(loads):
    days = pa.array([-719164, -171595], pa.int32())
    columns = {"day": days.cast(pa.date32()), "at": pa.array([n * 86400 for n in days.to_pylist()], pa.timestamp("s"))}
    footer = {"writer.date.proleptic": "false", "writer.time.zone": "Asia/Tokyo"}
    loads.load(loads.parquet(columns, footer=footer, store_schema=False, use_deprecated_int96_timestamps=True))
    assert loads.texts() == ["0001-01-01|0001-01-01 00:00:00+00", "1500-03-01|1500-03-01 00:00:00+00"]


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_decimals_and_uuids_in_deltas(loads, version):
    rows = [(Decimal(n * 977 - 5000) / 100 if n % 7 else None, uuid.UUID(int=n << 70)) for n in range(5000)]
    columns = {
        "d": pa.array([d for d, _ in rows], pa.decimal128(20, 2)),
        "u": pa.array([u.bytes for _, u in rows], pa.uuid()),
    }
    options = {"column_encoding": "DELTA_BYTE_ARRAY", "data_page_version": version, "data_page_size": 2000}
    loads.load(loads.parquet(columns, use_dictionary=False, **options))
    assert loads.cluster.sql(f"FROM {loads.table} ORDER BY u") == rows


@pytest.mark.parametrize(
    ("arrays", "expected"),
    [
        ([pa.array([1767225600123456001], pa.timestamp("ns", "UTC"))], ["2026-01-01 00:00:00.123456001+00"]),
        ([pa.array([0.5], pa.float32()), pa.array([2**24 + 1])], ["0.5", "16777217.0"]),
        ([pa.array([0.5]), pa.array([2**53 + 1])], ["0.500000000", "9007199254740993.000000000"]),
        ([pa.array([1e-300]), pa.array([2**53 + 1])], ["1e-300", "9007199254740993"]),
        ([pa.array([[0.5]], pa.list_(pa.float32())), pa.array([[2**24 + 1]])], ["[0.5]", "[16777217.0]"]),
    ],
)
def test_a_new_column_holds_every_value_of_parquet(loads, arrays, expected):
    notices = loads.load(*(loads.parquet({"v": array}, f"{n}.parquet") for n, array in enumerate(arrays)))
    assert loads.texts() == expected and "not all its values fit" in notices


def test_a_new_column_holds_a_far_year_long_after_nanoseconds(loads):
    times = ["2026-01-01 10:00:00.1234567"] * 2048 + ["9999-12-31 00:00:00"]
    loads.load(loads.csv(" / ".join(["v", *times])))
    assert loads.texts() == times


@pytest.mark.parametrize("header", ["", ",", '"",""'])
def test_no_row_is_taken_for_an_empty_header(loads, header):
    loads.create("(id INT, s TEXT)")
    with pytest.raises(psycopg.Error, match="first line must name the columns"):
        copy_in(loads.cluster, f"{loads.table} (id, s)", "(FORMAT csv, HEADER)", f"{header}\n1,a\n2,b\n".encode())


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(FORMAT binary)"])
def test_an_offset_keeps_its_seconds_without_minutes(loads, options):
    times = ["12:00:00+00:00:30", "12:00:00+05:30", "12:00:00-00:25:21", "12:00:00-05:00:07"]
    loads.create("(n INT, t TIMETZ, l TIMETZ[], s STRUCT(t TIMETZ))")
    rows = f"(SELECT 1 AS n, unnest({times})::TIMETZ AS t, [t], {{t: t}})"
    copy_in(loads.cluster, loads.table, options, copy_out(loads.cluster, rows, options))
    assert loads.texts() == [f"1|{t}|['{t}']|{{'t': '{t}'}}" for t in times]
