"""Who has which dialect, and what keeps the one that it was made in."""

import pytest

from tests.support.sessions import sqlstate

CLUSTER_OPTIONS = {"workers": 1, "coordinators": 2, "coordinator_memory": "1GB"}
# An expression whose value is the name of the dialect that it was read in.
WHICH = r"CASE WHEN '_' LIKE '\_' THEN 'postgres' ELSE 'duckdb' END"
DUCKDB = "-c dialect=duckdb"


def one(connection, statement, **options):
    return connection.execute(statement.encode(), **options).fetchone()


def dialect_of(cluster, **login):
    with cluster.connect(1, **login) as connection:
        assert one(connection, f"SELECT {WHICH}") == one(connection, "SHOW dialect")
        return connection.info.parameter_status("dialect")


def test_a_session_chooses(cluster):
    assert dialect_of(cluster) == "postgres"
    assert dialect_of(cluster, options=DUCKDB) == "duckdb"
    with cluster.connect() as connection:
        with connection.transaction():
            connection.execute("SET LOCAL dialect = DuckDB")
            assert one(connection, f"SELECT {WHICH}") == ("duckdb",)
        assert one(connection, f"SELECT {WHICH}") == ("postgres",)
        assert sqlstate(connection, "SET dialect = oracle") == "22023"


def test_a_set_holds_for_the_rest_of_its_message(cluster):
    with cluster.connect() as connection:
        cursor = connection.execute(f"SELECT {WHICH}; SET dialect = duckdb; SELECT {WHICH}; RESET ALL; SELECT {WHICH}")
        answers = [cursor.fetchone()]
        while cursor.nextset():
            answers += cursor.fetchall() if cursor.description else []
    assert answers == [("postgres",), ("duckdb",), ("postgres",)]


def test_the_rest_of_a_message_may_be_valid_only_in_the_new_dialect(cluster):
    with cluster.connect(options=DUCKDB) as connection:
        connection.execute("SET dialect = postgres; CREATE TEMP TABLE bare (n numeric); INSERT INTO bare VALUES (1.50)")
        assert connection.execute("SELECT n::text FROM bare").fetchall() == [("1.50",)]


