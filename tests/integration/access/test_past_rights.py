"""Who may read the past of tables that were replaced, restored, moved or dropped."""

import pytest

from tests.integration.access.test_users import DENIED, Shop
from tests.support.sessions import answer, commit, rows, sqlstate

CLUSTER_OPTIONS = {"coordinators": 2, "workers": 1}


@pytest.fixture
def shop(cluster):
    shop = Shop(cluster)
    shop.past = f"t AT (VERSION => {shop.loaded})"
    with shop.admin, shop.user:
        yield shop


@pytest.fixture
def owner(shop):
    """Another user's connection. The name is that of shop's user and _owner."""
    name = f"{shop.name}_owner"
    shop.admin.execute(f"CREATE USER {name} PASSWORD 'p'")
    with shop.cluster.connect(user=name, password="p", options=f"-c search_path={shop.schema}") as db:
        yield db


def grants(shop):
    return rows(shop.admin, f"(SELECT scope, object_name, level FROM sys.grants WHERE user_name = '{shop.name}')")


def test_a_restored_clone_shows_no_dropped_column(shop):
    shop.admin.execute("CREATE TABLE people AS SELECT 1 AS id, 'hush' AS ssn, 'north' AS region")
    shop.admin.execute("ALTER TABLE people DROP ssn")
    shop.grant("READ ON people")
    empty = commit(shop.user, "CREATE TEMP TABLE mine (a INT, b TEXT, c TEXT)")
    cloned = commit(shop.user, "CREATE OR REPLACE TABLE pg_temp.mine CLONE people")
    restored = commit(shop.user, f"RESTORE TABLE mine TO VERSION {empty}")
    assert rows(shop.user, f"table_changes('mine', {cloned}, {restored})") == [(None, None, None, "delete", restored)]


@pytest.mark.parametrize("what", ["READ ON t", "READ ON SCHEMA {}", "SELECT (id, region) ON t"])
def test_columns_that_a_restore_took_away_stay_closed(shop, what):
    good = commit(shop.admin, "CREATE OR REPLACE TABLE t AS SELECT 1 AS id, 'north' AS region")
    bad = commit(shop.admin, "CREATE OR REPLACE TABLE t AS SELECT 2 AS id, 'hush' AS ssn")
    restored = commit(shop.admin, f"RESTORE TABLE t TO VERSION {good}")
    shop.grant(what.format(shop.schema))
    changes = f"(SELECT id, region FROM table_changes('t', {bad}, {restored}))"
    assert rows(shop.user, changes) == [(1, "north"), (2, None)]
    assert rows(shop.user, f"t AT (VERSION => {bad})") == [(2,)]
    shop.admin.execute("CREATE OR REPLACE TABLE t AS FROM t")
    assert sqlstate(shop.user, f"SELECT ssn FROM t AT (VERSION => {bad})") in (DENIED, "42703")


def test_a_grant_on_a_column_does_not_pass_to_another_with_its_id(shop):
    bad = commit(shop.admin, "CREATE OR REPLACE TABLE t AS SELECT 'hush' AS ssn")
    shop.admin.execute(f"RESTORE TABLE t TO VERSION {shop.loaded}")
    shop.grant("SELECT (x) ON t")
    shop.admin.execute(f"RESTORE TABLE t TO VERSION {bad}")
    assert sqlstate(shop.user, "FROM t") == DENIED


@pytest.mark.parametrize(
    "statement",
    ["GRANT SELECT (y) ON t TO {}", "COMMENT ON COLUMN t.y IS 'why'", "ALTER TABLE t SET (cluster_by = 'y')"],
)
def test_what_names_a_column_conflicts_with_a_restore(shop, statement):
    shop.admin.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS y")
    shop.admin.execute("BEGIN; " + statement.format(shop.name))
    shop.cluster.sql(f"RESTORE TABLE {shop.schema}.t TO VERSION {shop.loaded}")
    assert sqlstate(shop.admin, "COMMIT") == "40001"


@pytest.mark.parametrize(
    "change",
    [
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS x; ALTER TABLE t RENAME TO u",
        "DROP TABLE t|UNDROP TABLE t; ALTER TABLE t RENAME TO u",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS x|CREATE OR REPLACE TABLE t CLONE t|ALTER TABLE t RENAME TO u",
    ],
)
def test_a_tables_administrator_reads_and_closes_the_past_of_those_before_it(shop, owner, change):
    shop.grant("READ ON t")
    for transaction in change.split("|"):
        shop.admin.execute(transaction)
    shop.admin.execute(f"GRANT ADMIN ON u TO {shop.name}_owner")
    assert rows(shop.user, shop.past) == rows(owner, shop.past) == [(1,)]
    owner.execute(f"REVOKE ALL ON u FROM {shop.name}; GRANT READ ON u TO {shop.name}")
    assert sqlstate(shop.user, f"FROM {shop.past}") == DENIED
    owner.execute(f"CREATE TEMP TABLE own (n INT); CREATE OR REPLACE TABLE pg_temp.own CLONE {shop.past}")


