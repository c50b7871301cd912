"""A view means what it meant when it was made: its stars, its columns and its tables' schemas."""

import itertools

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer, commit, rows, sqlstate, version

CLUSTER_OPTIONS = {"retention": "1s", "gc_interval": "200ms"}
numbers = itertools.count()


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        schema = f"s{next(numbers)}"
        db.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        db.execute("CREATE TABLE orders (id INT, qty INT, note TEXT) WITH (retention = '1d')")
        db.execute("INSERT INTO orders VALUES (1, 10, 'a'), (1, 10, 'a'), (2, 5, 'b')")
        db.execute("CREATE TABLE prices AS SELECT 1 AS id, 20 AS price, 'c' AS label")
        yield db


BY_POSITION = [
    "SELECT * FROM orders JOIN prices USING (id)",
    "SELECT * FROM orders NATURAL JOIN prices",
    "SELECT DISTINCT * FROM orders",
    "FROM orders UNION ALL FROM prices",
    "FROM orders EXCEPT SELECT 1, 10, 'a'",
    "SELECT *, count(*) FROM orders GROUP BY ALL",
    "SELECT max(COLUMNS('i')) FROM orders",
    "SELECT b FROM orders AS x(a, b)",
    "SELECT #2 FROM orders",
    "SELECT price FROM orders, prices",
    "SELECT (SELECT max(price + qty) FROM orders) FROM prices",
    "WITH o AS (FROM orders) SELECT count(*) FROM (SELECT DISTINCT * FROM o)",
    "SELECT count(*) FROM (SUMMARIZE orders)",
    "SELECT DISTINCT * FROM query_table('orders')",
    "SELECT DISTINCT *, _loaded_version > 0 FROM orders",
    "SELECT *, (SELECT max(id) FROM orders) FROM orders",
    "SELECT id FROM 'orders'",
]
CHANGES = [
    "ALTER TABLE orders ADD price INT; UPDATE orders SET price = (random() * 1e9)::INT",
    "CREATE OR REPLACE TABLE orders AS SELECT random() AS price, note, qty, id FROM orders",
]


@pytest.mark.parametrize("change", CHANGES)
def test_later_columns_and_another_order_change_no_view(db, change):
    for number, query in enumerate(BY_POSITION):
        db.execute(f"CREATE VIEW v{number} AS {query}")
    before = [rows(db, f"({query})") for query in BY_POSITION]
    assert [rows(db, f"v{number}") for number in range(len(BY_POSITION))] == before
    db.execute(change)
    assert [rows(db, f"v{number}") for number in range(len(BY_POSITION))] == before


@pytest.mark.parametrize("change", CHANGES)
def test_a_whole_row_keeps_its_columns_only_in_duckdbs_dialect(db, change):
    for dialect in ("duckdb", "postgres"):
        db.execute(f"SET dialect = {dialect}")
        db.execute(f"CREATE VIEW in_{dialect} AS SELECT orders::TEXT FROM orders")
    before = rows(db, "in_duckdb")
    db.execute(change)
    assert rows(db, "in_duckdb") == before
    assert sqlstate(db, "FROM in_postgres") == "42703"


def test_a_view_of_a_view_keeps_its_columns(db):
    db.execute("CREATE VIEW inner_view AS SELECT id, qty, note FROM orders")
    db.execute("CREATE VIEW once AS SELECT DISTINCT * FROM inner_view; CREATE VIEW second AS SELECT #2 FROM inner_view")
    db.execute("CREATE VIEW loud AS SELECT upper(note) FROM inner_view")
    db.execute("CREATE OR REPLACE VIEW inner_view AS SELECT random() AS r, note, qty, id FROM orders")
    assert rows(db, "once") == [(1, 10, "a"), (2, 5, "b")]
    db.execute("CREATE OR REPLACE VIEW inner_view AS SELECT qty FROM orders")
    assert rows(db, "second") == [(5,), (10,), (10,)]
    assert sqlstate(db, "FROM once") == sqlstate(db, "FROM loud") == "42703"


def test_a_dropped_column_fails_only_the_views_that_need_it(db):
    working = [
        "SELECT note FROM orders",
        "SELECT #3 FROM orders",
        "SELECT c FROM orders AS x(a, b, c)",
        "SELECT note FROM (FROM orders)",
        "WITH o AS MATERIALIZED (FROM orders) SELECT b.note FROM o a JOIN o b USING (id)",
        "SELECT label FROM prices p WHERE EXISTS (SELECT * FROM orders o WHERE o.id = p.id)",
    ]
    failing = [
        "SELECT #2 FROM orders",
        "SELECT b FROM orders AS x(a, b)",
        "SELECT id FROM orders WHERE qty IS NULL",
        "SELECT coalesce(sum(qty * 2), 0) FROM orders",
        "WITH o AS (FROM orders) SELECT a.note FROM o a JOIN o b USING (id) WHERE b.qty > 0",
        "SELECT id FROM orders WHERE qty::TEXT LIKE '1%' AND abs(qty) > 0",
        "SELECT count(*) FROM (SELECT DISTINCT * FROM orders)",
    ]
    for number, query in enumerate(working + failing):
        db.execute(f"CREATE VIEW v{number} AS {query}")
    before = [rows(db, f"({query})") for query in working]
    db.execute("CREATE VIEW in_lambda AS SELECT list_transform([1], x -> x + qty) FROM orders")
    db.execute("ALTER TABLE orders DROP qty")
    with pytest.raises(psycopg.Error, match="qty"):
        db.execute("FROM in_lambda")
    assert [rows(db, f"v{number}") for number in range(len(working))] == before
    db.execute("CREATE TABLE notes AS FROM v0; INSERT INTO notes FROM v3; DELETE FROM notes WHERE note IN (FROM v5)")
    assert len(rows(db, "notes")) == 6
    for number in range(len(working), len(working + failing)):
        assert sqlstate(db, f"FROM v{number}") == "42703"


