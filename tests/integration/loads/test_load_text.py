"""What a load makes of text, the options for files that are written otherwise, and the notices."""

import gzip

import pyarrow as pa
import pytest

CLUSTER_OPTIONS = {"workers": 1, "coordinators": 2, "dialect": "duckdb"}


@pytest.mark.parametrize(
    "values",
    [
        *(
            "2.10 / 2.1",
            "1.10 / 1.2",
            "1.10 / 1.2 / 7",
            "3.20 / 4.0",
            "2.10 / 2.1 / 2.05",
            "1.0 / 1",
            "12E3",
            "7 / 1e5",
            "0x2A",
            "0b101",
            "1_000",
            "+4412345",
            "007",
            "-01.5",
            "1e999 / 0.5",
        ),
        *("9" * 39, "F", "NO", "Nan", "epoch", "1:50 / 3:16", "01/02/2024", "10-11-12", "1234-5-6", "2025-02-30"),
        *("2025-01-01 / 10:00", "2025-01-01 10:00:00.000000001 / 2025-01-01 10:00:00+01"),
    ],
)
def test_a_new_column_keeps_text_that_another_type_would_change(loads, values):
    loads.load(loads.csv("x / " + values))
    assert (loads.types(), loads.texts()) == (["VARCHAR"], sorted(values.split(" / ")))


@pytest.mark.parametrize(
    ("values", "type", "expected"),
    [
        ("-9223372036854775808 / 0", "BIGINT", None),
        ("98765432109876543210 / 7", "DECIMAL(38,0)", None),
        ("9007199254740993 / 0.5", "DECIMAL(38,1)", "9007199254740993.0 / 0.5"),
        ("0.12345678901234567890123", "DECIMAL(38,23)", None),
        ("0.30000000000000004 / 1e-07 / nan / -inf", "DOUBLE", None),
        ("0.10000000000000001 / 1.2E3", "DOUBLE", "0.1 / 1200.0"),
        ("19.90 / 5.5 / 7.05 / 19.90", "DOUBLE", "19.9 / 5.5 / 7.05 / 19.9"),
        ("19.90 / -5.5", "DOUBLE", "19.9 / -5.5"),
        ("19.90 / 5.25 / 7", "DOUBLE", "19.9 / 5.25 / 7.0"),
        ("2.0 / 5.25", "DOUBLE", None),
        ("TRUE", "BOOLEAN", "true"),
        ("t / f", "BOOLEAN", "true / false"),
        ("Yes / no", "BOOLEAN", "true / false"),
        ("5 Dec 2024 / 1 Mar 2025 / infinity", "DATE", "2024-12-05 / 2025-03-01 / infinity"),
        ('"Jan 31, 2026" / 2026/1/2', "DATE", "2026-01-31 / 2026-01-02"),
        ("2025-01-01 / 2025-01-01T00:00:00", "TIMESTAMP", "2025-01-01 00:00:00 / 2025-01-01 00:00:00"),
        ("2025-01-01 10:00:00.000000001", "TIMESTAMP_NS", None),
        ("2025-01-01T10:00:00Z", "TIMESTAMP WITH TIME ZONE", "2025-01-01 10:00:00+00"),
        ("2025-01-01 09:00:00 PM", "TIMESTAMP", "2025-01-01 21:00:00"),
        ("9:30 / 10:30", "TIME", "09:30:00 / 10:30:00"),
    ],
)
def test_a_new_column_gets_a_type_that_every_value_fits(loads, values, type, expected):
    notices = loads.load(loads.csv("x / " + values))
    assert (loads.types(), loads.texts()) == ([type], sorted((expected or values).split(" / ")))
    assert notices == f'NOTICE: created table "{loads.table}" (x {type})\n'


def test_a_new_column_is_judged_over_all_the_files(loads):
    loads.load(loads.csv("a,b,c / 2.10,2,1", "a.csv"), loads.csv("a,b,c / 2.1,2.0,98765432109876543210", "b.csv"))
    assert loads.texts() == ["2.10|2.0|1", "2.1|2.0|98765432109876543210"]


