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


SAMPLES = {
    "int": "-7",
    "bool": "true",
    "float8": "0.1",
    "numeric(20, 3)": "12345678901234567.890",
    "text": r""" a,"b" {c} \ ''d'' """,
    "bytea": r"\x005c22ff",
    "date": "2024-02-29",
    "timestamp": "2024-02-29 01:02:03.456789",
    "timestamptz": "2024-02-29 01:02:03+05:30",
    "interval": "1 mon -2 days 00:00:03",
    "uuid": "00112233-4455-6677-8899-aabbccddeeff",
    "json": ' [1, "a b"]',
}


def written(connection, source, format="binary"):
    with connection.cursor().copy(f"COPY {source} TO STDOUT (FORMAT {format})") as copy:
        return b"".join(copy)


def load(connection, table, data):
    with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT binary)") as copy:
        copy.write(data)


@pytest.mark.parametrize("type", SAMPLES)
def test_copy_writes_and_reads_what_postgresql_does(cluster, postgres_dsn, type):
    value = f"'{SAMPLES[type]}'::{type}"
    grid = f"ARRAY[[{value}, NULL, {value}], [NULL, {value}, {value}]]"
    with psycopg.connect(postgres_dsn) as postgres, cluster.connect() as varve:
        for db in (postgres, varve):
            db.execute(f"CREATE TEMP TABLE t (a {type}[], b {type}[][], c {type}[][][], d {type}[][], e {type}[][])")
            db.execute(f"INSERT INTO t VALUES (ARRAY[{value}, NULL], {grid}, ARRAY[{grid}], '{{}}', NULL)")
        assert written(varve, "t") == written(postgres, "t")
        varve.execute("DELETE FROM t")
        load(varve, "t", written(postgres, "t"))
        assert written(varve, "t") == written(postgres, "t")


@pytest.mark.parametrize("format", ["csv", "binary"])
@pytest.mark.parametrize("array", ["ARRAY[[1], [2]]", "'{{1,2},{3,4}}'::int[2][2]"])
def test_a_query_is_copied_as_by_postgresql(cluster, postgres_dsn, array, format):
    with psycopg.connect(postgres_dsn) as postgres, cluster.connect() as varve:
        assert written(varve, f"(SELECT {array})", format) == written(postgres, f"(SELECT {array})", format)


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
def test_ragged_lists_are_copied_out_and_back_but_not_into_postgresql(cluster, postgres_dsn, dialect):
    with psycopg.connect(postgres_dsn) as postgres, cluster.connect(options=f"-c dialect={dialect}") as varve:
        for db in (postgres, varve):
            db.execute("CREATE TEMP TABLE t (a text[][])")
        lists = "(VALUES ([['a'], ['b']]), ([['a b'], [], NULL, ['', NULL]]), ([[]]), ([NULL]), ([['NULL']]))"
        data = written(varve, lists)
        load(varve, "t", data)
        assert varve.execute("FROM t ORDER BY 1").fetchall() == varve.execute(f"FROM {lists} ORDER BY 1").fetchall()
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="dimensions"):
            load(postgres, "t", data)


@pytest.mark.parametrize(("type", "array"), [("text[]", "[['a']]"), ("text[][]", "['{a}']"), ("int[][]", "[[[1]]]")])
def test_a_load_refuses_other_dimensions_than_the_columns(cluster, type, array):
    with cluster.connect() as db:
        db.execute(f"CREATE TEMP TABLE t (a {type})")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="dimensions"):
            load(db, "t", written(db, f"(SELECT ARRAY{array})"))
