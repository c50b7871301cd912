"""PostgreSQL's privileges give what they name, and no more."""

import psycopg
import pytest

from tests.support.sessions import answer, sqlstate

WRITES = {
    "INSERT": ["INSERT INTO s.t VALUES (2)", "INSERT INTO s.t SELECT max(a) FROM s.t"],
    "UPDATE": ["UPDATE s.t SET a = a + 1"],
    "DELETE": ["DELETE FROM s.t WHERE a = 1", "DELETE FROM s.t"],
    "TRUNCATE": ["TRUNCATE s.t"],
    "MERGE": ["MERGE INTO s.t USING (SELECT 1 AS b) u ON a = b WHEN MATCHED THEN DELETE"],
    "OPTIMIZE": ["OPTIMIZE s.t"],
}


@pytest.fixture
def ada(cluster):
    cluster.sql("DROP SCHEMA IF EXISTS s CASCADE; DROP USER IF EXISTS ada; DROP ROLE IF EXISTS bob")
    cluster.sql("CREATE SCHEMA s; CREATE TABLE s.t AS FROM range(3) r(a); CREATE ROLE bob")
    cluster.sql("CREATE USER ada PASSWORD 'l0velace'")
    with cluster.connect(user="ada", password="l0velace") as db:
        yield db


def succeeds(db, statement):
    try:
        return bool(db.execute(statement))
    except psycopg.errors.InsufficientPrivilege:
        return False


def allowed(db):
    outcomes = {name: {succeeds(db, each) for each in statements} for name, statements in WRITES.items()}
    assert all(len(outcome) == 1 for outcome in outcomes.values())
    return {name for name, outcome in outcomes.items() if True in outcome}


@pytest.mark.parametrize("action", ["INSERT", "UPDATE", "DELETE", "TRUNCATE"])
def test_an_action_allows_only_itself(cluster, ada, action):
    cluster.sql(f"GRANT {action} ON s.t TO ada")
    assert sqlstate(ada, "FROM s.t") == "42501"
    cluster.sql("GRANT SELECT ON s.t TO ada")
    assert allowed(ada) == {action}
    asked = f"SELECT has_table_privilege('s.t', '{action}'), has_table_privilege('s.t', 'INSERT')"
    assert answer(ada, asked) == [(True, action == "INSERT")]
    assert {row[-1] for row in answer(ada, "FROM sys.grants") if "s.t" in row} == {"read", action.lower()}
    cluster.sql("CREATE OR REPLACE TABLE s.t AS FROM range(3) r(a)")
    assert allowed(ada) == {action}
    cluster.sql(f"REVOKE {action} ON s.t FROM ada")
    assert allowed(ada) == set()
    assert succeeds(ada, "FROM s.t")


def test_revoking_an_action_leaves_the_others(cluster, ada):
    cluster.sql("GRANT WRITE ON s.t TO ada; REVOKE TRUNCATE ON s.t FROM ada")
    assert allowed(ada) == {"INSERT", "UPDATE", "DELETE", "MERGE"}
    ada.execute("BEGIN; INSERT INTO s.t VALUES (7)")
    cluster.sql("REVOKE INSERT ON s.t FROM ada")
    assert sqlstate(ada, "COMMIT") == "42501"
    cluster.sql("REVOKE ALL ON s.t FROM ada; GRANT READ ON s.t TO ada")
    assert allowed(ada) == set()


def test_an_action_opens_no_dropped_column(cluster, ada):
    cluster.sql("ALTER TABLE s.t ADD secret INT DEFAULT 7; GRANT INSERT ON s.t TO ada")
    [(version,)] = cluster.sql("SHOW varve.version")
    cluster.sql("ALTER TABLE s.t DROP secret")
    for grantee in "PUBLIC", "ada":
        cluster.sql(f"GRANT SELECT ON s.t TO {grantee}")
        assert answer(ada, f"FROM s.t AT (VERSION => {version}) WHERE a = 0") == [(0,)]


