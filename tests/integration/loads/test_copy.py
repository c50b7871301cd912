"""COPY FROM STDIN and TO STDOUT, as psql and psycopg use them."""

import datetime as dt
import subprocess
import time
from decimal import Decimal
from uuid import UUID

import psycopg
import pytest

TEXTS = ["", "\\N", "\\.", "NULL", 'a,"b"', "tab\there", "two\nlines\r\n", "cr\ronly", "back\\slash", " é|; ", "'{x}'"]
COLUMNS = {
    "n INT": [1, -2147483648],
    "s VARCHAR": TEXTS,
    "flag BOOLEAN": [True, False],
    "price DECIMAL(12,2)": [Decimal("-0.05"), Decimal("1234567890.12")],
    "wide HUGEINT": [2**127 - 1],
    "ratio DOUBLE": [0.1, 1e300, float("-inf"), 2.0**60],
    "bytes BLOB": [b"", b"\x00ff\\x41\xff"],
    "day DATE": [dt.date(2026, 1, 31)],
    "moment TIMESTAMP": [dt.datetime(2026, 1, 31, 1, 2, 3, 456789)],
    "zoned TIMESTAMPTZ": [dt.datetime(2026, 1, 31, 1, 2, 3, tzinfo=dt.UTC)],
    "span INTERVAL": [dt.timedelta(days=-1, seconds=5, microseconds=7)],
    "id UUID": [UUID(int=2**127 + 5)],
    "numbers INT[]": [[], [1, None]],
    "words VARCHAR[]": [[*TEXTS, None]],
    "blobs BLOB[]": [[b"\x00ff", b"'\\"]],
}
BINARY_TYPES = (
    "int4 text bool numeric numeric float8 bytea date timestamp timestamptz interval uuid int4[] text[] bytea[]"
)
ROWS = [tuple(values[i] if i < len(values) else None for values in COLUMNS.values()) for i in range(len(TEXTS) + 1)]
FORMATS = [
    "",
    "(DELIMITER '|', NULL 'nothing', HEADER)",
    "(FORMAT csv)",
    "(FORMAT csv, HEADER)",
    "WITH CSV DELIMITER ';' NULL AS 'NULL' QUOTE '''' ESCAPE '\\'",
    "(FORMAT binary)",
]


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def copy_in(db, statement, data):
    with db.cursor() as cursor:
        with cursor.copy(statement) as copy:
            copy.write(data)
        return cursor.rowcount


def copy_out(db, statement):
    with db.cursor().copy(statement) as copy:
        return b"".join(copy)


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_rows_of_psycopg_go_in_and_come_out_unchanged(db, options):
    db.execute(f"CREATE OR REPLACE TABLE t ({', '.join(COLUMNS)})")
    with db.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
        if options:
            copy.set_types(BINARY_TYPES.split())
        for row in ROWS:
            copy.write_row(row)
    assert db.execute("FROM t").fetchall() == ROWS
    with db.cursor() as cursor:
        with cursor.copy(f"COPY t TO STDOUT {options}") as copy:
            copy.set_types(BINARY_TYPES.split())
            assert list(copy.rows()) == ROWS
        assert cursor.rowcount == len(ROWS)


@pytest.mark.parametrize("options", FORMATS)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT unnest(%(texts)s::VARCHAR[]) AS s UNION ALL SELECT NULL",
        """SELECT s, [s, NULL] l, {a: s, b: [1.5]} r, MAP {s: [[1]]} m, encode(s) b, to_json(s) j,
                  DATE '0044-03-15 (BC)' d, INTERVAL '-1 month 2 days -3 seconds' i, [1, 2]::INT[2] a,
                  TIMESTAMPTZ '1900-01-01 00:00:00+00' z
           FROM (SELECT unnest(%(texts)s::VARCHAR[]) AS s) UNION ALL BY NAME SELECT NULL AS s""",
    ],
    ids=["one column", "nested"],
)
def test_what_copy_writes_it_reads_back(db, query, options):
    db.execute("SET TimeZone = 'Europe/Amsterdam'")
    db.execute(f"CREATE OR REPLACE TABLE source AS {query}", {"texts": TEXTS})
    db.execute("CREATE OR REPLACE TABLE t AS FROM source LIMIT 0")
    data = copy_out(db, f"COPY (FROM source) TO STDOUT {options}")
    assert copy_in(db, f"COPY t FROM STDIN {options}", data) == len(TEXTS) + 1
    assert db.execute("FROM source EXCEPT ALL FROM t").fetchall() == []


