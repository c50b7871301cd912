"""Changes to a few rows or columns of a large file, which keep the bytes of its other column chunks."""

import io
import itertools

import duckdb
import pyarrow.parquet
import pytest

CLUSTER_OPTIONS = {"workers": 2, "dialect": "duckdb"}
numbers = itertools.count()
GROUP = 122_880
# Three row groups. Only the second has a NaN, and only the last has values in `late`.
ROWS = f"""
    SELECT i AS id, (hash(i) >> 8)::BIGINT AS noise,
           (CASE WHEN i % 11 > 0 THEN i % 97 / 4 END)::DECIMAL(8, 2) AS amount,
           'note ' || i % 13 AS note, CASE WHEN i = {GROUP + 5} THEN 'NaN'::DOUBLE ELSE i / 8 END AS ratio,
           CASE WHEN i >= {2 * GROUP} THEN DATE '2026-01-01' + (i % 9)::INTEGER END AS late,
           CASE WHEN i % 1000 = 0 THEN [i, NULL] END AS tags, to_days((i % 3)::INTEGER) AS span
    FROM range({2 * GROUP + 3000}) r(i)"""
# Each is judged by the file's statistics before any row is read.
CONDITIONS = ["id < 0", "id = 0", "amount > 24", "amount IS NULL", "note > 'z'", "ratio > 1e9", "late IS NOT NULL"]
SCRIPTS = {
    "one row": ["UPDATE {t} SET amount = 99, note = 'zz' WHERE id = 7", "DELETE FROM {t} WHERE id = 0"],
    "one column": ["UPDATE {t} SET id = id - 10", "UPDATE {t} SET tags = [1], late = NULL WHERE id % 100000 = 1"],
    "a whole row group": [f"DELETE FROM {{t}} WHERE id BETWEEN {GROUP} AND {2 * GROUP}", "UPDATE {t} SET amount = 1"],
    "merge": [
        f"""MERGE INTO {{t}} USING (VALUES (3), ({2 * GROUP + 1}), (-4)) s(id) USING (id)
            WHEN MATCHED AND s.id = 3 THEN UPDATE SET ratio = 1e10 WHEN MATCHED THEN DELETE
            WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"""
    ],
    "changed columns": [
        "ALTER TABLE {t} ADD COLUMN extra INTEGER",
        "ALTER TABLE {t} DROP COLUMN span",
        "ALTER TABLE {t} RENAME COLUMN noise TO static",
        "ALTER TABLE {t} ALTER COLUMN amount TYPE DECIMAL(20, 2)",
        "UPDATE {t} SET extra = 1 WHERE id = 200000",
    ],
    "a transaction": [
        "BEGIN",
        "DELETE FROM {t} WHERE id = 1",
        "UPDATE {t} SET note = 'zz' WHERE id = 200000",
        "COMMIT",
    ],
}


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    """The plain database, and the version that loaded the rows."""
    plain = duckdb.connect()
    plain.execute(f"CREATE TABLE source AS {ROWS}")
    path = tmp_path_factory.mktemp("splicing") / "source.parquet"
    plain.execute(f"COPY source TO '{path}'")
    return plain, cluster.load("source", path)


def stored_file(cluster, table):
    """The table's largest file, as another Parquet reader sees it."""
    (size,) = cluster.sql("SELECT max(bytes) FROM sys.files WHERE table_name = %s", [table])[0]
    objects = (path.read_bytes() for path in (cluster.dir / "store" / "data").rglob("*") if path.is_file())
    # The stand-in store keeps an object's key beside its content.
    contents = (stored[stored.find(b"PAR1") : stored.rfind(b"PAR1") + 4] for stored in objects)
    return pyarrow.parquet.ParquetFile(io.BytesIO(next(content for content in contents if len(content) == size)))


@pytest.mark.parametrize("script", SCRIPTS)
def test_a_spliced_file_has_the_rows_and_statistics_of_a_rewritten_one(cluster, source, script):
    (plain, loaded), table = source, f"t{next(numbers)}"
    plain.execute(f"CREATE TABLE {table} AS FROM source")
    with cluster.connect() as varve:
        varve.execute(f"CREATE TABLE {table} CLONE source")
        for statement in SCRIPTS[script]:
            for database in (varve, plain):
                database.execute(statement.format(t=table))
        queries = [f"SELECT count(*), sum(hash(id, t::VARCHAR)) FROM {table} t"]
        queries += [f"SELECT count(*) FROM {table} WHERE {condition}" for condition in CONDITIONS]
        for query in queries:
            assert varve.execute(query).fetchall() == plain.execute(query).fetchall(), query
        newer = varve.execute(f"SELECT id FROM {table} WHERE _loaded_version IS DISTINCT FROM {loaded}").fetchall()
        assert newer == ([(-4,)] if script == "merge" else [])


def test_row_groups_are_kept_and_other_readers_can_read_them(cluster, source):
    cluster.sql("CREATE TABLE thinned CLONE source")
    cluster.sql("ALTER TABLE thinned RENAME COLUMN noise TO static")
    cluster.sql("DELETE FROM thinned WHERE id < 10")
    file = stored_file(cluster, "thinned")
    assert [file.metadata.row_group(n).num_rows for n in range(file.num_row_groups)] == [GROUP - 10, GROUP, 3000]
    expected = source[0].execute("SELECT noise FROM source WHERE id >= 10 ORDER BY id").fetchall()
    assert file.read()["static"].to_pylist() == [noise for (noise,) in expected]
    assert "0 of 1 files" in str(cluster.sql("EXPLAIN FROM thinned WHERE id BETWEEN 2 AND 9"))


EXTREMES = {
    "BOOLEAN": ("false", "true"),
    "TINYINT": ("-128", "127"),
    "UINTEGER": ("1", "4294967295"),
    "UBIGINT": ("1", "18446744073709551615"),
    "REAL": ("-0.1", "0.1"),
    "DOUBLE": ("-inf", "inf"),
    "DECIMAL(38, 3)": ("-99999999999999999999999999999999999.999", "0.001"),
    "DATE": ("-infinity", "9999-12-31"),
    "TIME": ("00:00:00.000001", "24:00:00"),
    "TIMESTAMP": ("1969-12-31 23:59:59.999999", "infinity"),
    "TIMESTAMP_NS": ("1969-12-31 23:59:59.999999999", "2026-01-01 00:00:00.000000001"),
    "TIMESTAMPTZ": ("1900-01-01 00:00:00+05", "2026-01-01 00:00:00-08"),
    "UUID": ("00000000-0000-0000-0000-000000000001", "ffffffff-0000-0000-0000-000000000000"),
    "BLOB": (r"\x00\x5C", r"\xFF" * 300),
    "VARCHAR": ("", "é" * 127 + "\U0010ffff" * 50),
    "TEXT": ("a" + "é" * 300, "z" * 300),
}


def test_the_bounds_of_copied_chunks_prune_no_extreme_value(cluster):
    columns = ", ".join(
        f"(['{low}', '{high}'])[1 + i % 2]::{type} AS c{n}" for n, (type, (low, high)) in enumerate(EXTREMES.items())
    )
    cluster.sql(f"CREATE TABLE extremes AS SELECT i, hash(i) AS noise, {columns} FROM range(30000) r(i)")
    cluster.sql("UPDATE extremes SET i = -1 WHERE i = 0")
    with cluster.connect() as varve:
        for n, (type, values) in enumerate(EXTREMES.items()):
            for value in values:
                query = f"SELECT count(*) FROM extremes WHERE c{n} = '{value}'::{type}"
                assert varve.execute(query).fetchall() == [(15000,)], query