def test_a_load_reads_on_and_off(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE switches (id int, is_set boolean)")
        with connection.cursor().copy("COPY switches FROM STDIN") as copy:
            copy.write("1\ton\n2\tOFF\n")
        assert connection.execute("SELECT is_set FROM switches ORDER BY id").fetchall() == [(True,), (False,)]


def test_a_prepared_statement_keeps_its_dialect(cluster):
    statement = f"SELECT {WHICH}, 7::float8::text"
    with cluster.connect() as connection:
        assert one(connection, statement, prepare=True) == ("postgres", "7")
        connection.execute("SET dialect = duckdb")
        assert one(connection, statement, prepare=True) == ("postgres", "7")
    with cluster.connect(options=DUCKDB) as connection:
        assert one(connection, statement) == ("duckdb", "7.0")


def test_nothing_kept_passes_to_the_other_dialect(cluster):
    cluster.sql("CREATE TABLE kept AS SELECT i, 7::float8 AS f FROM range(1000) t(i)")
    with cluster.connect() as postgres, cluster.connect(options=DUCKDB) as duckdb:
        for bound in (10, 10, 10, 20, 30):
            statement = f"SELECT f::text AS t, count(*) AS n FROM kept WHERE i < {bound} GROUP BY 1"
            assert one(postgres, statement) == ("7", bound)
            assert one(duckdb, statement) == ("7.0", bound)


def test_views_keep_their_dialects_at_any_depth(cluster):
    quoted = WHICH.replace("'", "''")
    columns = f"{WHICH} || 7::float8 || (FROM query('SELECT {quoted}'))"
    join = "SELECT * FROM (SELECT 'a' AS a, 'k' AS k) l JOIN (SELECT 'k' AS k) r USING (k)"
    with cluster.connect() as postgres, cluster.connect(options=DUCKDB) as duckdb:
        duckdb.execute(f"CREATE VIEW v1 AS SELECT {columns} || x AS a FROM ({join}) t(x)")
        postgres.execute(f"CREATE VIEW v2 AS SELECT v1.a, {columns} || x AS b FROM v1, ({join}) t(x)")
        duckdb.execute(f"CREATE VIEW v3 AS SELECT *, {columns} AS c FROM v2")
        for reader in (postgres, duckdb):
            assert one(reader, "FROM v3") == ("duckdb7.0duckdba", "postgres7postgresk", "duckdb7.0duckdb")


def test_defaults_of_the_database_and_of_users(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    ann = {"user": "ann", "password": "secret"}
    cluster.sql("CREATE USER ann PASSWORD 'secret'")
    cluster.sql("ALTER DATABASE varve SET dialect = duckdb")
    assert (dialect_of(cluster), dialect_of(cluster, **ann)) == ("duckdb", "duckdb")

    with cluster.connect(**ann) as connection:
        connection.execute("ALTER USER ann SET dialect TO 'postgres'")
        assert one(connection, "SHOW dialect") == ("duckdb",)
        for others in ("DATABASE varve", "USER varve"):
            assert sqlstate(connection, f"ALTER {others} SET dialect = postgres") == "42501"
    cluster.down()
    cluster.up()
    assert (dialect_of(cluster), dialect_of(cluster, **ann)) == ("duckdb", "postgres")
    assert dialect_of(cluster, options=DUCKDB, **ann) == "duckdb"
    with cluster.connect(**ann) as connection:
        connection.execute("SET dialect = duckdb")
        connection.execute("DISCARD ALL")
        assert one(connection, "SHOW dialect") == ("postgres",)

    cluster.sql("DROP USER ann; CREATE USER ann PASSWORD 'secret'; ALTER USER varve SET dialect = postgres")
    assert (dialect_of(cluster), dialect_of(cluster, **ann)) == ("postgres", "duckdb")
    cluster.sql("ALTER USER varve RESET dialect")
    assert dialect_of(cluster) == "duckdb"
    cluster.sql("ALTER DATABASE varve RESET ALL")
    assert dialect_of(cluster) == "postgres"


def test_a_repeat_needs_the_same_dialect(cluster):
    write = "SET request_id = 'halves'; CREATE TABLE halves AS SELECT 7 / 2 AS half"
    cluster.sql(write)
    with cluster.connect(options=DUCKDB) as connection:
        assert sqlstate(connection, write) == "22023"
    cluster.sql(write)
    assert cluster.sql("FROM halves") == [(3,)]


def test_other_settings_have_defaults_too(cluster):
    cluster.sql("CREATE USER bo PASSWORD 'secret'")
    cluster.sql("ALTER ROLE bo SET TIME ZONE 'asia/tokyo'; ALTER ROLE bo SET statement_timeout = 5000")
    with cluster.connect(user="bo", password="secret") as connection:
        assert one(connection, "SHOW timezone") + one(connection, "SHOW statement_timeout") == ("Asia/Tokyo", "5s")


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("ALTER DATABASE varve SET dialect = oracle", "22023"),
        ("ALTER DATABASE other SET dialect = duckdb", "3D000"),
        ("ALTER DATABASE varve SET nonsense = 1", "42704"),
        ("ALTER DATABASE varve SET as_of = 1", "0A000"),
        ("ALTER DATABASE varve SET LOCAL dialect = duckdb", "42601"),
        ("ALTER DATABASE varve RENAME TO other", "0A000"),
        ("ALTER USER nobody SET dialect = duckdb", "42704"),
        ("ALTER USER public SET dialect = duckdb", "42501"),
    ],
)
def test_a_bad_default_is_refused(cluster, statement, code):
    with cluster.connect() as connection:
        assert sqlstate(connection, statement) == code
    assert dialect_of(cluster) == "postgres"


