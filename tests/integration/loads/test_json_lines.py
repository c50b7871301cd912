"""JSON lines, zstd, the column for a file's name, and the progress bar."""

import gzip
import os
import pty
import subprocess
from contextlib import suppress

import pyarrow as pa
import pytest


def zstd(content):
    return pa.compress(content, "zstd", asbytes=True)


def jsonl(loads, *lines):
    return loads.file("in.jsonl", "\n".join(lines))


def test_keys_match_by_name_and_a_missing_one_is_not_a_null(loads):
    loads.create("(n INT, s TEXT DEFAULT 'none', d DATE NOT NULL DEFAULT '2026-01-31', x NUMERIC DEFAULT 1.50)")
    lines = ['\ufeff{"n": 1}\r', "", ' {"S": "", "N": "2"} ', '{"s": null, "d": "01/02/2026", "x": 3.400}', "{}"]
    loads.load(jsonl(loads, *lines, r'{"\u0073": "a,\"b\"\n\ud83d\ude00"}'), "--date-format=%d/%m/%Y")
    assert loads.texts() == [
        "1|none|2026-01-31|1.50",
        "2||2026-01-31|1.50",
        "NULL|NULL|2026-02-01|3.400",
        'NULL|a,"b"\n😀|2026-01-31|1.50',
        "NULL|none|2026-01-31|1.50",
    ]


def test_values_arrive_exactly(loads):
    loads.create("(big HUGEINT, exact DECIMAL(38, 20), doc JSON, word JSON, items STRUCT(k INT, v TEXT)[])")
    numbers = '"big": 123456789012345678901234567890, "exact": 0.12345678901234567891'
    loads.load(jsonl(loads, "{" + numbers + ', "doc": {"a" : 1.50}, "word": "7", "items": [{"v": "]", "k": 1}]}'))
    assert loads.texts() == [
        """123456789012345678901234567890|0.12345678901234567891|{"a" : 1.50}|"7"|[{'k': 1, 'v': ']'}]"""
    ]


def test_a_row_of_one_null_is_no_blank_line(loads):
    loads.create("(n INT)")
    loads.load(jsonl(loads, '{"n": null}', "", "{}"), loads.file("empty.ndjson", ""))
    loads.load(loads.file("empty.ndjson", ""))
    assert loads.texts() == ["NULL", "NULL"]


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ('{"n": 2.5}', "does not fit"),
        ('{"n": ""}', 'column "n"'),
        ('{"n": true}', 'column "n"'),
        ('{"n": null}', "NOT NULL"),
        ('{"s": "x"}', "NOT NULL"),
        ('{"n": 1, "s": "longer"}', "too long"),
        ('{"n": 1, "N": 2}', "more than once"),
        ('{"n": 1, "other": 2}', 'no column "other"'),
        ('{"n": 1', "Malformed"),
        ('{"n": 1}{"n": 2}', "Malformed"),
        (r'{"n": 1, "s": "\ud800"}', "Malformed"),
        ('[{"n": 1}]', "no object"),
        ('{"s": "' + "x" * 3_000_000 + '"}', "longer than 2 MB"),
    ],
    ids=lambda text: text[:30],
)
def test_a_bad_line_is_named(loads, line, cause):
    loads.cluster.sql(f"SET dialect = postgres; CREATE TABLE {loads.table} (n INT NOT NULL, s VARCHAR(3))")
    error = loads.refusal(jsonl(loads, r'{"n": 1, "s": "\n\n"}', "", line))
    assert "in.jsonl: line 3" in error and cause in error


def test_extra_keys_are_left_out_on_request(loads):
    loads.create("(n INT)")
    assert 'left out column "x"' in loads.load(jsonl(loads, '{"n": 1, "x": [2]}'), "--ignore-extra-columns")
    assert "names a column" in loads.refusal(jsonl(loads, '{"x": 1}'), "--ignore-extra-columns")


def test_a_new_table_heeds_the_kinds_of_json(loads):
    loads.load(
        jsonl(
            loads,
            '{"n": 1, "code": "12", "price": 1.10, "ok": true, "day": "2026-01-31", "tags": "x", "e": 1e3}',
            '{"n": 2, "code": "34", "price": 1.2, "tags": [1], "late": null}',
        )
    )
    assert loads.types() == ["BIGINT", "VARCHAR", "DOUBLE", "BOOLEAN", "DATE", "JSON", "DOUBLE", "VARCHAR"]
    assert loads.texts() == ['1|12|1.1|true|2026-01-31|"x"|1000|NULL', "2|34|1.2|NULL|NULL|[1]|NULL|NULL"]


