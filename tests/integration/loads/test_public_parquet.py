"""Files from many Parquet writers (the Apache parquet-testing collection) load as DuckDB reads them, or are refused."""

import re
from collections import Counter
from pathlib import Path

import duckdb
import psycopg
import pyarrow.parquet
import pytest

CLUSTER_OPTIONS = {"dialect": "duckdb"}
FOLDER = Path(__file__).resolve().parents[3].parent / "shared" / "parquet-files"
AS_TEXT = "SELECT COLUMNS(*)::VARCHAR FROM {}"
# As the collection's notes give them.
SPARKS_MICROSECONDS = [1704141296123456, 1704070800000000, 253402225200000000, 1735599600000000, 9089380393200000000]
# They have the old LZ4 codec, which loads refuse. Every other file must load.
REFUSED = {"hadoop_lz4_compressed", "non_hadoop_lz4_compressed"}

pytestmark = pytest.mark.skipif(not FOLDER.is_dir(), reason="the public Parquet files are not beside the checkout")


def read_with_duckdb(path):
    """The column names and the rows."""
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as oracle:
        oracle.execute("SET TimeZone = 'UTC'")
        if path.stem == "map_no_value":  # DuckDB refuses a map that has only keys, and Arrow reads it as a list.
            rows = oracle.from_arrow(pyarrow.parquet.read_table(path))
        else:
            rows = oracle.read_parquet(str(path))
        return rows.columns, Counter(rows.query("file", AS_TEXT.format("file")).fetchall())


@pytest.mark.parametrize("path", sorted(FOLDER.glob("*.parquet")), ids=lambda path: path.stem)
def test_loads_and_reads_back_equal_or_is_refused(cluster, path):
    table = "t_" + re.sub(r"\W", "_", path.stem)
    if path.stem in REFUSED:
        result = cluster.varve("load", table, path, check=False)
        assert result.returncode != 0
        assert "22P04" in result.stderr and path.name in result.stderr
        with pytest.raises(psycopg.errors.UndefinedTable):
            cluster.sql(f"FROM {table}")
        return

    names, rows = read_with_duckdb(path)
    if path.stem == "int96_from_spark":  # DuckDB drops their zone, and misreads the last.
        instants = f"(SELECT make_timestamptz(unnest({SPARKS_MICROSECONDS})) UNION ALL SELECT NULL)"
        rows = Counter(cluster.sql(AS_TEXT.format(instants)))
    cluster.load(table, path)
    with cluster.connect() as connection:
        assert [column.name for column in connection.execute(f"FROM {table} LIMIT 0").description] == names
        assert Counter(connection.execute(AS_TEXT.format(table)).fetchall()) == rows
