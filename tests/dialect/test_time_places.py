"""No way of writing gives a time(p), timestamp(p) or timestamptz(p) more than its places."""

import datetime

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.cluster import CommandError
from tests.support.sessions import rows

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture
def db(cluster):
    with cluster.connect(options="-c TimeZone=UTC") as connection:
        connection.execute(
            "CREATE OR REPLACE TABLE k (z timestamptz(1) DEFAULT now(), t time(0) DEFAULT '10:00:00.6', s timestamp(2))"
        )
        yield connection


def copy(db, columns, line):
    with db.cursor().copy(f"COPY k ({columns}) FROM STDIN") as stream:
        stream.write(line)


def test_a_load_refuses_more_places(cluster, db, tmp_path):
    def load(micros):
        pq.write_table(pa.table({"s": [datetime.datetime(2024, 1, 31, microsecond=micros)]}), tmp_path / "k.parquet")
        cluster.load("k", tmp_path / "k.parquet")

    load(120_000)
    copy(db, "s", "2024-01-31 00:00:00.3400\n")
    with pytest.raises(CommandError, match="more than 2 places"):
        load(123_000)
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='line 2, column "t"'):
        copy(db, "t", "10:00:00\n10:00:00.5\n")
    assert rows(db, "(SELECT s::text FROM k)") == [("2024-01-31 00:00:00.12",), ("2024-01-31 00:00:00.34",)]


def test_a_load_rounds_its_defaults(db):
    db.execute("ALTER TABLE k ADD ms timestamp(3) DEFAULT current_timestamp")
    with db.transaction():
        copy(db, "s", "\\N\n")
        shown = "z = now()::timestamptz(1), ms = now()::timestamp(3), t::text"
        assert rows(db, f"(SELECT {shown} FROM k)") == [(True, True, "10:00:01")]


def test_kept_plans_and_the_other_dialect_round_too(db):
    for _ in range(4):
        db.execute("CREATE OR REPLACE TABLE made AS SELECT t FROM k")
        db.execute("INSERT INTO made VALUES (%s)", [datetime.time(10, microsecond=600_000)], prepare=True)
        assert rows(db, "made") == [(datetime.time(10, 0, 1),)]
    db.execute("SET dialect = duckdb; INSERT INTO made VALUES ('10:00:01.4')")
    assert rows(db, "made") == [(datetime.time(10, 0, 1),)] * 2


def test_a_load_reads_iso_intervals_and_octal_bytes_exactly(db):
    db.execute("CREATE OR REPLACE TABLE k (i interval, b bytea)")
    copy(db, "i, b", "P1DT2.5S\ta\\\\000\\\\\\\\\n")
    for line in ["PT0.0000001S\t\n", "P0.01Y\t\n", "P1H\t\n", "P1D\t\\\\400\n", "P1D\t\\\\18\n"]:
        with pytest.raises(psycopg.errors.InvalidTextRepresentation):
            copy(db, "i, b", line)
    assert rows(db, "k") == [(datetime.timedelta(days=1, seconds=2.5), b"a\0\\")]
