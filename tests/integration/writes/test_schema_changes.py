"""Changes of columns and names, views and schemas."""

import contextlib
import itertools
import struct
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import psycopg
import pytest

from tests.support.sessions import answer, commit, rows, sqlstate, version

CLUSTER_OPTIONS = {"coordinators": 2, "dialect": "duckdb"}
numbers = itertools.count()


@pytest.fixture
def schema():
    return f"s{next(numbers)}"


@pytest.fixture
def db(cluster, schema):
    """A connection whose default schema is its own, with a table t that holds 1 and 2."""
    with cluster.connect(options=f"-c search_path={schema}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}; CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1), (2)")
        yield connection


@pytest.fixture
def other(cluster, schema):
    with cluster.connect(1, options=f"-c search_path={schema}") as connection:
        yield connection


def names(connection, source):
    return [column.name for column in connection.execute(f"FROM {source}").description]


def test_old_files_have_null_in_an_added_column(db):
    db.execute("ALTER TABLE t ADD COLUMN c INTEGER; INSERT INTO t VALUES (3, 7)")
    for condition, count in {"c IS NULL": 2, "c <> 7": 0, "c IS DISTINCT FROM 7": 2, "c = 7": 1}.items():
        assert db.execute(f"SELECT count(*) FROM t WHERE {condition}").fetchone() == (count,), condition
    assert db.execute("SELECT count(c), min(c), max(c) FROM t").fetchone() == (1, 7, 7)


def test_a_name_that_is_used_again_is_another_column_and_the_past_keeps_its_own(db):
    before = version(db)
    db.execute("ALTER TABLE t SET (cluster_by = 'n'); ALTER TABLE t ADD m TEXT, DROP n, ADD n DATE")
    db.execute("ALTER TABLE t RENAME COLUMN m TO k; INSERT INTO t VALUES ('x', NULL)")
    assert (names(db, "t"), rows(db, "t")) == (["k", "n"], [("x", None), (None, None), (None, None)])
    assert rows(db, f"t AT (VERSION => {before})") == [(1,), (2,)]


@pytest.mark.parametrize(
    ("narrow", "wide", "old", "new"),
    [
        ("TINYINT", "BIGINT", "-128", "5000000000"),
        ("UINTEGER", "BIGINT", "4294967295", "-1"),
        ("BIGINT", "HUGEINT", "-9223372036854775807", "19223372036854775807"),
        ("UBIGINT", "UHUGEINT", "18446744073709551615", "28446744073709551615"),
        ("INTEGER", "DECIMAL(12,0)", "-2147483647", "999999999999"),
        ("DECIMAL(4,2)", "DECIMAL(30,2)", "-99.99", "12345678901234567890.12"),
        ("REAL", "DOUBLE", "0.1", "1e300"),
    ],
)
def test_a_widened_column_filters_and_sums_as_if_it_had_been_rewritten(db, narrow, wide, old, new):
    reference = duckdb.connect()
    for database in (db, reference):
        database.execute(f"CREATE TABLE w (x {narrow})")
        database.execute(f"INSERT INTO w VALUES ('{old}'), (3), (NULL)")
        database.execute("INSERT INTO w VALUES (5)")
        database.execute("SELECT x, count(*) FROM w GROUP BY x")
        database.execute(f"ALTER TABLE w ALTER COLUMN x TYPE {wide}")
        database.execute(f"INSERT INTO w VALUES ('{new}')")
    for operator, value in itertools.product(("=", "<", ">=", "<>"), (old, new, "3", "5")):
        query = f"SELECT x::TEXT, count(*) FROM w WHERE x {operator} '{value}'::{wide} GROUP BY x ORDER BY 1"
        assert db.execute(query).fetchall() == reference.execute(query).fetchall(), query