def test_versions_are_named_in_a_notice(loads):
    notices = loads.load(loads.csv("x / 1.2", "a.csv"), loads.csv("x / 1.10", "b.csv"))
    assert 'column "x" is text because of "1.10" in' in notices and loads.texts() == ["1.10", "1.2"]


def test_a_stated_decimal_point_makes_them_numbers(loads):
    loads.load("--decimal-point", loads.csv("x / 1.10 / 1.2"))
    assert loads.texts() == ["1.1", "1.2"]


def test_a_new_table_follows_the_stated_formats(loads):
    file = loads.csv("d;t;x / 01/02/2024;01/02/2024 10:30;1.002,50 / 13/02/2024;;3,5")
    loads.load("--date-format", "%d/%m/%Y", "--timestamp-format", "%d/%m/%Y %H:%M", "--decimal-comma", file)
    assert loads.texts() == ["2024-02-01|2024-02-01 10:30:00|1002.5", "2024-02-13|NULL|3.5"]


@pytest.mark.parametrize("odd", ["1,200", "1,5", "1 200", "5 kg", "kg", "n/a", "Total", "$5"])
def test_a_notice_names_the_value_that_made_a_column_text(loads, odd):
    notices = loads.load(loads.csv(f'item,qty / a,7 / b,"{odd}" / c,8'))
    assert f'column "qty" is text because of "{odd}" in in.csv' in notices
    assert 'column "item"' not in notices


@pytest.mark.parametrize(
    ("lines", "column"),
    [
        ("item;n / a;2.000 / b;730", "INT"),
        ("item,n / a,2.000 / b,730", "DECIMAL(8,2)"),
        ("item\tn / a\t-2.000", "BIGINT"),
        ("item;n / a;1.234", "DOUBLE"),
        ("item;n / a;2.000 / b;730", None),
    ],
)
def test_a_point_that_may_mark_thousands_needs_an_option(loads, lines, column):
    loads.create(column and f"(item TEXT, n {column})")
    file = loads.csv(lines)
    error = loads.refusal(file)
    assert all(part in error for part in ["22P02", "in.csv: line 2", "--decimal-comma", "--decimal-point"]), error
    loads.load("--decimal-point", file)
    loads.load("--decimal-comma", file)
    (small,), (large,) = loads.cluster.sql(f"SELECT abs(n) FROM {loads.table} WHERE item = 'a' ORDER BY 1")
    assert small < 3 and large == round(small * 1000)


@pytest.mark.parametrize("lines", ["n;x / 2.000;0.5", "n,x / 2.000,1.234 / 3.000,7", "n;x / 2.0;1"])
def test_a_point_that_plainly_marks_a_fraction_needs_none(loads, lines):
    loads.create("(n INT, x DOUBLE)")
    loads.load(loads.csv(lines))
    assert loads.texts()[0].startswith("2|")


def test_zone_abbreviations_and_fine_intervals(loads):
    loads.create("(ts TIMESTAMPTZ, span INTERVAL)")
    loads.load(loads.csv("ts,span / 2025-06-10 09:00:00 BST,0.5 days / 2025-06-10 09:00:00 PST,00:00:01.5"))
    assert loads.texts() == ["2025-06-10 08:00:00+00|12:00:00", "2025-06-10 17:00:00+00|00:00:01.5"]
    assert "22P02" in loads.refusal(loads.csv("ts / 2025-06-10 09:00:00 IST"))
    assert "22P02" in loads.refusal(loads.csv("span / 00:00:01.0000001"))


def test_a_zone_is_never_dropped(loads):
    loads.create("(t TIME)")
    assert "22P02" in loads.refusal(loads.csv("t / 09:00:00 BST"))