def test_in_duckdb_only_true_queries_of_the_catalogs_are_read_as_drivers_mean_them(cluster):
    with cluster.connect(options=DUCKDB) as connection:
        statement = f"SELECT {WHICH} FROM pg_database"
        assert one(connection, statement, prepare=True) == ("postgres",)
        connection.execute("CREATE SCHEMA own; SET search_path = own; CREATE TABLE pg_database AS SELECT 1 AS a")
        connection.execute(f"CREATE VIEW seen (d) AS {statement}; CREATE TABLE made (d) AS {statement}")
        assert one(connection, statement, prepare=True) == ("duckdb",)
        assert one(connection, "FROM seen, made") == ("duckdb", "duckdb")


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ("regexp_matches(datname, 'x')", False),
        ("substr(datname, -2)", "ve"),
        (r"regexp_replace(datname, 'a', '\0\0')", "vaarve"),
        ("string_split(datname, 'r')[-1]", "ve"),
        ("datname SIMILAR TO 'v.*'", True),
        ("typeof(avg(1))", "DOUBLE"),
        ("1 / 0", None),
        ("7 / 2", 3),
        ("format('%I', 'A')", '"A"'),
        ("datname = ANY('{a,varve}')", True),
        ("(SELECT x FROM unnest([1, NULL]) x ORDER BY x DESC LIMIT 1)", None),
    ],
)
def test_in_duckdb_queries_of_the_catalogs_keep_their_released_answers(cluster, value, expected):
    with cluster.connect(options=DUCKDB) as connection:
        statement = f"SELECT {value} AS v FROM pg_catalog.pg_database"
        connection.execute(f"CREATE OR REPLACE VIEW of_catalog AS {statement}".encode())
        assert one(connection, statement) == one(connection, "FROM of_catalog") == (expected,)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT i // 2 AS half, count(*) AS n FROM range(4) t(i) GROUP BY ALL ORDER BY ALL",
        "SELECT i FROM range(4) t(i) QUALIFY row_number() OVER (ORDER BY i DESC) = 1",
        "SELECT 1 AS a, a + 1 AS b WHERE b = 2",
        "SELECT * LIKE 'a%', COLUMNS('b') || 'x', * EXCLUDE (b) FROM (SELECT 1 AS ab, 'y' AS b)",
        "SELECT unnest(generate_series(1, 2)) AS a, len(generate_series(1, 3)) AS b",
        "SELECT [x * 2 FOR x IN generate_series(1, 2)] AS a, list_sum(generate_series(1, 3)) AS b",
        "SELECT 1 AS a WHERE regexp_matches('ab', 'b')",
        "SELECT CASE WHEN regexp_matches('ab', 'b') THEN 1 END AS a",
        "SELECT MAP {-1: 'a'}[-1] AS a, 'abc'[-1] AS b, 'abc'[-2:] AS c, {'k': 1.0::double}::text AS d",
        "SELECT regexp_replace(x, 'a', 'b') AS a, string_to_array(x, 'a') AS b FROM (SELECT 'xAy' COLLATE NOCASE AS x)",
        "SELECT MAP {1: 'a'}[i] AS a, ('[5,6]'::json)[i] AS b, 'abc'[-i] AS c FROM (SELECT 1 AS i)",
        "PIVOT (SELECT 'x' AS k, 1 AS v) ON k USING sum(v)",
        "PIVOT (SELECT 'x' AS k, 1.5 AS v) ON k USING round(avg(v), 1)::text",
        "SELECT unnest({'a': 1, 'b': 2})",
        "SELECT to_char(NULL, 'YYYY') AS a",
    ],
)
def test_what_only_duckdb_accepts_means_the_same_in_both(cluster, statement):
    with cluster.connect() as postgres, cluster.connect(options=DUCKDB) as duckdb:
        ours, theirs = (connection.execute(statement.encode()) for connection in (postgres, duckdb))
        assert [column.name for column in ours.description] == [column.name for column in theirs.description]
        assert ours.fetchall() == theirs.fetchall()


def test_long_chains_do_not_grow_with_each_link(cluster):
    joined, nested = " || ".join(["a"] * 40), "[" * 40 + "7" + "]" * 40 + "[i]" * 40
    assert cluster.sql(f"SELECT cardinality({joined}), {nested} FROM (SELECT [1] AS a, 1 AS i)") == [(40, 7)]
    with cluster.connect() as connection:
        assert sqlstate(connection, "(SELECT 1 FROM generate_series(1, " * 25 + "1" + ", 1))" * 25) == "54001"


def test_duckdb_makes_json_of_rows_and_arrays_that_hold_a_char(cluster):
    cluster.sql("CREATE TABLE regions (code char(4), codes char(3)[]); INSERT INTO regions VALUES ('EU', '{a}')")
    row = {"code": "EU  ", "codes": ["a  "]}
    calls = {
        "row_to_json(r)": row,
        "json_quote(r)": row,
        "json_object(code, r)": {"EU": row},
        "json_array(code, r, codes, [code])": ["EU", row, ["a  "], ["EU  "]],
        "array_to_json([code])": ["EU  "],
    }
    with cluster.connect(options=DUCKDB) as duckdb:
        assert {call: one(duckdb, f"SELECT {call} FROM regions r")[0] for call in calls} == calls
