"""A GRANT that PostgreSQL accepts gives no more here, and a REVOKE takes no less, unless it is refused."""

import itertools
import re
from pathlib import Path

import psycopg
import pytest

from tests.support.sessions import answer, sqlstate

UPGRADING = Path(__file__).parents[3] / "docs/upgrading.md"
USERS = "CREATE USER ada PASSWORD 'p'; CREATE ROLE team; CREATE ROLE bob; GRANT team TO ada"
TABLES = """CREATE SCHEMA s; CREATE TABLE s.t (region text, a int); INSERT INTO s.t VALUES ('north', 1), ('south', 2);
    CREATE TABLE s.bound (region text, a int); INSERT INTO s.bound VALUES ('north', 1), ('south', 2);
    ALTER TABLE s.bound ENABLE ROW LEVEL SECURITY; CREATE POLICY north ON s.bound USING (region = 'north');
    GRANT USAGE ON SCHEMA s TO ada"""
# An attempt counts if it succeeds, and a query only if it gives a row.
ATTEMPTS = [
    "SELECT a FROM s.t",
    "SELECT region FROM s.t",
    "SELECT a FROM s.bound WHERE region = 'north'",
    "SELECT a FROM s.bound WHERE a = 2",
    "INSERT INTO s.t VALUES ('west', 3)",
    "INSERT INTO s.bound VALUES ('south', 3)",
    "UPDATE s.t SET a = 0",
    "DELETE FROM s.t",
    "MERGE INTO s.t USING (SELECT 1 AS b) u ON a = b WHEN MATCHED THEN DELETE",
    "TRUNCATE s.t",
    "ALTER TABLE s.t ADD c int",
    "ALTER TABLE s.t RENAME TO u",
    "ALTER TABLE s.bound DISABLE ROW LEVEL SECURITY",
    "DROP POLICY north ON s.bound",
    "CREATE INDEX by_a ON s.t (a)",
    "COMMENT ON TABLE s.t IS 'mine'",
    "DROP TABLE s.t",
    "GRANT SELECT ON s.t TO bob; SELECT 1 WHERE has_table_privilege('bob', 's.t', 'SELECT')",
    "CREATE TABLE s.own (a int)",
    "CREATE VIEW s.shown AS SELECT 1 AS a",
    "DROP SCHEMA s CASCADE",
    "CREATE SCHEMA own",
    "CREATE ROLE eve",
]
PRIVILEGES = [
    *("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER", "MAINTAIN", "ALL", "ALL PRIVILEGES"),
    *("USAGE", "CREATE", "USAGE, CREATE", "CONNECT", "TEMP", "SELECT (a)", "ALL (a)", "UPDATE (a)", "INSERT, DELETE"),
]
OBJECTS = ["s.t, s.bound", "ALL TABLES IN SCHEMA s", "SCHEMA s", "DATABASE {database}"]


class System:
    def __init__(self, admin, connect_as_ada, database):
        self.admin, self.database = admin, database
        admin.execute(USERS)
        self.ada = connect_as_ada()

    def accepts(self, script):
        try:
            return bool(self.admin.execute(script.format(database=self.database)))
        except psycopg.Error:
            return False

    def reset(self):
        self.admin.execute(
            f"DROP SCHEMA IF EXISTS s CASCADE; REVOKE CREATE ON DATABASE {self.database} FROM ada, team, PUBLIC"
        )
        self.admin.execute(TABLES)

    def succeeds(self, attempt):
        self.ada.execute("BEGIN")
        try:
            for statement in attempt.split("; "):
                result = self.ada.execute(statement)
            return result.description is None or bool(result.fetchall())
        except (psycopg.errors.InsufficientPrivilege, psycopg.errors.UndefinedColumn):
            return False
        finally:
            self.ada.execute("ROLLBACK")

    def allowed(self):
        return {attempt for attempt in ATTEMPTS if self.succeeds(attempt)}


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with cluster.connect() as admin, psycopg.connect(postgres_dsn, autocommit=True) as owner:
        varve = System(admin, lambda: cluster.connect(user="ada", password="p"), "varve")
        postgres = System(owner, lambda: psycopg.connect(postgres_dsn, user="ada", autocommit=True), "postgres")
        with varve.ada, postgres.ada:
            yield varve, postgres


@pytest.fixture
def varve(both):
    both[0].reset()
    return both[0]


def compare(both, setup, statement):
    """Gives whether both systems have accepted the statement."""
    for system in both:
        system.reset()
        assert not setup or system.accepts(setup)
    if not all(system.accepts(statement) for system in both):
        return False
    varve, postgres = both
    assert varve.allowed() <= postgres.allowed(), statement
    return True


@pytest.mark.parametrize("setup", ["", "GRANT SELECT ON s.t, s.bound TO ada"])
def test_no_grant_gives_more(both, setup):
    statements = [f"GRANT {what} ON {where} TO ada" for what, where in itertools.product(PRIVILEGES, OBJECTS)]
    assert sum(compare(both, setup, statement) for statement in statements) == 28


@pytest.mark.parametrize(
    ("holder", "loser"), [("ada", "ada"), ("team", "ada"), ("PUBLIC", "ada"), ("team", "team"), ("ada", "PUBLIC")]
)
def test_no_revocation_takes_less(both, holder, loser):
    setup = f"""REVOKE ALL ON SCHEMA s FROM ada; GRANT ALL ON SCHEMA s TO {loser};
        GRANT ALL ON ALL TABLES IN SCHEMA s TO {holder}; GRANT CREATE ON DATABASE {{database}} TO {holder}"""
    statements = [f"REVOKE {what} ON {where} FROM {loser}" for what, where in itertools.product(PRIVILEGES, OBJECTS)]
    assert sum(compare(both, setup, statement) for statement in statements) == (24 if holder == loser else 22)


