"""A table keeps the places that each bare numeric was written with, however it came and whatever rewrites it."""

import random
from collections import Counter
from decimal import Decimal

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 2}
NUMBERS = ["1.50", "3", "0.000", "-2.500000000000000000", "100", "1.00000000000000000000", "0.25"]
ROWS = ", ".join(f"({id}, {number})" for id, number in enumerate([*NUMBERS, "NULL"]))


@pytest.fixture
def both(cluster, postgres_dsn):
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        pair = postgres, varve
        run(pair, "DROP TABLE IF EXISTS t", "DROP TABLE IF EXISTS u", "CREATE TABLE t (id int, x numeric)")
        yield pair


def run(both, *statements):
    for statement in statements:
        for db in both:
            db.execute(statement)


def assert_same(both, table="t"):
    for query in ("SELECT id, x::text, x / 7 FROM {}", "SELECT id % 3, avg(x), sum(x)::text FROM {} GROUP BY 1"):
        expected, got = (Counter(db.execute(query.format(table)).fetchall()) for db in both)
        assert got == expected


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO t VALUES (9, '1.2500'), (10, '150e-2'), (11, 1.10 * 2.0), (12, DEFAULT)",
        "INSERT INTO t (x, id) VALUES ('7.70', 9)",
        "INSERT INTO t (id) VALUES (9)",
        "INSERT INTO t SELECT 9, '7.70'",
        "INSERT INTO t SELECT id, x * 1.0 FROM t WHERE id < 5",
        "INSERT INTO t SELECT id, (id * 1.5)::float8 FROM t",
        "INSERT INTO t SELECT id, x::numeric(9, 3) FROM t",
        "INSERT INTO t SELECT id, x FROM t UNION SELECT id + 20, id / 4.0 FROM t",
        "INSERT INTO t SELECT DISTINCT id, x FROM t ORDER BY id LIMIT 3",
        "WITH w AS MATERIALIZED (SELECT id % 2 AS g, avg(x) AS a FROM t GROUP BY 1) INSERT INTO t SELECT * FROM w",
        "UPDATE t SET x = 4.000 WHERE id < 2",
        "UPDATE t SET x = '4.000' WHERE id < 2",
        "UPDATE t SET x = x + 0.10 WHERE x / 3 > 0",
        "UPDATE t SET x = (SELECT max(x) FROM t)",
        "UPDATE t SET x = o.x FROM t o WHERE o.id = t.id + 1",
        "UPDATE t SET id = id + 1",
        "DELETE FROM t WHERE x / 3 > 1",
        """MERGE INTO t USING (VALUES (1, 2.20), (2, 7.0), (30, 5.000)) s(id, y) ON s.id = t.id
           WHEN MATCHED AND y > 5 THEN DELETE WHEN MATCHED THEN UPDATE SET x = x * y
           WHEN NOT MATCHED THEN INSERT VALUES (s.id, y)""",
        "ALTER TABLE t ALTER x SET DEFAULT 2.50; UPDATE t SET x = DEFAULT WHERE id = 1",
        "ALTER TABLE t DROP x; ALTER TABLE t ADD x numeric DEFAULT 0.10; INSERT INTO t VALUES (9, 1.0), (10, DEFAULT)",
        "ALTER TABLE t DROP x; ALTER TABLE t ADD x numeric DEFAULT 0; UPDATE t SET id = 1 WHERE id = 2",
        "ALTER TABLE t ADD y numeric; UPDATE t SET y = x; ALTER TABLE t DROP x; ALTER TABLE t RENAME y TO x",
        "ALTER TABLE t ALTER x TYPE numeric",
        "ALTER TABLE t ALTER x TYPE numeric(38, 20); INSERT INTO t VALUES (9, 1)",
    ],
)
def test_statements(both, statement):
    run(both, f"INSERT INTO t VALUES {ROWS}", statement)
    assert_same(both)
    both[1].execute("OPTIMIZE t")
    assert_same(both)


@pytest.mark.parametrize(
    "value",
    ["id * 7 / 7.0", "x", "1.50", "CASE WHEN id > 3 THEN id * 0.500000000000000000 ELSE 1 END", "x::numeric(38, 20)"],
)
def test_tables_that_queries_make(both, value):
    run(both, f"INSERT INTO t VALUES {ROWS}", f"CREATE TABLE u AS SELECT id, {value} AS x FROM t")
    run(both, "INSERT INTO u VALUES (20, 2.50)", "INSERT INTO u SELECT * FROM t WHERE id < 3")
    assert_same(both, "u")


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_parameters(both, placeholder):
    for db in both:
        for id, number in enumerate([*map(Decimal, NUMBERS), 7, 2.5, None]):
            db.execute(f"INSERT INTO t VALUES (%s, {placeholder})", (id, number))
        db.execute("INSERT INTO t VALUES (20, %s)", ("1.200",))
        db.execute(f"UPDATE t SET x = {placeholder} WHERE id = 1", (Decimal("9.900"),))
    assert_same(both)