def test_usage_opens_no_table_and_all_tables_no_later_one(cluster, ada):
    cluster.sql("GRANT USAGE ON SCHEMA s TO ada; GRANT CONNECT, TEMPORARY ON DATABASE varve TO ada")
    assert sqlstate(ada, "FROM s.t") == "42501"
    cluster.sql("GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA s TO ada; CREATE TABLE s.later (a INT)")
    assert allowed(ada) == {"INSERT"}
    assert sqlstate(ada, "FROM s.later") == "42501"


@pytest.mark.parametrize(
    ("statement", "code"),
    [
        ("REVOKE USAGE ON SCHEMA s FROM ada", "0A000"),
        ("GRANT CREATE ON s.t TO ada", "0A000"),
        ("GRANT INSERT ON SCHEMA s TO ada", "0A000"),
        ("GRANT UPDATE (a) ON s.t TO ada", "0A000"),
        ("GRANT INSERT, SELECT (a) ON s.t TO ada", "0A000"),
        ("ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO ada", "0A000"),
        ("GRANT USAGE ON SCHEMA missing TO ada", "3F000"),
        ("GRANT USAGE ON SCHEMA s TO nobody", "42704"),
    ],
)
def test_refusals(cluster, ada, statement, code):
    with cluster.connect() as db:
        assert sqlstate(db, statement) == code


def test_a_tables_maker_finds_the_grants_to_revoke(cluster, ada):
    cluster.sql("GRANT WRITE ON SCHEMA s TO ada; GRANT SELECT ON s.t TO bob")
    ada.execute("CREATE TABLE s.own (a INT); GRANT INSERT ON s.own TO bob; GRANT SELECT ON s.own TO PUBLIC")
    listed = """SELECT grantor, grantee, table_name, privilege_type FROM information_schema.role_table_grants
                WHERE grantee NOT IN (current_role, 'varve') ORDER BY 2"""
    assert answer(ada, listed) == [("ada", "PUBLIC", "own", "SELECT"), ("ada", "bob", "own", "INSERT")]


@pytest.mark.parametrize("table", ["warehouse", "warehouse.stock", "view, schema", "schema"])
def test_a_table_may_be_named_like_a_kind_of_object(sales, table):
    first = table.split(",")[0]
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; CREATE SCHEMA IF NOT EXISTS warehouse")
    for name in table.split(","):
        sales.run(f"CREATE TABLE {name} AS FROM sales")
    sales.run(f"GRANT SELECT ON {table} TO {{0}}")
    assert sales.amounts(first) == [10, 20]
    sales.run(f"REVOKE SELECT ON {table} FROM {{0}}")
    assert sales.amounts(first) == "42501"


@pytest.mark.parametrize(
    "making",
    [
        "BEGIN; CREATE OR REPLACE TABLE sales AS FROM sales",
        "BEGIN; CREATE OR REPLACE TABLE sales AS FROM sales; REVOKE ALL ON sales FROM {0}",
        "DROP TABLE sales | BEGIN; UNDROP TABLE sales",
    ],
)
def test_a_transaction_sees_the_grants_on_its_new_table(sales, making):
    sales.run(f"""REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT (shop) ON sales TO {{0}};
        GRANT INSERT ON sales TO {{0}} | {making}""")
    query = f"""SELECT has_table_privilege(u, 'sales', 'insert'), has_table_privilege(u, 'sales', 'delete'),
        has_column_privilege(u, 'sales', 'shop', 'select'), has_column_privilege(u, 'sales', 'amount', 'select'),
        (SELECT count(*) FROM information_schema.table_privileges WHERE grantee = u),
        (SELECT array_agg(g::text ORDER BY g::text) FROM sys.grants g WHERE user_name = u AND scope !~ 'dropped')
        FROM (SELECT '{sales.name}' AS u)"""
    staged = sales.admin.execute(query).fetchall()
    sales.run("COMMIT")
    assert staged == sales.admin.execute(query).fetchall()