def test_copy_from_a_client_reads_json(cluster, loads):
    loads.create("(n INT, doc JSONB)")
    with cluster.connect() as db, db.cursor().copy(f"COPY {loads.table} FROM STDIN (FORMAT json)") as copy:
        copy.write('{"n": 1, "doc": "é"}\n{"doc": {"b":1,"a":2}}')
    assert loads.texts() == ['1|"é"', 'NULL|{"a": 2, "b": 1}']


def test_every_format_may_be_packed(loads):
    loads.create("(n INT)")
    skippable_frame = b"\x50\x2a\x4d\x18\x01\0\0\0x"
    loads.file("in/a.csv.zst", skippable_frame + zstd(b"n\n1\n") + zstd(b"2\n"))
    loads.file("in/b.JSONL.ZST", zstd(b"\n" * 1_000_000 + b'{"n": 3}'))
    loads.file("in/c.json.gz", gzip.compress(b'{"n": 4}'))
    loads.file("in/d.parquet.zst", zstd(loads.parquet({"n": [5]}).read_bytes()))
    loads.file("in/unpacked.csv.zst", "n\n6")
    loads.file("in/_manifest.json", '{"n": 5}')
    loads.load(loads.folder / "in")
    assert loads.texts() == list("123456")


@pytest.mark.parametrize("spoil", [lambda b: b[:-1], lambda b: b[:4], lambda b: b + b"\n", lambda b: b + b"2\n3\n4\n"])
def test_zstd_that_is_not_whole_is_refused(loads, spoil):
    loads.create("(n INT)")
    assert "a.csv.zst: its zstd data" in loads.refusal(loads.file("a.csv.zst", spoil(zstd(b"n\n" + b"1\n" * 200_000))))


def test_a_column_gets_the_name_of_each_file(loads):
    loads.create("(source TEXT NOT NULL, n INT, k INT) WITH (cluster_by = 'n')")
    files = [loads.csv("n / 1", "it's.csv"), loads.csv("n / 2", "k=7/b.csv"), loads.parquet({"n": [3]})]
    loads.load(*files, jsonl(loads, '{"n": 4}'), "--filename-column=SOURCE")
    assert loads.texts() == ["in.jsonl|4|NULL", "in.parquet|3|NULL", "it's.csv|1|NULL", "k=7/b.csv|2|7"]
    assert 'no column "typo"' in loads.refusal(*files, "--filename-column=typo")
    assert "is to get the file's name" in loads.refusal(loads.csv("source,n / a,1"), "--filename-column=source")
    only_others = loads.parquet({"other": [3]})
    assert "none of its columns" in loads.refusal(only_others, "--filename-column=source", "--ignore-extra-columns")


def test_that_column_takes_no_field_and_a_new_table_gets_it(cluster, loads):
    loads.load(loads.csv("n / 1"), "--filename-column=source")
    load = f"COPY {loads.table} FROM STDIN (FILENAME_COLUMN source)"
    with cluster.connect() as db, db.cursor().copy(load) as copy:
        copy.write("2\n")
    assert loads.texts() == ["1|in.csv", "2|stdin"]


def test_a_terminal_sees_the_time_pass_until_the_commit(cluster, loads):
    command = [cluster.binary, "load", "--dir", cluster.dir, loads.table, loads.csv("n / 1")]
    screen, terminal = pty.openpty()
    cluster.pause("store")
    with subprocess.Popen(command, stdout=terminal, stderr=terminal), open(screen, "rb", buffering=0) as output:
        os.close(terminal)
        shown = b""
        try:
            while b"writing the table, 1 s" not in shown:
                shown += output.read(1000)
        finally:
            cluster.resume("store")
        with suppress(OSError):
            while more := output.read(1000):
                shown += more
    assert b"100% of 0.0 MB sent" in shown
    assert shown.rsplit(b"\r\x1b[K", 1)[1].startswith(b"NOTICE")
    assert loads.texts() == ["1"]