@pytest.mark.parametrize(
    ("options", "data", "rows"),
    [
        ("CSV", '"a\r\nb",c\nd,\n', [("a\r\nb", "c"), ("d", None)]),
        ("CSV", '"a\nb",c\r\n,\r\n', [("a\nb", "c"), (None, None)]),
        ("CSV ESCAPE '\\'", '"a\\"b\\\\","c\\d"\ne\\f,g\n', [('a"b\\', "c\\d"), ("e\\f", "g")]),
        ("CSV NULL 'NA'", 'NA,\n"NA",""\n', [(None, ""), ("NA", "")]),
        ("", "a\\r\\nb\t\\\\N\r\n", [("a\r\nb", "\\N")]),
    ],
)
def test_input_is_read_as_in_postgresql(db, options, data, rows):
    db.execute("CREATE OR REPLACE TABLE t (a TEXT, b TEXT)")
    copy_in(db, f"COPY t FROM STDIN {options}", data)
    assert db.execute("FROM t").fetchall() == rows


def test_output_is_spelled_as_in_postgresql(db):
    query = """COPY (SELECT '' "a b", NULL "c,d", E'x\\t"\\\\' e, true f) TO STDOUT """
    assert copy_out(db, query) == b'\t\\N\tx\\t"\\\\\tt\n'
    assert copy_out(db, query + "CSV HEADER") == b'a b,"c,d",e,f\n"",,"x\t""\\",t\n'
    assert copy_out(db, "COPY (SELECT 1 a LIMIT 0) TO STDOUT (FORMAT csv, HEADER)") == b"a\n"
    assert (
        copy_out(db, "COPY (SELECT 1 LIMIT 0) TO STDOUT (FORMAT binary)")
        == b"PGCOPY\n\xff\r\n" + bytes(9) + b"\xff\xff"
    )


def test_psql_copies_listed_columns_both_ways(cluster, tmp_path):
    script = f"""CREATE OR REPLACE TABLE p (a INT, "B c" TEXT, d DATE);
COPY p ("B c", a) FROM STDIN;
x\\101\\x42\t1
\\.
COPY p FROM STDIN CSV;
2,y,2026-01-31
\\.
\\copy p (a, "B c") TO '{tmp_path}/out'
\\copy p (a, "B c") FROM '{tmp_path}/out'
COPY (FROM p ORDER BY ALL) TO STDOUT CSV;"""
    psql = ["psql", "-Xq", "-vON_ERROR_STOP=1", cluster.dsn]
    output = subprocess.run(psql, input=script, check=True, capture_output=True, text=True).stdout
    assert output == "1,xAB,\n1,xAB,\n2,y,2026-01-31\n2,y,\n"


def test_dates_follow_the_stated_format_and_times_the_sessions_zone(db):
    db.execute("CREATE OR REPLACE TABLE t (d DATE, z TIMESTAMPTZ); SET TimeZone = 'Asia/Tokyo'")
    copy_in(
        db,
        "COPY t FROM STDIN (DATEFORMAT '%d/%m/%Y', TIMESTAMPFORMAT '%m/%d/%y %I:%M %p')",
        "01/02/2026\t01/02/26 1:00 PM",
    )
    assert db.execute("FROM t").fetchall() == [(dt.date(2026, 2, 1), dt.datetime(2026, 1, 2, 4, tzinfo=dt.UTC))]