def test_numbers_in_json_keep_their_digits(loads):
    loads.create("(s STRUCT(d DECIMAL(38,20), h HUGEINT[], code TEXT, j JSON, b BOOLEAN))")
    json = (
        '{"d": 0.12345678901234567891, "h": [98765432109876543210123, null], "code": 2.10, "j": {"k": 1.50}, "b": true}'
    )
    loads.load(loads.csv('s / "' + json.replace('"', '""') + '"'))
    assert loads.cluster.sql(f"SELECT trim_scale(s.d)::TEXT, s.h::TEXT, s.code, s.j::TEXT, s.b FROM {loads.table}") == [
        ("0.12345678901234567891", "[98765432109876543210123, NULL]", "2.10", '{"k": 1.50}', True)
    ]


def test_long_strings_in_json_arrive_whole(loads):
    loads.create("(s STRUCT(a TEXT, b TEXT[]))")
    texts = [f"{n:04}" * (4 + n % 50) for n in range(3000)]
    loads.load(loads.csv(" / ".join(["s", *(f'"{{""a"": ""{text}"", ""b"": [""{text}""]}}"' for text in texts)])))
    assert loads.cluster.sql(f"SELECT s.a, s.b FROM {loads.table}") == [(text, [text]) for text in texts]


def test_a_space_that_follows_every_delimiter_of_the_header_belongs_to_the_delimiter(loads):
    loads.load(loads.csv('n, a, b / 1, x,  y / 2, "p, q", " r" / 3, ,z'), loads.csv("n, a,b / 4, x, y", "other.csv"))
    assert loads.texts() == ["1|x| y", "2|p, q| r", "3|NULL|z", "4| x| y"]


def test_decimal_comma(loads):
    loads.create("(item TEXT, x DECIMAL(10,2))")
    file = loads.csv("item;x / 1.5;1.002,75 / b;-1 234\u00a0567,5 / c;7 / d;")
    assert "--decimal-comma" in loads.refusal(file)
    loads.load("--decimal-comma", file, loads.csv("x / 0,5", "one.csv"), loads.parquet({"x": ["2.5"]}))
    assert loads.texts() == ["1.5|1002.75", "NULL|0.50", "NULL|2.50", "b|-1234567.50", "c|7.00", "d|NULL"]
    for bad in ["1.5", "1,002.75", "12.34.567", "0.500", "1,234", "1,2,3"]:
        assert f'"{bad}"' in loads.refusal("--decimal-comma", loads.csv(f"item;x / a;{bad}"))


def test_ignore_extra_columns(loads):
    loads.create("(n INT)")
    files = [
        loads.parquet({"n": [1], "__index_level_0__": [9]}),
        loads.csv(",n / 0,2", "index.csv"),
        loads.csv("x;n;x;; / a;3;b;c;d", "unnamed.csv"),
    ]
    for file in files:
        assert "--ignore-extra-columns" in loads.refusal(file)
    notices = loads.load("--ignore-extra-columns", *files, loads.csv("Sales / n,x / 4,a", "title.csv"))
    assert loads.texts() == ["1", "2", "3", "4"] and "__index_level_0__" in notices
    assert "42703" in loads.refusal("--ignore-extra-columns", loads.csv("1,2 / 3,4"))
    assert "42701" in loads.refusal("--ignore-extra-columns", loads.csv("n,n / 3,4"))


def test_a_new_table_can_leave_out_a_column_without_a_name(loads):
    loads.load("--ignore-extra-columns", loads.csv(",n / 0,2"))
    assert loads.texts() == ["2"]


@pytest.mark.parametrize(
    ("encoding", "text"),
    [("windows-1252", "Crème €"), ("utf-16", "🙂"), ("shift_jis", "表"), ("latin1", "é" * 900_000)],
    ids=lambda text: text[:12],
)
def test_encoding(loads, encoding, text):
    file = loads.file("in.csv.gz", gzip.compress(f"item\r\n{text}\r\n".encode(encoding)))
    assert "--encoding" in loads.refusal(file)
    loads.load("--encoding", encoding, file)
    assert loads.texts() == [text]