def test_not_null_is_checked_when_it_is_set_and_from_then_on(db):
    db.execute("ALTER TABLE t ALTER n SET NOT NULL")
    assert sqlstate(db, "INSERT INTO t VALUES (NULL)") == "23502"
    db.execute("ALTER TABLE t ALTER n DROP NOT NULL; INSERT INTO t VALUES (NULL)")
    assert sqlstate(db, "ALTER TABLE t ALTER n SET NOT NULL") == "23502"


def test_a_transaction_cannot_commit_rows_for_columns_that_changed_meanwhile(db, other):
    db.execute("BEGIN; INSERT INTO t VALUES (NULL)")
    other.execute("ALTER TABLE t ALTER n SET NOT NULL")
    assert sqlstate(db, "COMMIT") == "40001"
    db.execute("BEGIN; ALTER TABLE t ADD c INTEGER; ALTER TABLE t RENAME n TO m")
    other.execute("INSERT INTO t VALUES (3)")
    db.execute("COMMIT")
    assert rows(other, "t") == [(1, None), (2, None), (3, None)]


def test_single_statements_outlast_a_race_with_a_change_of_columns(db, other):
    def insert():
        for n in range(3, 40):
            other.execute("INSERT INTO t (n) VALUES (%s)", [n])

    with ThreadPoolExecutor() as pool:
        inserting = pool.submit(insert)
        for index in range(6):
            db.execute(f"ALTER TABLE t ADD c{index} INTEGER")
        inserting.result()
    assert rows(db, "t") == [(n, *[None] * 6) for n in range(1, 40)]


def test_a_transaction_swaps_two_tables_in_one_version(db, other, schema):
    before = commit(db, "CREATE TABLE u AS SELECT 'new' AS s")
    with db.transaction():
        db.execute("ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u")
        db.execute("ALTER TABLE u ADD d DECIMAL(5,2); INSERT INTO u VALUES (3, 1.5)")
        assert (rows(db, "t"), rows(other, "t")) == ([("new",)], [(1,), (2,)])
    committed = version(db)
    # Other tests' tables are compacted meanwhile.
    own = f"SELECT DISTINCT version FROM sys.history WHERE version > {before} AND table_name LIKE '{schema}.%'"
    assert answer(db, own) == [(committed,)]
    assert rows(other, "u") == [(1, None), (2, None), (3, Decimal("1.50"))]
    assert rows(other, f"u AT (VERSION => {before})") == [("new",)]


def test_rows_change_through_the_search_path_and_after_changes_of_columns(db):
    loaded = version(db)
    db.execute("ALTER TABLE t ADD c TEXT, ALTER n TYPE BIGINT; CREATE VIEW v AS SELECT n, c FROM t")
    before = version(db)
    db.execute("UPDATE t SET n = 5000000000, c = 'x' WHERE n IN (SELECT max(n) FROM v WHERE c IS NULL)")
    changes = f"(SELECT n, c, _change FROM table_changes('t', {before}, {version(db)}))"
    assert rows(db, changes) == [(2, None, "delete"), (5000000000, "x", "insert")]
    db.execute("CREATE TABLE trial CLONE t")
    assert db.execute(f"DELETE FROM trial WHERE _loaded_version = {loaded} AND c IS NULL").rowcount == 1
    assert (len(rows(db, "v")), len(rows(db, "trial"))) == (2, 1)
    assert sqlstate(db, "DELETE FROM v") == "42809"


def test_a_view_has_its_past_definition_over_the_past_rows(db):
    before = commit(db, "CREATE VIEW v (total) AS SELECT sum(n) FROM t -- all of it")
    db.execute("CREATE OR REPLACE VIEW v AS SELECT max(n) AS most FROM t; INSERT INTO t VALUES (9)")
    assert (names(db, "v"), rows(db, "v")) == (["most"], [(9,)])
    assert rows(db, f"v AT (VERSION => {before})") == [(3,)]
    db.execute("DROP VIEW v")
    assert sqlstate(db, "FROM v") == "42P01"
    db.execute(f"SET as_of = {before}")
    assert (names(db, "v"), rows(db, "v")) == (["total"], [(3,)])


