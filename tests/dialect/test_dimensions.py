"""Drivers decode arrays of several dimensions and whole rows, and DuckDB's dialect still sends them as JSON."""

import psycopg
import pytest

GRIDS = "SELECT ARRAY[[%s::int, 2], [3, NULL]], ARRAY[[['a b']], [['']]], '{}'::int[][], NULL::int[][]"


@pytest.mark.parametrize("binary", [False, True])
def test_the_types_and_bytes_are_postgresqls(cluster, postgres_dsn, binary):
    def sent(connection):
        result = connection.execute(GRIDS, [1], binary=binary, prepare=True).pgresult
        return [(result.ftype(column), result.get_value(0, column)) for column in range(result.nfields)]

    with psycopg.connect(postgres_dsn) as postgres, cluster.connect() as varve:
        assert sent(varve) == sent(varve) == sent(postgres)


def test_a_ragged_list_has_only_a_text_format(cluster):
    with cluster.connect() as db:
        assert db.execute("SELECT [[1], [], NULL, [2, 3]]").fetchall() == [([[1], [], None, [2, 3]],)]
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            db.execute("SELECT [[1], [2, 3]]", binary=True)


@pytest.mark.parametrize(("dialect", "row", "grid"), [("postgres", "(1)", "int4[]"), ("duckdb", {"a": 1}, "json")])
def test_each_dialect_has_its_own_form(cluster, dialect, row, grid):
    with cluster.connect(options=f"-c dialect={dialect}") as db:
        cursor = db.execute("SELECT t, {'a': a}, [[a]] FROM (SELECT %s::int AS a) t", [1])
        assert cursor.fetchall() == [(row, {"a": 1}, [[1]])]
        assert cursor.description[2].type_display == grid


@pytest.mark.parametrize(
    "format", ["csv", pytest.param("binary", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="772"))]
)
def test_copy_writes_what_postgresql_does(cluster, postgres_dsn, format):
    def written(connection):
        with connection.cursor().copy(f"COPY (SELECT ARRAY[[1], [2]]) TO STDOUT (FORMAT {format})") as copy:
            return b"".join(copy)

    with psycopg.connect(postgres_dsn) as postgres, cluster.connect() as varve:
        assert written(varve) == written(postgres)