@pytest.mark.parametrize("format", ["text", "csv", "binary"])
def test_copy(both, format):
    run(both, f"INSERT INTO t VALUES {ROWS}", "ALTER TABLE t ALTER x SET DEFAULT '5.0'")
    for columns in ("", "(x, id)", "(id)"):
        with both[0].cursor().copy(f"COPY t {columns} TO STDOUT (FORMAT {format})") as out:
            data = b"".join(out)
        for db in both:
            with db.cursor().copy(f"COPY t {columns} FROM STDIN (FORMAT {format})") as copy:
                copy.write(data)
    assert_same(both)


def test_random_writes_beside_derived_files(both):
    rng = random.Random(1)
    varve = both[1]
    run(both, "ALTER TABLE t ADD g int")
    run(both, "INSERT INTO t SELECT i, i % 5 * 7 / 7.0 + 1, i % 4 FROM generate_series(1, 400000) s(i)")
    varve.execute("CREATE SUMMARY cells AS SELECT g, avg(x) FROM t GROUP BY g")
    varve.execute("CREATE SORTED COPY copied AS SELECT id, x, g FROM t ORDER BY g")
    queries = ["SELECT g, avg(x) FROM t GROUP BY g", "SELECT x::text, max(id) FROM t WHERE g = 1 GROUP BY 1"]
    served = Counter()
    for _ in range(6):
        run(both, f"UPDATE t SET x = {rng.choice(NUMBERS)} WHERE id % 9973 = {rng.randrange(9973)}")
        run(both, f"INSERT INTO t VALUES (0, {rng.choice(NUMBERS)}, {rng.randrange(9)})")
        if rng.random() < 0.6:
            varve.execute("OPTIMIZE t")
        for query in queries:
            expected, got = (Counter(db.execute(query).fetchall()) for db in both)
            assert got == expected
            plan = str(varve.execute(f"EXPLAIN {query}").fetchall())
            print(plan)
            served.update(name for name in ("cells", "copied") if name in plan)
    assert served["cells"] and served["copied"]


def test_the_past_and_clones(both):
    varve = both[1]
    varve.execute("INSERT INTO t VALUES (1, 1.50)")
    (version,) = varve.execute("SELECT max(version) FROM sys.history").fetchone()
    varve.execute("UPDATE t SET x = 2.0")
    changes = f"SELECT x::text FROM table_changes('t', {version}, {version + 1}) ORDER BY 1"
    assert varve.execute(changes).fetchall() == [("1.50",), ("2.0",)]
    varve.execute(f"CREATE TABLE u CLONE t AT (VERSION => {version})")
    assert varve.execute("SELECT x::text FROM u").fetchall() == [("1.50",)]


def test_places_that_no_writer_knew_are_refused_only_where_they_count(both):
    varve = both[1]
    varve.execute("INSERT INTO t SELECT 1, n / 7.0 FROM (VALUES (7)) v(n) EXCEPT ALL SELECT 1, 2")
    varve.execute("INSERT INTO t SELECT * FROM t")
    assert varve.execute("SELECT sum(x), avg(round(x, 2)) FROM t").fetchall() == [(2, 1)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="lost its places"):
        varve.execute("SELECT avg(x) FROM t")


def test_an_array_that_a_query_made_keeps_them_through_rewrites(both):
    varve = both[1]
    run(both, f"INSERT INTO t VALUES {ROWS}", "CREATE TABLE u AS SELECT id, ARRAY[x, x + 1] AS xs FROM t")
    run(both, "INSERT INTO u VALUES (9, '{1.256,5}')", "UPDATE u SET id = id + 1 WHERE id % 2 = 0")
    varve.execute("ALTER TABLE u SET (cluster_by = 'id')")
    varve.execute("OPTIMIZE u")
    assert_same(both, "u, unnest(xs) x")
    with varve.cursor().copy("COPY u FROM STDIN") as copy:
        copy.write("20\t{2.50}\n21\t\\N\n")
    assert varve.execute("SELECT xs FROM u WHERE id >= 20 ORDER BY id").fetchall() == [([Decimal("2.5")],), (None,)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="lost its places"):
        varve.execute("SELECT xs::text FROM u")


def test_a_change_of_places_alone_is_a_change(both):
    varve = both[1]
    varve.execute("INSERT INTO t VALUES (1, 1.5), (1, 1.500), (2, 2.0)")
    (version,) = varve.execute("SELECT max(version) FROM sys.history").fetchone()
    varve.execute("UPDATE t SET x = 1.50 WHERE x::text = '1.5'")
    changes = f"SELECT x::text, _change FROM table_changes('t', {version}, {version + 1}) ORDER BY 1"
    assert varve.execute(changes).fetchall() == [("1.5", "delete"), ("1.50", "insert")]


DRAWN = "CASE WHEN random() < 0.3 THEN 1.25 WHEN random() < 0.5 THEN 3 END"