def test_what_a_write_reads_through_a_view_counts_for_conflicts(cluster, db):
    db.execute("CREATE VIEW ids AS SELECT id FROM orders; ALTER TABLE orders ADD more INT")
    [(schema,)] = answer(db, "SELECT current_schema()")
    next_order = f"INSERT INTO {schema}.orders (id) SELECT max(id) + 1 FROM {schema}.ids"
    db.execute(f"BEGIN; {next_order}")
    cluster.sql(next_order)
    assert sqlstate(db, "COMMIT") == "40001"


def test_a_struct_is_not_spread_in_another_order(db):
    db.execute("CREATE TABLE s AS SELECT {'a': 1, 'b': 2} AS s")
    db.execute("CREATE VIEW spread AS SELECT unnest(s) FROM s; CREATE VIEW one AS SELECT s.b FROM s AS t")
    db.execute("CREATE OR REPLACE TABLE s AS SELECT {'b': 2, 'a': 1} AS s")
    assert sqlstate(db, "FROM spread") == "42703"
    assert rows(db, "one") == [(2,)]


@pytest.mark.parametrize("spread", ["s.*", "unnest(s)"])
def test_a_field_that_query_would_spread_takes_no_column_s_place(db, spread):
    db.execute("CREATE TABLE priced AS SELECT {'a': 1} AS s, 100 AS price")
    db.execute(f"CREATE VIEW spread AS FROM query('SELECT {spread}, price FROM priced')")
    db.execute("CREATE VIEW named AS FROM query('SELECT s.a, price FROM priced')")
    db.execute("CREATE OR REPLACE TABLE priced AS SELECT {'a': 1, 'price': 7} AS s, 100 AS price")
    assert sqlstate(db, "FROM spread") in ("42000", "42703")
    assert rows(db, "named") == [(1, 100)]


@pytest.mark.parametrize("source", ["bills", "staged", "restaged"])
@pytest.mark.parametrize("fields", ["{'tax': 2, 'net': 10}", "{'net': 10, 'tax': 2, 'fee': 3}", "{'net': 10}"])
def test_other_fields_are_not_spread_through_a_view(db, source, fields):
    replace = "CREATE OR REPLACE TABLE bills AS SELECT {} AS s, 100 AS price, {} AS unread"
    db.execute(replace.format("{'first': 0}", "{'a': 1}"))
    db.execute("CREATE VIEW staged AS FROM bills; CREATE VIEW restaged AS FROM staged")
    db.execute(replace.format("{'net': 10, 'tax': 2}", "{'a': 1}"))
    db.execute(f"CREATE VIEW mart AS SELECT unnest(s), price FROM {source}")
    db.execute(replace.format("{'net': 10::BIGINT, 'tax': 2}", "{'b': 1}"))
    assert rows(db, "mart") == [(10, 2, 100)]
    db.execute(replace.format(fields, "{'a': 1}"))
    assert sqlstate(db, "SELECT tax FROM mart").startswith("42")


def test_a_table_s_star_spreads_no_struct(db):
    db.execute("CREATE TABLE nest AS SELECT {'a': 1} AS s")
    db.execute("CREATE VIEW whole AS SELECT t.* FROM nest t, (SELECT nest.* FROM nest) u")
    db.execute("CREATE VIEW fields AS SELECT s.* FROM nest")
    db.execute("CREATE OR REPLACE TABLE nest AS SELECT {'b': 2, 'a': 1} AS s")
    assert rows(db, "(SELECT s.b, s.a FROM whole)") == [(2, 1)]
    assert sqlstate(db, "FROM fields").startswith("42")


def test_each_version_that_a_view_reads_has_its_own_columns(db):
    first = version(db)
    db.execute("ALTER TABLE orders DROP note")
    both = f"FROM orders x AT (VERSION => {first}), orders y WHERE x.id = 2 AND y.id = 2"
    db.execute(f"CREATE VIEW v (a, b, c, d, e) AS {both}")
    db.execute("ALTER TABLE orders ADD more INT")
    assert rows(db, "v") == [(2, 5, "b", 2, 5)]


