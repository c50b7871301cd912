"""What a user's SQL cannot reach. Every file named here is the test's own."""

import psycopg
import pytest


def sqlstate(cluster, query, params=None):
    with pytest.raises(psycopg.Error) as refusal:
        cluster.sql(query, params)
    assert "swordfish" not in str(refusal.value)
    return refusal.value.sqlstate


@pytest.fixture(scope="module")
def table(cluster):
    cluster.sql("CREATE TABLE words AS SELECT 'swordfish' AS word")
    return "words"


@pytest.mark.parametrize(
    ("query", "code"),
    [
        ("FROM read_csv('{path}')", "42501"),
        ("FROM '{path}'", "42P01"),
        ("FROM query('FROM read_text(''{path}'')')", "42501"),
        ("SELECT (FROM read_csv('{path}')) FROM words", "42501"),
        ("INSERT INTO words FROM read_csv('{path}')", "42501"),
        ("CREATE TABLE stolen AS FROM read_csv('{path}')", "42501"),
        ("EXPLAIN ANALYZE FROM read_csv('{path}')", "42501"),
        ("COPY words FROM '{path}'", "0A000"),
        ("COPY words TO '{path}'", "0A000"),
        ("EXPORT DATABASE '{path}.export'", "0A000"),
        ("ATTACH '{path}.db'", "0A000"),
        ("LOAD '{path}'", "0A000"),
        ("SET temp_directory = '{path}.spill'", "42704"),
        ("SET enable_external_access = true", "42704"),
        ("SELECT current_setting('temp_directory') FROM words", "42704"),
    ],
)
def test_local_files_are_neither_read_nor_written(cluster, table, tmp_path, query, code):
    path = tmp_path / "secret.csv"
    path.write_text("word\nswordfish\n")
    assert sqlstate(cluster, query.format(path=path)) == code
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_text() == "word\nswordfish\n"
    assert cluster.sql(f"SELECT count(*) FROM {table}") == [(1,)]


def test_table_files_are_read_only_through_their_table(cluster, table):
    assert sqlstate(cluster, "FROM read_parquet(%s)", [f"{cluster.dir}/**/*.parquet"]) == "42501"
    assert sqlstate(cluster, "FROM varve_scan()") == "42501"


def test_functions_with_effects_do_not_reach_workers(cluster, table):
    assert sqlstate(cluster, f"SELECT write_log(word) FROM {table}") == "42501"
    assert sqlstate(cluster, f"FROM {table} WHERE setseed(length(word) / 100) IS NULL") == "42501"