@pytest.mark.parametrize(
    "statement",
    [
        f"INSERT INTO t SELECT id, {DRAWN} FROM t",
        f"INSERT INTO t SELECT id, max({DRAWN}) FROM t GROUP BY id",
        f"INSERT INTO t SELECT id, lag({DRAWN}) OVER (ORDER BY id) FROM t",
        pytest.param("INSERT INTO t VALUES " + ", ".join([f"(0, {DRAWN})"] * 100), id="values"),
        f"UPDATE t SET x = {DRAWN}",
        f"MERGE INTO t USING t s ON s.id = t.id WHEN MATCHED THEN UPDATE SET x = {DRAWN}",
        f"MERGE INTO t USING t s ON s.id = -t.id WHEN NOT MATCHED THEN INSERT VALUES (0, {DRAWN})",
        f"CREATE TABLE u AS SELECT id, coalesce(x, {DRAWN}) FROM t; INSERT INTO t SELECT * FROM u",
    ],
)
def test_a_random_number_has_its_own_places(both, statement):
    run(both, "INSERT INTO t (id) SELECT generate_series(1, 500)", statement)
    expected, got = (set(db.execute("SELECT x, x::text, x / 7 FROM t")) for db in both)
    assert got == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT x::text, count(*) FROM t GROUP BY 1",
        "SELECT x / 7, sum(id) FROM t GROUP BY 1",
        "SELECT rate::text, count(*) FROM t JOIN u USING (id) GROUP BY 1",
        "SELECT sum(x) / rate FROM t JOIN u USING (id) WHERE rate > 1 GROUP BY rate",
    ],
)
def test_summaries_of_queries_that_tell_rows_apart_by_places(both, query):
    run(both, "CREATE TABLE u (id int, rate numeric)", "INSERT INTO u VALUES (0, 1.0), (1, 1.00), (2, 3)")
    run(both, "INSERT INTO t SELECT id, rate FROM u, generate_series(1, 50000)")
    both[1].execute(f"CREATE MATERIALIZED VIEW m AS {query}")
    both[1].execute("OPTIMIZE t")
    expected, got = (Counter(db.execute(query).fetchall()) for db in both)
    assert both[1].execute("SELECT error FROM sys.derived WHERE error <> ''").fetchall() == []
    both[1].execute("DROP MATERIALIZED VIEW m")
    assert got == expected


@pytest.mark.parametrize("condition", ["x / 7 > 0.2", "x::text IN ('1.50', '3')"])
def test_policies(both, cluster, condition):
    run(
        both, f"INSERT INTO t VALUES {ROWS}, (9, 1.5)", "DROP USER IF EXISTS ada", "CREATE USER ada PASSWORD 'l0velace'"
    )
    run(both, "GRANT SELECT, INSERT, UPDATE, DELETE ON t TO ada", "ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    run(both, f"CREATE POLICY p ON t USING ({condition})")
    both[0].execute("SET ROLE ada")

    def outcome(db, statement):
        try:
            return db.execute(statement).statusmessage
        except psycopg.errors.InsufficientPrivilege:
            return "refused"

    with cluster.connect(user="ada", password="l0velace") as ada:
        for number in ("1.5", "1.50", "0.5"):
            for statement in (
                f"INSERT INTO t VALUES (20, {number})",
                f"UPDATE t SET x = {number} WHERE id = 1",
                f"MERGE INTO t USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT VALUES (21, {number})",
                "UPDATE t SET id = 22 WHERE id = 20",
            ):
                assert outcome(ada, statement) == outcome(both[0], statement)
        assert_same((both[0], ada))
    both[0].execute("RESET ROLE")
    assert_same(both)


def test_a_computed_column_with_few_places_keeps_them_too(both):
    run(both, "CREATE TABLE u AS SELECT sum(x::numeric(12, 2)) AS x FROM t", "UPDATE u SET x = 100000000000000000")
    expected, got = (db.execute("SELECT x / 3 FROM u").fetchall() for db in both)
    assert got == expected


@pytest.mark.parametrize("format", ["csv", "parquet"])
def test_a_computed_column_loads_back_with_its_places(both, format):
    run(both, "CREATE TABLE u AS SELECT sum(x::numeric(12, 2)) AS x FROM t", "INSERT INTO u VALUES (5), (1.5)")
    with both[1].cursor().copy(f"COPY u TO STDOUT (FORMAT {format})") as copy:
        exported = b"".join(copy)
    both[1].execute("TRUNCATE u")
    with both[1].cursor().copy(f"COPY u FROM STDIN (FORMAT {format})") as copy:
        copy.write(exported)
    expected, got = (db.execute("SELECT x::text FROM u ORDER BY u.x").fetchall() for db in both)
    assert got == expected


def test_places_pass_through_a_lateral_subquery_with_a_join(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE stairs (id int, x numeric); INSERT INTO stairs VALUES (1, 1), (2, 2.50)")
        pairs = "SELECT a.id, b.x FROM stairs a LEFT JOIN stairs b ON b.id = a.id + 1"
        first = f"SELECT x FROM ({pairs}) p WHERE p.id >= s.id ORDER BY p.id LIMIT 1"
        found = db.execute(f"SELECT f.x::text FROM stairs s, LATERAL ({first}) f ORDER BY s.id")
        assert found.fetchall() == [("2.50",), (None,)]