@pytest.mark.parametrize("kind", ["", "MATERIALIZED", "NOT MATERIALIZED"])
def test_a_with_table_is_not_read_at_a_version(db, kind):
    first = commit(db, "CREATE TABLE costs AS SELECT 1 AS n")
    db.execute("UPDATE costs SET n = 2")
    at = f"AT (VERSION => {first})"
    assert sqlstate(db, f"WITH p AS {kind} (FROM costs) FROM p {at}") == "0A000"
    assert sqlstate(db, f"WITH p AS {kind} (FROM costs) UPDATE costs SET n = p.n FROM p {at}") == "0A000"
    assert rows(db, f"(WITH p AS {kind} (FROM costs {at}) FROM p)") == [(1,)]
    db.execute(f"CREATE VIEW v AS WITH p AS {kind} (FROM costs) FROM p")
    later = commit(db, "UPDATE costs SET n = 3")
    assert rows(db, f"v AT (VERSION => {later - 1})") == [(2,)]


def test_views_that_read_each_other_are_an_error(db):
    db.execute("CREATE VIEW a AS SELECT 1 AS x; CREATE VIEW b AS SELECT x FROM a")
    db.execute("CREATE VIEW c AS SELECT x, 2 AS y FROM b; SET dialect = duckdb; DROP VIEW a; ALTER VIEW c RENAME TO a")
    assert sqlstate(db, "FROM a").startswith("42")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT max::INT FROM (SUMMARIZE sales)",
        "SELECT count(*) FROM (DESCRIBE sales)",
        "SELECT a FROM table_changes('sales', {before}, {made})",
        "SELECT a FROM query_table('sales')",
        "SELECT a FROM query('FROM sales')",
        "SELECT a FROM varve.sales",
        "SELECT (SELECT a FROM sales) FROM range(3) GROUP BY (SELECT a FROM sales)",
    ],
)
def test_a_view_reads_the_table_that_its_query_read(db, query):
    other = f"other{next(numbers)}"
    before = commit(db, f"CREATE SCHEMA {other}")
    made = commit(
        db,
        f"""CREATE TABLE sales WITH (retention = '1d') AS SELECT 1 AS a;
            CREATE TABLE {other}.sales WITH (retention = '1d') AS SELECT 2 AS a, 3 AS b""",
    )
    db.execute(f"CREATE VIEW {other}.v AS {query.format(before=before, made=made)}")
    db.execute(f"SET search_path = {other}")
    assert rows(db, "v") == [(1,)]


def test_the_definition_is_shown_with_its_schemas(db):
    [(schema,)] = answer(db, "SELECT current_schema()")
    db.execute("CREATE VIEW v AS  SELECT 'é' AS e, id FROM orders JOIN prices USING (id)")
    shown = f"SELECT 'é' AS e, id FROM {schema}.orders JOIN {schema}.prices USING (id)"
    assert answer(db, "SELECT pg_get_viewdef('v'::regclass)") == [(shown,)]
    assert ("v",) in answer(db, "SHOW TABLES")


@pytest.mark.parametrize(
    "change",
    [
        "CREATE OR REPLACE VIEW v AS SELECT 0",
        "DROP VIEW v",
        "ALTER VIEW v RENAME TO w",
        "ALTER TABLE orders SET (retention = '1d'); DROP VIEW v",
        "DROP VIEW v; ALTER TABLE orders SET (retention = '1d')",
        "ALTER TABLE orders SET (retention = '1d'); ALTER TABLE orders RENAME TO sold; COMMIT; DROP VIEW v",
        "ALTER TABLE orders SET (retention = '1d'); DROP TABLE orders; COMMIT; DROP VIEW v",
        "ALTER TABLE orders SET (retention = '1d'); ALTER VIEW under RENAME TO w; COMMIT; "
        "CREATE VIEW under AS SELECT 1 AS qty; ALTER VIEW v RENAME TO x",
    ],
)
def test_a_view_keeps_its_past_as_long_as_its_tables_do(db, change):
    if "retention" in change:
        db.execute("ALTER TABLE orders SET (retention = '1s')")
    then = commit(db, "CREATE VIEW under AS FROM orders; CREATE VIEW v AS SELECT sum(qty) FROM under")
    db.execute("SET dialect = duckdb")  # This one drops what a view reads.
    db.execute(f"{change}; DROP VIEW under")
    outlive_the_default_retention(db, then)
    assert rows(db, f"v AT (VERSION => {then})") == [(25,)]


@pytest.mark.parametrize("change", ["ALTER TABLE orders RENAME TO sold", "DROP TABLE orders"])
def test_a_view_keeps_its_past_as_long_as_the_table_that_had_the_name_at_its_version(db, change):
    before = commit(db, change) - 1
    then = commit(db, f"CREATE VIEW v AS SELECT sum(qty) FROM orders AT (VERSION => {before})")
    db.execute("DROP VIEW v")
    outlive_the_default_retention(db, then)
    assert rows(db, f"v AT (VERSION => {then})") == [(25,)]


def outlive_the_default_retention(db, then):
    db.execute("DELETE FROM prices")

    def default_has_passed():
        try:
            rows(db, f"prices AT (VERSION => {then})")
        except psycopg.Error as error:
            return error.sqlstate == "72000"

    wait_until(default_has_passed, "the default retention to pass")
