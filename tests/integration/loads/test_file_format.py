"""pyarrow and plain DuckDB read back every file that Varve writes, of all types and extreme values."""

import os

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.differential.column_types import COMMON, RARE, Type, quote
from tests.support.bucket import Bucket

CLUSTER_OPTIONS = {"dialect": "duckdb"}

FILE_NUMBER_BITS = 38
SEEDS = range(int(os.environ.get("VARVE_FILE_SEEDS", "1")))
# Short row groups get no dictionaries, and long ones can be spliced.
ROW_COUNTS = [4, 700, 20_000]
WIDE_32_BITS = (
    Type(
        "DATE",
        "",
        ("5881580-07-10", "5877642-06-25 (BC)"),
        "DATE 'epoch'",
        "DATE 'epoch' + ({h} % 4e9::BIGINT - 2e9)::INT",
    ),
    Type("DECIMAL(9,0)", "", ("999999999", "-999999999"), "{n}", "({h} % 1999999999)::BIGINT - 999999999"),
    Type("UINTEGER[]", "", ("[4294967295, 0]",), "[{n}]", "[{h} % 4294967296, {h} >> 32]"),
)
TYPES = (*COMMON, *RARE, *WIDE_32_BITS)


def column_sql(type, salt, rows):
    """Edges and NULLs, among values that rise, or jump over the whole range."""
    bits = f"hash(i, {salt})"
    edge = f"[{', '.join(map(quote, type.edges))}][({bits} // 8 % {len(type.edges)})::INT + 1]"
    usual = (type.wild if type.wild and salt % 3 else type.rising).format(n="i", h=bits)
    share = 1 if rows < 10 or salt % 5 == 0 else 8
    choice = f"CASE WHEN {bits} % 11 = 0 THEN NULL WHEN {bits} % {share} = 0 THEN 1 ELSE 2 END"
    name = "BITSTRING" if type.name == "BIT" else type.name  # PostgreSQL's bit is a single one.
    return f"[{edge}::{name}, ({usual})::{name}][{choice}]"


def file_id(key):
    lease, number = key.rpartition("/")[2].removesuffix(".parquet").split("-")
    return int(lease) << FILE_NUMBER_BITS | int(number)


def texts(oracle, source):
    columns = ", ".join(f"c{i}::{type.name}::VARCHAR" for i, type in enumerate(TYPES))
    return oracle.execute(f"SELECT id, {columns} FROM {source} ORDER BY id").fetchall()


def require_true_bounds(file):
    """Other readers skip row groups by these."""
    for number in range(file.num_row_groups):
        group, values = file.metadata.row_group(number), file.read_row_group(number)
        bounded = set()
        for chunk in map(group.column, range(group.num_columns)):
            bounds, name = chunk.statistics, chunk.path_in_schema
            if bounds is None or not bounds.has_min_max or name not in values.column_names:
                continue
            bounded.add(name)
            column = values[name]
            if pa.types.is_temporal(column.type) and not pa.types.is_interval(column.type):
                column = column.cast(pa.int32() if column.type.bit_width == 32 else pa.int64())
                least, most = bounds.min_raw, bounds.max_raw
            elif pa.types.is_string(column.type) or isinstance(column.type, pa.BaseExtensionType):
                column = pa.chunked_array([getattr(part, "storage", part) for part in column.chunks]).cast(pa.binary())
                least, most = bounds.min_raw, bounds.max_raw
            else:
                least, most = bounds.min, bounds.max
            assert all(least <= value <= most for value in column.drop_null().to_pylist()), (name, column.type)
        assert bounded


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("rows", ROW_COUNTS)
def test_other_readers_see_the_values(cluster, tmp_path, seed, rows):
    table = f"t_{seed}_{rows}"
    columns = ", ".join(f"{column_sql(type, seed * 101 + i + rows, rows)} AS c{i}" for i, type in enumerate(TYPES))
    oracle = duckdb.connect()
    oracle.execute("SET TimeZone = 'UTC'")
    # The coordinator writes, then workers do: from a scan, by splicing, by rewriting and by compacting.
    statements = [
        f"CREATE TABLE {table} AS SELECT i AS id, {columns} FROM range({rows}) r(i)",
        f"INSERT INTO {table} SELECT * REPLACE (id + {rows} AS id) FROM {table} WHERE id % 4 = 1",
        f"UPDATE {table} SET id = -id WHERE id = 2",
        f"DELETE FROM {table} WHERE id % 5 = 3",
        f"OPTIMIZE {table}",
    ]
    bucket = Bucket(cluster, "varve")
    for statement in statements:
        cluster.sql(statement)
        if not statement.startswith("OPTIMIZE"):
            oracle.execute(statement)
        ids = {id for (id,) in cluster.sql("SELECT file_id FROM sys.files WHERE table_name = %s", [table])}
        paths = []
        for key in bucket.list("db/data/"):
            if file_id(key) in ids:
                paths.append(tmp_path / key.rpartition("/")[2])
                paths[-1].write_bytes(bucket.request("GET", key))
        expected = texts(oracle, table)
        assert texts(oracle, f"read_parquet({[str(path) for path in paths]}, union_by_name = true)") == expected
        for number, path in enumerate(paths):
            read = pq.read_table(path)
            read.validate()
            require_true_bounds(pq.ParquetFile(path))
            oracle.register(f"arrow_{number}", read)
        union = " UNION ALL BY NAME ".join(f"FROM arrow_{number}" for number in range(len(paths)))
        assert texts(oracle, f"({union})") == expected
