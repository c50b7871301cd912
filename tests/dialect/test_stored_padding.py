"""A `bpchar` column stores each value's padding, so equal values of it can look different."""

import contextlib

import psycopg
import pytest

from tests.support.summaries import checked


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def version(db):
    return int(db.execute("SHOW varve.version").fetchone()[0])


def test_a_summary_keeps_paddings_apart(db):
    side = "SELECT ('k' || i % 3)::char({}) AS code FROM generate_series(1, 30000) i"
    db.execute(f"CREATE TABLE summed AS {side.format(2)} UNION ALL {side.format(4)}")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute("CREATE SUMMARY by_code AS SELECT code, count(*) FROM summed GROUP BY 1")
    db.execute("OPTIMIZE summed")
    checked(db, "SELECT count(*) FROM summed WHERE code LIKE '%1'")
    assert db.execute("SELECT count(*) FROM summed WHERE octet_length(code) = 4").fetchall() == [(30000,)]


def test_a_change_of_padding_is_listed(db):
    db.execute("CREATE TABLE changed (code bpchar); INSERT INTO changed VALUES ('a '), ('b ')")
    before = version(db)
    db.execute("UPDATE changed SET code = 'a   ' WHERE code = 'a'")
    changes = db.execute(f"SELECT _change, code FROM table_changes('changed', {before}, {version(db)}) ORDER BY 1")
    assert changes.fetchall() == [("delete", "a "), ("insert", "a   ")]


def test_a_char_that_becomes_a_bpchar_keeps_its_padding_or_its_type(db):
    db.execute("CREATE TABLE widened (code char(4)); INSERT INTO widened VALUES ('a')")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        db.execute("ALTER TABLE widened ALTER code TYPE bpchar")
    assert db.execute("TABLE widened").fetchall() == [("a   ",)]


def test_a_refreshed_summary_holds_its_chars_without_padding(db):
    rows = "SELECT i / 1000 AS item, ('k' || i % 2)::char(4) AS code FROM generate_series(1, 100000) i"
    db.execute(f"CREATE TABLE refreshed AS {rows}")
    db.execute("CREATE TABLE kinds AS SELECT i AS item, i % 50 AS kind FROM generate_series(0, 100) i")
    db.execute("CREATE SUMMARY by_kind AS SELECT count(*) FROM refreshed JOIN kinds USING (item) GROUP BY kind, code")
    for statement in "OPTIMIZE refreshed", "UPDATE kinds SET kind = 2 WHERE item = 1", "OPTIMIZE refreshed":
        db.execute(statement)
    query = "SELECT length(code), count(*) FROM refreshed GROUP BY code"
    assert checked(db, query) == {"by_kind"}
    assert db.execute(query).fetchall() == [(2, 50000)] * 2


def test_a_computed_column_has_a_length_only_where_postgres_declares_one(cluster, postgres_dsn):
    values = [
        *("CASE WHEN id = 1 THEN x END", "CASE WHEN id = 1 THEN NULL ELSE x END", "CASE WHEN id = 1 THEN x ELSE x END"),
        *(
            "coalesce(x, NULL)",
            "greatest(x, x)",
            "least(x, NULL)",
            "nullif(x, 'b')",
            "lag(x) OVER ()",
            "max(x) OVER ()",
        ),
        *("(SELECT x FROM given)", "(SELECT x FROM given i WHERE i.id = given.id)", "(SELECT max(x) FROM given)"),
        *("unnest(ARRAY[x])", "(ARRAY[x])[1]", "(array_agg(x) OVER ())[1]", "(lag(x) OVER ())::char(4)"),
    ]
    queries = [
        f"SELECT {', '.join(f'{value} AS c{place}' for place, value in enumerate(values))} FROM given",
        "SELECT x FROM given UNION ALL SELECT NULL",
        "SELECT NULL AS x UNION SELECT x FROM given",
        "SELECT x FROM given UNION ALL SELECT NULL::char(2)",
        "SELECT x, min(x) FROM given GROUP BY ROLLUP (x)",
        "SELECT x FROM given FULL JOIN given other USING (x)",
        "SELECT x, element FROM given, unnest(ARRAY[x]) element",
        "VALUES ('a'::char(4)), (NULL)",
    ]
    lengths = "SELECT character_maximum_length FROM information_schema.columns WHERE table_name = 'computed'"
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        for kind in ("char(4)", "varchar(4)"):
            for db in (postgres, varve):
                db.execute(f"DROP TABLE IF EXISTS given; CREATE TABLE given AS SELECT 1 AS id, 'a'::{kind} AS x")
            for query in queries:
                for db in (postgres, varve):
                    db.execute(f"DROP TABLE IF EXISTS computed; CREATE TABLE computed AS {query}")
                for check in (f"{lengths} ORDER BY ordinal_position", "SELECT * FROM computed ORDER BY 1"):
                    assert varve.execute(check).fetchall() == postgres.execute(check).fetchall(), (kind, query)


@pytest.mark.parametrize("optimizer", ["on", "off"])
def test_padding_passes_through_nested_lateral_limits(cluster, optimizer):
    with cluster.connect() as db:
        db.execute("CREATE TEMP TABLE steps (id int, x bpchar); INSERT INTO steps VALUES (1, 'a '), (2, 'b  ')")
        db.execute(f"SET optimizer = {optimizer}")
        rows = "SELECT * FROM steps"
        for _ in range(2):
            first = f"SELECT x FROM ({rows}) r WHERE r.id >= s.id ORDER BY r.id LIMIT 1"
            rows = f"SELECT id, f.x FROM steps s, LATERAL ({first}) f"
        assert db.execute(f"{rows} ORDER BY id").fetchall() == [(1, "a "), (2, "b  ")]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT kind, sum(n) FROM facts JOIN kinds ON facts.code::text = kinds.code GROUP BY 1",
        "SELECT sum(CASE WHEN code::text = typed THEN n ELSE 0 END), max(greatest(code::text, typed)) FROM facts",
        "SELECT sum(CASE WHEN code::text = 'a ' THEN n ELSE 0 END), max(code), max(typed) FROM facts",
    ],
)
def test_a_summary_compares_texts_as_its_query_does(db, query):
    db.execute("""
        DROP TABLE IF EXISTS facts; DROP TABLE IF EXISTS kinds;
        CREATE TABLE facts (code char(3), typed varchar(3), n int); CREATE TABLE kinds (code varchar(3), kind int);
        INSERT INTO facts SELECT chr(97 + i % 2), 'b ', 1 FROM generate_series(1, 100000) i;
        INSERT INTO kinds VALUES ('a', 1), ('a ', 2), ('b ', 1)""")
    db.execute(f"CREATE SUMMARY exact AS {query}")
    db.execute("OPTIMIZE facts")
    assert checked(db, query) == {"exact"}
    checked(db, "SELECT sum(n) FROM facts")