def test_an_encoding_must_be_known_and_fit(loads):
    file = loads.file("in.csv", b"item\na\n\xe9\n")
    assert "22023" in loads.refusal("--encoding", "morse", file)
    assert "22P04: in.csv: line 3" in loads.refusal("--encoding", "ascii", file)


def test_copy_has_the_options_and_tells_the_client_its_columns(loads):
    loads.create("(item TEXT, x DECIMAL(8,2))")
    options = "FORMAT csv, HEADER, ENCODING 'WIN1252', DECIMAL_COMMA, IGNORE_EXTRA_COLUMNS"
    with loads.cluster.connect() as db, db.cursor() as cursor:
        with cursor.copy(f"COPY {loads.table} FROM STDIN ({options})") as copy:
            assert cursor.pgresult.nfields == 2
            copy.write("item;x;y\nCrème;1.002,75;1\n".encode("cp1252"))
        with cursor.copy(f"COPY {loads.table} (x) FROM STDIN (FORMAT csv, DELIMITER ';')") as copy:
            assert cursor.pgresult.nfields == 1
            copy.write("1.250\n")
    assert loads.texts() == ["Crème|1002.75", "NULL|1.25"]


def test_a_notice_names_a_struct_field_that_a_file_lacks(loads):
    loads.create("(s STRUCT(a INT, b INT), l STRUCT(c STRUCT(d INT, e INT))[])")
    notices = loads.load(loads.parquet({"s": [{"A": 1}], "l": [[{"c": {"e": 2}}]]}))
    assert 'lacks columns "s.b", "l.c.d", so its rows have NULL there' in notices


@pytest.mark.parametrize("text", ["[{'a': 1}]", "[(1)]", "[{'a': 1, 'a': 2, 'b': 3}]"])
def test_text_for_a_struct_gives_each_field_once(loads, text):
    loads.create("(l STRUCT(a INT, b INT)[])")
    assert "22P02" in loads.refusal(loads.csv(f'l / "{text}"'))
    loads.load(loads.csv("l / \"[{'b': NULL, 'a': 1}, NULL, (2, 3)]\""))
    assert loads.texts() == ["[{'a': 1, 'b': NULL}, NULL, {'a': 2, 'b': 3}]"]


def test_a_map_with_a_repeated_key_is_refused(loads):
    loads.create("(l MAP(TEXT, INT)[])")
    maps = pa.array([[[("a", 1)]], [[("a", 1), ("a", 2)]]], pa.list_(pa.map_(pa.string(), pa.int32())))
    assert 'row 2, column "l": "[{a=1, a=2}]" does not fit' in loads.refusal(loads.parquet({"l": maps}))


def test_a_notice_names_a_column_that_a_file_lacks(loads):
    notices = loads.load(loads.csv("id,amount / 1,2", "a.csv"), loads.csv("id,amuont / 1,2", "b.csv"))
    assert 'a.csv lacks column "amuont"' in notices and 'b.csv lacks column "amount"' in notices
    assert 'lacks columns "amount", "amuont"' in loads.load(loads.parquet({"id": [3]}))
    assert loads.load(loads.csv("id,amount,amuont / 4,5,6")) == ""


def test_a_notice_says_that_content_was_loaded_before(loads):
    first = loads.csv("n / 1", "day1.csv")
    version = loads.cluster.load(loads.table, first)
    loads.cluster.down()
    loads.cluster.up()
    notices = loads.load(
        loads.csv("n / 2", "day2.csv"), loads.csv("n / 1", "renamed.csv"), loads.csv("n / 2", "copy.csv")
    )
    assert f"renamed.csv: the same content was loaded before, in version {version};" in notices
    assert "copy.csv has the same content as day2.csv" in notices and notices.count("NOTICE") == 2
    copy = f"COPY {loads.table} FROM STDIN (FORMAT csv, HEADER)"
    assert "loaded before" in loads.cluster.varve("sql", "-c", copy, input="n\n2\n").stderr
    loads.create("(n INT)")
    assert loads.load(first) == ""
