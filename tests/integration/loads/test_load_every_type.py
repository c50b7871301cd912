"""Awkward values of every type load exactly, whoever wrote them, and wherever a buffer ends in them."""

import csv
import gzip
import io
import os
import random

import psycopg
import pytest

from tests.differential.column_types import COMMON, RARE, quote
from tests.differential.postgres import postgres_server
from tests.integration.loads.test_file_format import column_sql
from tests.integration.loads.test_load_exactly import AWKWARD, PIECE_BYTES, copy_out

CLUSTER_OPTIONS = {"workers": 1}
SEEDS = range(int(os.environ.get("VARVE_LOAD_SEEDS", "1")))
ROWS = 4000  # About three pieces.
FORMATS = ["", "(FORMAT csv)", "(FORMAT csv, HEADER, DELIMITER ';', QUOTE '''', ESCAPE '\\')", "(FORMAT binary)"]
NULL = "<null>"
TYPES = (*COMMON, *RARE)
# PostgreSQL's types have no nanoseconds.
WIRE_TYPES = [type for type in TYPES if not type.name.endswith("_NS")]


class Source:
    """A table whose values no load has touched."""

    def __init__(self, cluster, seed, types):
        self.cluster, self.table, self.chance = cluster, f"source_{seed}_{len(types)}", random.Random(seed)
        self.names = ["n", *(f"c{k}" for k in range(len(types))), "s", "l"]
        self.blobs = [f"c{k}" for k, type in enumerate(types) if type.name == "BLOB"]
        self.decimals = {f"c{k}": type.name for k, type in enumerate(types) if type.name.startswith("DECIMAL")}
        parts = ", ".join(map(quote, AWKWARD))
        picks = " || ".join(f"[{parts}][(hash(i, {seed}, {k}) % {len(AWKWARD)})::INT + 1]" for k in range(5))
        columns = [f"{column_sql(type, 1000 * seed + k, ROWS)} AS c{k}" for k, type in enumerate(types)]
        texts = f"{picks} AS s, [s, NULL] AS l"
        cluster.sql(
            f"CREATE TABLE {self.table} AS SELECT i AS n, {', '.join(columns)}, {texts} FROM range({ROWS}) r(i)"
        )
        self.texts = self.texts_of(self.table)

    def texts_of(self, table):
        in_hex = ", ".join(f"'\\x' || hex({name}) AS {name}" for name in self.blobs)
        with_scale = ", ".join(f"{name}::{type} AS {name}" for name, type in self.decimals.items())
        return self.cluster.sql(
            f"SELECT COLUMNS(*)::VARCHAR FROM (SELECT * REPLACE ({in_hex}, {with_scale}) FROM {table} ORDER BY n)"
        )

    def copy_into(self, loads, options, data):
        """In messages that end anywhere."""
        loads.create(f"AS FROM {self.table} LIMIT 0")
        with self.cluster.connect() as db, db.cursor().copy(f"COPY {loads.table} FROM STDIN {options}") as copy:
            stream = io.BytesIO(data)
            while message := stream.read(self.chance.choice([1, 7, 300, 20_000])):
                copy.write(message)

    def assert_loaded(self, loads):
        loaded = self.texts_of(loads.table)
        assert len(loaded) == ROWS
        pairs = (enumerate(zip(*rows, strict=True)) for rows in zip(self.texts, loaded, strict=True))
        assert {column: pair for row in pairs for column, pair in row if pair[0] != pair[1]} == {}

    def python_csv(self, rows, **dialect):
        text = io.StringIO()
        csv.writer(text, **dialect).writerows([NULL if value is None else value for value in row] for row in rows)
        return text.getvalue()


@pytest.fixture(scope="module", params=SEEDS)
def source(cluster, request):
    return Source(cluster, request.param, TYPES)


@pytest.fixture(scope="module", params=SEEDS)
def wired(cluster, request):
    return Source(cluster, request.param, WIRE_TYPES)


@pytest.fixture(scope="module")
def postgres(wired):
    """It has the source's rows, in the types that Varve's catalog names."""
    types = f"""SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
                FROM pg_attribute WHERE attrelid = '{wired.table}'::regclass AND attnum > 0"""
    # That dialect gives ragged lists as JSON. PostgreSQL's arrays could not hold them.
    with wired.cluster.connect(options="-c dialect=duckdb") as varve:
        [(columns,)] = varve.execute(types)
        with varve.cursor().copy(f"COPY (FROM {wired.table} ORDER BY n) TO STDOUT") as copy:
            rows = b"".join(copy)
    with postgres_server() as dsn, psycopg.connect(dsn, autocommit=True) as db:
        db.execute(f"CREATE TABLE t ({columns})")
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(rows)
        yield db


@pytest.mark.parametrize("options", FORMATS)
def test_what_varve_writes(loads, source, wired, options):
    table = wired if "binary" in options else source
    table.copy_into(loads, options, copy_out(table.cluster, table.table, options))
    table.assert_loaded(loads)


@pytest.mark.parametrize("options", FORMATS)
def test_what_postgresql_writes(loads, wired, postgres, options):
    postgres.execute(f"SET TIME ZONE {wired.chance.choice([0, 5.75, -3.5])}")
    with postgres.cursor().copy(f"COPY t TO STDOUT {options}") as copy:
        wired.copy_into(loads, options, b"".join(copy))
    wired.assert_loaded(loads)


def test_what_varve_writes_as_parquet(loads, source):
    source.copy_into(loads, "(FORMAT parquet)", copy_out(source.cluster, source.table, "(FORMAT parquet)"))
    source.assert_loaded(loads)


@pytest.mark.parametrize(
    ("name", "encoding", "dialect"),
    [
        ("in.csv", "utf-8", {}),
        ("in.csv.gz", "utf-8", {"delimiter": ";", "lineterminator": "\n"}),
        ("in.tsv", "utf-16le", {"delimiter": "\t"}),
    ],
)
def test_what_python_writes(loads, source, name, encoding, dialect):
    content = source.python_csv([source.names, *source.texts], **dialect).encode(encoding)
    loads.create(f"AS FROM {source.table} LIMIT 0")
    path = loads.file(name, gzip.compress(content, 1) if name.endswith(".gz") else content)
    loads.load("--null", NULL, "--encoding", encoding, "--decimal-point", path)
    source.assert_loaded(loads)


def test_a_piece_ends_in_each_field(loads, source):
    """Each file has a filler that is just long enough to put the first piece's end in one field of the next row."""
    names = source.names
    rows = source.chance.sample(source.texts, len(names))
    for field, row in enumerate(rows):
        before, through = (len(source.python_csv([row[:count]]).encode()) for count in (field, field + 1))
        filler = ["-1", *[None] * (len(names) - 3), "", None]
        filler[-2] = "x" * (PIECE_BYTES - len(source.python_csv([filler])) - source.chance.randint(before - 2, through))
        loads.file(f"{field}.csv", source.python_csv([names, filler, row, row]))
    loads.create(f"AS FROM {source.table} LIMIT 0")
    loads.load("--null", NULL, "--decimal-point", loads.folder)
    expected = sorted(rows * 2, key=lambda row: int(row[0]))
    assert source.texts_of(f"(FROM {loads.table} WHERE n >= 0)") == expected