@pytest.mark.parametrize(
    ("rest", "data", "expected"),
    [
        ("FROM STDIN", "1\t\\N\n2.5\t\\N\n", ["22P02", "stdin: line 2", '"n"', '"2.5"']),
        ("FROM STDIN (HEADER)", "d\tn\n\\N\t1\n\\N\t\\N\n", ["23502", "line 3", '"n"']),
        ("FROM STDIN", "1\t\n", ["22P02", "line 1", '"d"']),
        ("FROM STDIN", "1\t\\N\n2\n", ["22P04", "line 2", "expected 2 fields"]),
        ("FROM STDIN", "1\t\\xff\n", ["22021", "line 1"]),
        ("FROM STDIN", "1\t\\N\n\\.\n2\t\\N\n", ["22P04", "end marker"]),
        ("FROM STDIN CSV", "1,\r\n\n2,01/02/2026\n", ["22P02", "line 3", '"d"', "DATEFORMAT"]),
        ("FROM STDIN CSV", "n,d\n", ["22P02", "line 1", '"n"']),
        ("FROM STDIN CSV DATEFORMAT '%d/%m/%Y'", "1,01/02/26\n", ["22P02", "line 1", "%d/%m/%Y"]),
        ("FROM STDIN CSV DATEFORMAT '%d/%m/%Y'", "1,31/02/2026\n", ["22P02", "line 1"]),
        ("FROM STDIN CSV DATEFORMAT '%d/%m'", "", ["22023", "no year"]),
        ("(n, d) FROM STDIN CSV HEADER", "d,n\n,1\n", ["22P04", "field 1"]),
        ("(n, N) FROM STDIN", "1\t2\n", ["42701"]),
        ("(m) FROM STDIN", "1\n", ["42703", '"m"']),
        ("FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\2\0\0\0\2\0\1", ["22P03", "row 1", '"n"']),
        ("FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\2\0\0\0\4\0", ["22P04", "cut short"]),
        ("FROM STDIN (QUOTE '#')", "", ["0A000", "quote"]),
        ("FROM STDIN (DELIMITER '||')", "", ["22023"]),
        ("FROM STDIN (ENCODING 'morse')", "", ["22023"]),
        ("FROM 's3://varve/in/*.csv'", "", ["42501", "--copy-from"]),
    ],
)
def test_bad_data_is_pointed_at_and_nothing_is_committed(db, rest, data, expected):
    db.execute("CREATE TABLE IF NOT EXISTS strict (n INT NOT NULL, d DATE)")
    with pytest.raises(psycopg.Error) as raised:
        copy_in(db, f"COPY strict {rest}", data)
    message = f"{raised.value.sqlstate} {raised.value}"
    assert all(part in message for part in expected), message
    assert db.execute("SELECT count(*) FROM strict").fetchall() == [(0,)]


def test_output_that_fails_half_way_ends_in_the_error(db):
    with pytest.raises(psycopg.Error, match="too late"):
        copy_out(db, "COPY (SELECT if(i < 2000000, i, error('too late')) FROM range(3000000) r(i)) TO STDOUT")
    assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_output_waits_for_its_reader(cluster, db):
    endless = "COPY (FROM range(1000000000000)) TO STDOUT"
    [coordinator] = [process for process in cluster.processes() if process.cmdline()[1] == "coordinator"]
    with pytest.raises(psycopg.errors.QueryCanceled), db.cursor().copy(endless) as copy:
        assert bytes(copy.read()) == b"0\n"
        before = coordinator.memory_info().rss
        time.sleep(2)
        assert coordinator.memory_info().rss < before + 100e6
        db.cancel()
        while copy.read():
            pass


@pytest.mark.parametrize("columns", [1, 2])
@pytest.mark.parametrize("options", FORMATS[:-1])
def test_random_marks_and_line_breaks_survive_a_round_trip(db, options, columns):
    """There is enough of them for DuckDB's threads to start in the middle of the data."""
    text = "array_to_string([(%(marks)s::TEXT[])[1 + (hash(i, k, {0}) %% 13)::INT] FOR k IN range(i * {0} %% 61)], '')"
    values = ", ".join(f"if(hash(i, {c}) %% 11 > 0, {text.format(c)}, NULL) c{c}" for c in range(1, columns + 1))
    marks = [*",;|\"'\\.N \t\n\r", "some letters"]
    db.execute(f"CREATE OR REPLACE TABLE source AS SELECT {values} FROM range(200000) r(i)", {"marks": marks})
    db.execute("CREATE OR REPLACE TABLE t AS FROM source LIMIT 0")
    assert copy_in(db, f"COPY t FROM STDIN {options}", copy_out(db, f"COPY source TO STDOUT {options}")) == 200_000
    assert db.execute("FROM source EXCEPT ALL FROM t LIMIT 3").fetchall() == []


@pytest.mark.parametrize("binary", [False, True])
def test_decimals_of_every_scale_arrive_exactly(cluster, binary):
    digits = ["0", "1", "-1", "10000", "-99990000", "123456789012345678", "-" + "9" * 18]
    expected = [Decimal(text).scaleb(-scale) for scale in range(19) for text in digits]
    columns = [f"'{number:f}'::DECIMAL(18, {-number.as_tuple().exponent})" for number in expected]
    columns += ["-0.5::DECIMAL(1, 1)", "12.5::DECIMAL(9, 1)", "NULL::DECIMAL(4, 2)"]
    with cluster.connect() as connection:
        *row, null = connection.execute(f"SELECT {', '.join(columns)}", binary=binary).fetchone()
    assert ([f"{n:f}" for n in row], null) == ([f"{n:f}" for n in expected] + ["-0.5", "12.5"], None)
