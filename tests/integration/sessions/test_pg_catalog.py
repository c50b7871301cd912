"""What the catalogs say, apart from any one driver. tests/clients has the drivers."""

import pytest

from tests.support.sessions import sqlstate, version

CLUSTER_OPTIONS = {"coordinators": 2}
NAMES = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND {} ORDER BY 1"


@pytest.fixture(scope="module")
def db(cluster):
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE a_b AS SELECT 'sales' AS name, 23 AS n FROM range(3); CREATE TABLE axb (n INT)"
        )
        yield connection


def column(db, query, *parameters):
    return [value for (value,) in db.execute(query, parameters or None)]


@pytest.mark.parametrize(
    ("condition", "names"),
    [
        ("relname ~ '^a.'", ["a_b", "axb"]),
        ("relname !~ 'x'", ["a_b"]),
        ("NOT relname ~ 'x'", ["a_b"]),
        ("relname ~* 'X'", ["axb"]),
        ("relname SIMILAR TO 'x' OR regexp_full_match(relname, 'x')", []),
        ("relname OPERATOR(pg_catalog.!~) 'x' COLLATE pg_catalog.default", ["a_b"]),
        ("relname OPERATOR(pg_catalog.=) 'axb'::pg_catalog.text", ["axb"]),
        (r"relname LIKE 'a\_b'", ["a_b"]),
        ("relname = ANY('{axb,\"c d\"}')", ["axb"]),
        ("relnatts / 2 = 0 AND relnatts = ANY('{1}'::int[])", ["axb"]),
        ("oid IN (WITH x AS (FROM pg_attribute) SELECT attrelid FROM x WHERE attname ~ 'am')", ["a_b"]),
    ],
)
def test_catalog_queries_mean_what_they_do_in_postgresql(db, condition, names):
    assert column(db, NAMES.format(condition)) == names


def test_writes_give_a_catalog_query_the_same_meaning(db):
    query = NAMES.format("relname ~ 'x'")
    with db.transaction(force_rollback=True):
        db.execute(f"CREATE TABLE kept AS {query}; INSERT INTO kept {query}")
        assert column(db, "FROM kept") == ["axb", "axb"]


def test_queries_of_tables_keep_their_dialect(db):
    db.execute("SET dialect = duckdb")
    assert column(db, "SELECT DISTINCT [name LIKE '\\sale%', n / 2 = 11.5] FROM a_b, pg_namespace") == [[False, True]]
    assert column(db, "SELECT DISTINCT name OPERATOR(pg_catalog.~) 'ale' FROM a_b") == [True]
    assert db.execute(r"SELECT '\x41ff'::bytea, '\x41ff'::BLOB, '\x41\x42'::bytea").fetchone() == (
        b"A\xff",
        b"Aff",
        b"AB",
    )


def test_names_of_objects(db):
    assert column(db, "SELECT t FROM (SELECT oid::regclass AS t FROM pg_class) WHERE t = %s", '"A_b"') == ["a_b"]
    assert column(db, "SELECT 'sys.users'::regclass::text || 'pg_catalog.pg_type'::regclass") == ["sys.userspg_type"]
    assert column(db, "SELECT ['int', '_float8', 'decimal(3,1)']::regtype[]") == [
        ["integer", "double precision[]", "numeric"]
    ]
    for binary in (False, True):
        listed = db.execute("SELECT list(oid ORDER BY oid) FROM pg_type WHERE oid = ANY(%s)", [[23, 16]], binary=binary)
        assert (listed.description[0].type_display, listed.fetchone()) == ("oid[]", ([16, 23],))
    # Workers know no such names.
    assert column(db, "SELECT count(*) FROM a_b WHERE n::regtype::text = 'integer' GROUP BY n::regtype::text") == [3]
    assert [sqlstate(db, f"SELECT 'none'::{type}") for type in ("regclass", "regtype")] == ["42P01", "42704"]


def test_answers_follow_every_change(cluster, db):
    db.execute("CREATE SCHEMA s; CREATE VIEW s.listed AS SELECT tablename FROM pg_tables WHERE tablename ~ '^fre'")
    queries = ["SELECT count(*) FROM s.listed", "SELECT count(try_cast('s.fresh' AS regclass))"]
    queries += ["SELECT count(*) FROM information_schema.columns WHERE table_name = 'fresh'"]
    queries += ["SELECT count(to_regclass('s.fresh'))"]

    def counts():
        return {count for query in queries * 2 for count in column(db, query)}

    assert counts() == {0}
    cluster.sql("CREATE TABLE s.fresh (n INT)", coordinator=1)
    assert counts() == {1}
    with_table = version(db)
    cluster.sql("DROP TABLE s.fresh", coordinator=1)
    assert counts() == {0}
    db.execute(f"BEGIN; SET LOCAL as_of = {with_table}")
    assert counts() == {1}
    db.execute("ROLLBACK")


def test_settings(db):
    assert column(db, "SELECT set_config(name, setting, false) FROM pg_settings WHERE name = 'warehouse'") == ["main"]
    assert sqlstate(db, "SELECT set_config('warehouse', 'etl', false)") == "0A000"


def test_privileges(cluster, db):
    db.execute("CREATE USER ada PASSWORD 'p'; CREATE USER bob PASSWORD 'p'; GRANT READ ON a_b TO ada")
    asked = "SELECT list(has_table_privilege({}'a_b', p)) FROM unnest(['SELECT', 'INSERT', 'update, select']) t(p)"
    assert column(db, asked.format("'ada', ")) == [[True, False, True]]
    with cluster.connect(user="ada", password="p") as ada:
        assert column(ada, asked.format("")) == [[True, False, True]]
        assert column(ada, NAMES.format("true")) == ["a_b"]
        assert column(ada, "SELECT has_schema_privilege('public', 'CREATE')") == [False]
        assert column(ada, "SELECT rolname FROM pg_roles ORDER BY 1") == ["ada", "varve"]
        assert sqlstate(ada, asked.format("'bob', ")) == "42704"
        hidden = column(db, "SELECT 'axb'::regclass::oid")[0]
        told = ada.execute("SELECT %s::regclass, pg_table_size(%s)", [hidden] * 2).fetchone()
        assert told == (str(hidden), None)