def test_a_view_keeps_its_columns_whatever_happens_to_its_table(db):
    db.execute("ALTER TABLE t ADD a TEXT; CREATE VIEW v (x) AS FROM t")
    db.execute("ALTER TABLE t ADD b TEXT, ALTER n TYPE BIGINT; INSERT INTO t VALUES (5000000000, 'a', 'b')")
    assert (names(db, "v"), rows(db, "v")[-1]) == (["x", "a"], (5000000000, "a"))
    db.execute("ALTER TABLE t DROP a")
    assert sqlstate(db, "FROM v") == "42703"


def test_a_view_means_the_same_under_any_search_path(db, schema):
    db.execute(f"CREATE SCHEMA {schema}_b; CREATE TABLE {schema}_b.t AS SELECT 9 AS n")
    db.execute(f"CREATE VIEW {schema}_b.v AS WITH t AS (SELECT 'é' AS e, n FROM t) SELECT t.n FROM t")
    db.execute(f"SET search_path = {schema}_b, {schema}")
    assert (rows(db, "t"), rows(db, "v")) == ([(9,)], [(1,), (2,)])


def test_views_that_multiply_or_nest_without_end_are_refused(db):
    def stack(query):
        db.execute("CREATE OR REPLACE VIEW v0 AS SELECT 1 AS n")
        views = (f"CREATE OR REPLACE VIEW v{i + 1} AS {query.format(f'v{i}')}" for i in range(1200))
        return sqlstate(db, ";".join(views))

    assert stack("SELECT n FROM {0} UNION ALL SELECT n FROM {0}") == "54001"
    assert stack("SELECT n FROM {0}") == "54001"


def test_schemas_have_a_past_and_are_listed(db, schema):
    db.execute("CREATE VIEW v AS SELECT n FROM t")
    before = version(db)
    listing = f"(SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = '{schema}')"
    assert rows(db, listing) == [("t", "BASE TABLE"), ("v", "VIEW")]
    assert db.execute("SELECT current_schema()").fetchone() == (schema,)
    assert (f"{schema}.t",) in db.execute("SELECT table_name FROM sys.files").fetchall()
    db.execute(f"CREATE SCHEMA {schema}_b; ALTER TABLE t SET SCHEMA {schema}_b; DROP SCHEMA {schema} CASCADE")
    assert rows(db, listing) == []
    assert sqlstate(db, "CREATE TABLE t (n INTEGER)") == "3F000"
    assert rows(db, f"{schema}_b.t") == rows(db, f"{schema}.v AT (VERSION => {before})") == [(1,), (2,)]
    db.execute(f"SET search_path = public, {schema}")
    assert rows(db, f"t AT (VERSION => {before})") == [(1,), (2,)]


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("ALTER TABLE t ADD N TEXT", "42701"),
        ("ALTER TABLE t ADD _loaded_version BIGINT", "42701"),
        ("ALTER TABLE t ADD c INTEGER NOT NULL", "23502"),
        ("ALTER TABLE t ADD c INTEGER, RENAME c TO n", "42701"),
        ("ALTER TABLE t DROP c", "42703"),
        ("ALTER TABLE t DROP n", "42P16"),
        ("ALTER TABLE t ALTER n TYPE SMALLINT", "0A000"),
        ("ALTER TABLE t ALTER n TYPE UBIGINT", "0A000"),
        ("ALTER TABLE t ALTER n TYPE DECIMAL(20,2)", "0A000"),
        ("ALTER TABLE t ALTER n TYPE DOUBLE", "0A000"),
        ("ALTER TABLE t SET SCHEMA missing", "3F000"),
        ("ALTER TABLE t", "42601"),
        ("CREATE VIEW t AS SELECT 1", "42P07"),
        ("CREATE OR REPLACE VIEW t AS SELECT 1", "42809"),
        ("CREATE VIEW v AS SELECT missing FROM t", "42703"),
        ("CREATE VIEW v AS FROM read_csv('data.csv')", "42501"),
        ("CREATE VIEW v AS FROM t; CREATE OR REPLACE VIEW v AS FROM v", "42P01"),
        ("CREATE VIEW v AS FROM t; INSERT INTO v VALUES (1)", "42809"),
        ("CREATE VIEW v AS FROM t; DROP TABLE v", "42809"),
        ("DROP VIEW t", "42809"),
        ("CREATE SCHEMA public", "42P06"),
        ("CREATE SCHEMA sys", "42501"),
        ("CREATE SCHEMA x; CREATE TABLE x.t (n INTEGER); DROP SCHEMA x", "2BP01"),
        ("DROP SCHEMA public", "42501"),
        ("DROP SCHEMA missing", "3F000"),
        ("CREATE TABLE missing.t (n INTEGER)", "3F000"),
    ],
)
def test_a_refused_change_changes_nothing(db, statement, code):
    before = version(db)
    assert sqlstate(db, statement) == code
    assert rows(db, "t") == [(1,), (2,)]
    # Other tests' tables may be compacted meanwhile, which also makes versions.
    assert rows(db, f"(FROM sys.history WHERE version > {before} AND operation <> 'COMPACT')") == []