def test_grants_on_a_dropped_table_are_listed_and_can_be_revoked(shop):
    shop.grant("READ ON t")
    shop.admin.execute("DROP TABLE t")
    assert grants(shop) == [("dropped table", f"{shop.schema}.t", "read")]
    assert rows(shop.user, shop.past) == [(1,)]
    shop.revoke("ALL ON t")
    assert (grants(shop), sqlstate(shop.user, f"FROM {shop.past}")) == ([], DENIED)
    shop.admin.execute("UNDROP TABLE t")
    assert sqlstate(shop.user, "FROM t") == DENIED


@pytest.mark.parametrize(
    ("what", "change"),
    [("SELECT (x)", "CREATE OR REPLACE TABLE t (x INT)"), ("READ", "DROP TABLE t; CREATE TABLE t (x INT)")],
)
def test_a_grant_that_has_ended_opens_no_past(shop, what, change):
    shop.grant(f"{what} ON t")
    shop.admin.execute(change)
    assert sqlstate(shop.user, f"FROM {shop.past}") == DENIED
    shop.grant(f"{what} ON t")
    assert sqlstate(shop.user, f"FROM {shop.past}") == DENIED


def test_what_was_dropped_before_a_schemas_grant_is_in_no_list(shop):
    made = commit(shop.admin, "CREATE VIEW v AS SELECT 'hush' AS word")
    shop.admin.execute("DROP VIEW v; DROP TABLE t")
    shop.grant(f"READ ON SCHEMA {shop.schema}")
    assert sqlstate(shop.user, f"FROM v AT (VERSION => {made})") == DENIED
    assert answer(shop.user, "SELECT table_name FROM sys.history") == [(shop.schema,)]


def test_a_replaced_past_moves_with_its_table(shop):
    shop.grant(f"READ ON SCHEMA {shop.schema}")
    shop.admin.execute("CREATE OR REPLACE TABLE t AS SELECT 2 AS x")
    assert rows(shop.user, shop.past) == [(1,)]
    shop.admin.execute(f"CREATE SCHEMA {shop.name}; ALTER TABLE t SET SCHEMA {shop.name}")
    assert sqlstate(shop.user, f"FROM {shop.past}") == DENIED


@pytest.mark.parametrize(("both", "seen"), [(True, (1, 7)), (False, (1,))])
def test_a_move_keeps_open_the_columns_that_a_granted_schema_held(shop, both, seen):
    shop.admin.execute(f"CREATE SCHEMA {shop.name}")
    shop.grant(f"READ ON SCHEMA {shop.name}" + both * f", {shop.schema}")
    full = commit(shop.admin, "ALTER TABLE t ADD w INT DEFAULT 7")
    shop.admin.execute("ALTER TABLE t DROP w")
    shop.admin.execute(f"ALTER TABLE t SET SCHEMA {shop.name}")
    assert rows(shop.user, f"t AT (VERSION => {full})") == [seen]


def test_only_its_administrator_revokes_on_a_dropped_table(shop, owner):
    shop.grant("ADMIN ON t")
    shop.admin.execute(f"DROP TABLE t; GRANT WRITE ON SCHEMA {shop.schema} TO {shop.name}_owner")
    owner.execute("CREATE TABLE t (other TEXT)")
    owner.execute(f"REVOKE ALL ON t FROM {shop.name}; ALTER TABLE t RENAME TO mine")
    shop.admin.execute("UNDROP TABLE t")
    assert rows(shop.user, "t") == [(1,)]


def test_a_tables_administrator_undrops_it(shop):
    shop.grant("ADMIN ON t")
    shop.user.execute("DROP TABLE t")
    shop.user.execute("UNDROP TABLE t")
    assert rows(shop.user, "t") == [(1,)]


def test_a_role_counts_from_the_oldest_way_to_it(shop):
    inner, outer = f"{shop.name}_inner", f"{shop.name}_outer"
    shop.admin.execute(
        f"CREATE ROLE {inner}; CREATE ROLE {outer}; GRANT READ ON t TO {inner}; GRANT {inner} TO {outer}"
    )
    shop.grant(outer)
    full = commit(shop.admin, "ALTER TABLE t ADD w INT DEFAULT 7")
    shop.admin.execute("ALTER TABLE t DROP w")
    shop.grant(inner)
    assert rows(shop.user, f"t AT (VERSION => {full})") == [(1, 7)]