@pytest.mark.parametrize(
    "script",
    [
        "GRANT ALL PRIVILEGES ON ALL TABLES IN SCHEMA s TO ada",
        "GRANT ALL ON SCHEMA s TO team",
        "GRANT ALL PRIVILEGES ON DATABASE {database} TO ada",
        "GRANT USAGE, CREATE ON SCHEMA s TO ada; GRANT SELECT, INSERT ON s.t TO ada",
        "GRANT ALL ON SCHEMA s TO ada; GRANT SELECT ON s.t TO ada; REVOKE CREATE ON SCHEMA s FROM ada",
        "GRANT ALL ON s.t TO ada; REVOKE DELETE, TRUNCATE ON s.t FROM ada",
        "GRANT SELECT (a) ON s.t TO ada; GRANT ALL ON s.bound TO ada; REVOKE ALL ON SCHEMA s FROM ada",
        "REVOKE ALL ON SCHEMA s FROM PUBLIC; REVOKE CREATE ON SCHEMA public FROM PUBLIC; GRANT SELECT ON s.t TO ada",
    ],
)
def test_usual_scripts_give_the_same(both, script):
    assert compare(both, "", script)
    assert both[0].allowed() == both[1].allowed()


def test_create_on_a_schema_opens_only_what_its_user_makes(varve):
    varve.admin.execute("GRANT CREATE ON SCHEMA s TO team")
    ada = varve.ada
    asked = "SELECT has_schema_privilege('ada', 's', 'CREATE'), has_table_privilege('ada', 's.t', 'SELECT')"
    assert answer(varve.admin, asked) == [(True, False)]
    assert answer(varve.admin, "SELECT scope, level FROM sys.grants WHERE object_name = 's'") == [("schema", "create")]
    ada.execute("CREATE TABLE s.own AS SELECT 1 AS a; ALTER TABLE s.own RENAME TO mine; GRANT SELECT ON s.mine TO bob")
    assert answer(ada, "SELECT a FROM s.mine") == [(1,)]
    [(before,)] = answer(varve.admin, "SHOW varve.version")
    for statement in "CREATE OR REPLACE TABLE s.t (a int)", "CREATE TABLE s.twin CLONE s.t":
        assert sqlstate(ada, statement) == "42501"
    varve.admin.execute("DROP TABLE s.t")
    assert sqlstate(ada, "UNDROP TABLE s.t") == "42501"
    ada.execute("CREATE TABLE s.t (region text, a int)")
    for statement in f"SELECT a FROM s.t AT (VERSION => {before})", f"RESTORE TABLE s.t TO VERSION {before}":
        assert sqlstate(ada, statement) == "42501"


def test_revoking_create_from_write_leaves_read(varve):
    varve.admin.execute("GRANT WRITE ON SCHEMA s TO ada; REVOKE CREATE ON SCHEMA s FROM ada")
    assert answer(varve.admin, "SELECT level FROM sys.grants WHERE object_name = 's'") == [("read",)]
    assert sqlstate(varve.ada, "CREATE TABLE s.own (a int)") == "42501"


def test_a_refused_revocation_names_the_grant_that_is_left(varve):
    varve.admin.execute("GRANT SELECT ON s.t TO team; GRANT READ ON SCHEMA s TO ada")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r'"ada" would keep table "s.t" through .* "team"'):
        varve.admin.execute("REVOKE ALL ON SCHEMA s FROM ada")
    assert answer(varve.ada, "SELECT a FROM s.bound") == [(1,)]
    varve.admin.execute("REVOKE ALL ON SCHEMA s FROM ada, team")
    assert varve.allowed() == set()


def test_revoking_a_schema_reaches_tables_that_are_new_or_dropped(varve):
    varve.admin.execute("GRANT SELECT ON s.t TO ada; DROP TABLE s.t")
    varve.admin.execute("CREATE TABLE s.new (a int); GRANT SELECT ON s.new TO ada; REVOKE ALL ON SCHEMA s FROM ada")
    varve.admin.execute("UNDROP TABLE s.t")
    assert sqlstate(varve.ada, "SELECT a FROM s.t") == sqlstate(varve.ada, "SELECT a FROM s.new") == "42501"


def test_a_schemas_maker_may_close_it_in_the_same_transaction(varve):
    varve.admin.execute("GRANT CREATE ON DATABASE varve TO ada")
    varve.ada.execute("CREATE SCHEMA hers; CREATE TABLE hers.t (a int); REVOKE ALL ON SCHEMA hers FROM PUBLIC")
    varve.ada.execute("DROP SCHEMA hers CASCADE")


def test_a_revocation_on_a_table_tells_of_a_grant_on_its_schema(cluster, varve):
    notices = []
    with cluster.connect() as admin:
        admin.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        admin.execute("GRANT READ ON SCHEMA s TO ada; REVOKE INSERT ON s.t FROM ada")
        assert notices == []
        admin.execute("REVOKE SELECT ON s.t FROM ada")
    assert notices == ['"ada" still has that through a grant on schema "s"; revoke that too']


def test_the_upgrade_lists_the_grants_to_look_at(varve):
    varve.admin.execute("GRANT ADMIN ON s.t TO bob; GRANT SELECT ON s.bound TO ada; GRANT READ ON SCHEMA s TO team")
    query = re.search(r"Check the stored grants.*?```sql\n(.*?)```", UPGRADING.read_text(), re.DOTALL)[1]
    listed = [row for row in answer(varve.admin, query) if row[1] != "dropped table"]
    assert listed == [("bob", "table", "s.t", "admin"), ("ada", "table", "s.bound", "read")]