def test_comments_follow_their_objects(db, schema):
    db.execute(f"""CREATE VIEW v AS FROM t; ALTER TABLE t ADD m INT; COMMENT ON COLUMN {schema}.t.m IS 'second';
                   COMMENT ON TABLE t IS $$it's ours$$; COMMENT ON COLUMN t.n IS 'first'; COMMENT ON VIEW v IS 'view';
                   COMMENT ON SCHEMA {schema} IS 'schema'; ALTER TABLE t DROP n; ALTER TABLE t RENAME TO u""")
    ask = f"""SELECT obj_description('u'::regclass), col_description('u'::regclass, 1), obj_description('v'::regclass),
                     obj_description('{schema}'::regnamespace, 'pg_namespace')"""
    assert answer(db, ask) == [("it's ours", "second", "view", "schema")]
    db.execute("COMMENT ON TABLE u IS NULL")
    assert answer(db, "SELECT description FROM pg_description WHERE objoid = 'u'::regclass") == [("second",)]
    assert sqlstate(db, "COMMENT ON COLUMN u.n IS 'gone'") == "42703"
    assert sqlstate(db, f"COMMENT ON TABLE u IS '{'x' * 5000}'") == "54000"


BINARY_ROW = b"PGCOPY\n\xff\r\n\0" + struct.pack("!iihiih", 0, 0, 1, 4, 100, -1)


@pytest.mark.parametrize("begin", ["", "BEGIN"])
@pytest.mark.parametrize(
    ("options", "data", "change", "conflicts"),
    [
        ("FROM STDIN", "100\n", "CREATE OR REPLACE TABLE t (m INT)", True),
        ("FROM STDIN", "100\n", "CREATE OR REPLACE TABLE t (n BIGINT)", False),
        ("(n) FROM STDIN", "100\n", "CREATE OR REPLACE TABLE t (m INT, n INT)", False),
        ("(n) FROM STDIN (FORMAT binary)", BINARY_ROW, "CREATE OR REPLACE TABLE t (n REAL)", True),
        ("(n) FROM STDIN (FORMAT binary)", BINARY_ROW, "CREATE OR REPLACE TABLE t (m INT, n INT)", False),
    ],
)
def test_a_copy_does_not_read_its_data_for_other_columns(db, other, begin, options, data, change, conflicts):
    db.execute(begin)
    outcome = pytest.raises(psycopg.errors.SerializationFailure) if conflicts else contextlib.nullcontext()
    with outcome, db.cursor().copy(f"COPY t {options}") as copy:
        copy.write(data)
        other.execute(change)
    db.commit()
    assert [row[-1] for row in rows(db, "t")] == ([] if conflicts else [100])