@pytest.mark.parametrize("first", ["FROM t", "INSERT INTO t SELECT 2"])
@pytest.mark.parametrize(
    ("give", "take"),
    [
        ("GRANT WRITE ON t TO {0}", "REVOKE ALL ON t FROM {0}"),
        ("GRANT WRITE ON t TO {0}", "CREATE OR REPLACE TABLE t (x INT); REVOKE ALL ON t FROM {0}"),
        ("GRANT WRITE ON SCHEMA {1} TO {0}", "REVOKE READ ON SCHEMA {1} FROM {0}"),
        ("ALTER USER {0} ADMIN", "ALTER USER {0} NOADMIN"),
    ],
)
def test_a_revocation_reaches_an_open_transaction(shop, first, give, take):
    shop.admin.execute(give.format(shop.name, shop.schema))
    shop.user.execute(f"BEGIN; {first}")
    assert answer(shop.user, "SELECT min(x) FROM t") == [(1,)]
    shop.admin.execute(take.format(shop.name, shop.schema))
    try:
        assert sqlstate(shop.user, "SELECT min(x) FROM t") == DENIED
    finally:
        shop.user.rollback()


@pytest.mark.parametrize(
    "take",
    [
        "REVOKE {0}_role FROM {0}",
        "REVOKE SELECT ON t FROM {0}_role",
        "REVOKE SELECT ON t FROM {0}_role; GRANT SELECT (y) ON t TO {0}_role",
    ],
)
def test_a_revocation_closes_a_rebuilt_tables_past_in_an_open_transaction(shop, take):
    """Her grant on the dropped table stays, and counts only while she may read today's."""
    shop.grant("SELECT ON t")
    shop.admin.execute(f"""CREATE ROLE {shop.name}_role; GRANT {shop.name}_role TO {shop.name};
        ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT x, 2 AS y FROM old; DROP TABLE old;
        GRANT SELECT ON t TO {shop.name}_role""")
    shop.user.execute("BEGIN; FROM t")
    assert rows(shop.user, shop.past) == [(1,)]
    shop.admin.execute(take.format(shop.name))
    try:
        assert sqlstate(shop.user, f"FROM {shop.past}") == DENIED
    finally:
        shop.user.rollback()


def test_an_open_transaction_reads_a_rebuilt_tables_past_during_the_next_rebuild(shop):
    shop.grant("SELECT ON t")
    steps = [
        "CREATE TABLE new AS FROM t",
        f"ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t; GRANT SELECT ON t TO {shop.name}",
        "DROP TABLE old",
    ]
    versions = [commit(shop.admin, step) for step in steps * 2]
    past = f"t AT (VERSION => {versions[2]})"
    shop.user.execute("BEGIN; FROM t")
    for step in steps:
        shop.admin.execute(step)
        assert rows(shop.user, past) == rows(shop.user, "t") == [(1,)]


@pytest.mark.parametrize("change", ["CREATE OR REPLACE TABLE t (y INT)", "DROP TABLE t; CREATE TABLE t (y INT)"])
def test_an_open_transaction_reads_on_without_a_revocation(shop, change):
    shop.grant("READ ON t")
    shop.user.execute("BEGIN; FROM t")
    shop.admin.execute(change)
    assert rows(shop.user, "t") == [(1,)]


def test_catalogs_tell_of_column_grants_and_keep_closed_schemas_comments(shop):
    shop.admin.execute(f"ALTER TABLE t ADD y INT; COMMENT ON SCHEMA {shop.schema} IS 'hush'")
    shop.grant("SELECT (x) ON t")
    asked = "has_column_privilege({0}'t', 'x', 'SELECT'), has_column_privilege({0}'t', 2, 'SELECT'), "
    asked += "has_column_privilege({0}'t', 'x', 'UPDATE'), has_any_column_privilege({0}'t', 'SELECT')"
    assert answer(shop.user, "SELECT " + asked.format("")) == [(True, False, False, True)]
    assert answer(shop.admin, "SELECT " + asked.format(f"'{shop.name}', ")) == [(True, False, False, True)]
    assert answer(shop.user, "SELECT description FROM pg_description") == []
    shop.grant(f"READ ON SCHEMA {shop.schema}")
    assert answer(shop.user, "SELECT description FROM pg_description") == [("hush",)]
