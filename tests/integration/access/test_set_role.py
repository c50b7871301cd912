"""SET ROLE gives a session the rights of one of its user's roles, and never more than the user has."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, outcome
from tests.support.sessions import answer

CLUSTER_OPTIONS = {"workers": 1}


@pytest.fixture
def role(sales):
    """Ann is a member. It may read `sales` and make tables, but not read `access`."""
    name = f"role_of_{sales.name}"
    sales.run(f"""CREATE ROLE {name}; GRANT {name} TO {{0}}; GRANT SELECT, INSERT ON sales TO {name};
        GRANT CREATE ON SCHEMA {sales.schema} TO {name}""")
    return name


def current_user(session):
    return outcome(session, "SELECT current_user")[0]


def test_the_role_has_only_its_own_rights(sales, role):
    names = "SELECT current_user, current_role, session_user, current_setting('role') FROM sales LIMIT 1"
    for session, login in (sales.ann, sales.name), (sales.admin, "varve"):
        assert outcome(session, "SELECT shop FROM access") == [1]
        session.execute(f"SET ROLE {role}")
        assert answer(session, names) == [(role, role, login, role)]
        assert outcome(session, "SELECT shop FROM access") == outcome(session, "CREATE ROLE eve") == "42501"
        assert outcome(session, "SELECT has_table_privilege('sales', 'DELETE')") == [False]
        session.execute("RESET ROLE")
        assert answer(session, names) == [(login, login, login, "none")]


def test_the_role_owns_what_it_makes(sales, role):
    sales.ann.execute(f"SET ROLE {role}; CREATE TABLE made (n int)")
    grants = f"SELECT user_name FROM sys.grants WHERE object_name = '{sales.schema}.made'"
    assert outcome(sales.admin, grants) == [role]
    assert (
        outcome(sales.admin, "SELECT user_name FROM sys.queries WHERE sql LIKE '%CREATE TABLE made %'")[0] == sales.name
    )


def test_other_roles_are_refused(sales, role):
    sales.run(f"CREATE ROLE other_{role}; CREATE USER boss_{role} PASSWORD 'p' ADMIN; GRANT boss_{role} TO {{0}}")
    for name in f"other_{role}", f"boss_{role}", "varve", "public":
        assert outcome(sales.ann, f"SET ROLE {name}") == "42501"
    assert outcome(sales.ann, "SET ROLE nobody") == "22023"
    sales.ann.execute(f"SET ROLE {role}")
    assert outcome(sales.ann, f"ALTER USER {role} PASSWORD 'mine'") == "42501"


@pytest.mark.parametrize(
    ("statements", "keeps_role"),
    [
        ("SET ROLE {0} | SET ROLE NONE", False),
        ("SET ROLE {0} | DISCARD ALL", False),
        ("SET ROLE {0} | SET SESSION AUTHORIZATION DEFAULT", False),
        ("SET ROLE {0} | RESET ALL", True),
        ("BEGIN | SET ROLE {0} | ROLLBACK", False),
        ("BEGIN | SET ROLE {0} | COMMIT", True),
        ("BEGIN | SET LOCAL ROLE {0} | FROM sales | COMMIT", False),
        ("BEGIN | FROM access | SET LOCAL ROLE {0}", True),
        ("BEGIN | SAVEPOINT s | SET ROLE {0} | FROM sales | ROLLBACK TO s", False),
        ("SET ROLE {0} | BEGIN | SAVEPOINT s | RESET ROLE | FROM access | ROLLBACK TO s", True),
    ],
)
def test_the_role_lasts_as_in_postgres(sales, role, statements, keeps_role):
    for statement in statements.format(role).split(" | "):
        sales.ann.execute(statement)
    assert current_user(sales.ann) == (role if keeps_role else sales.name)
    assert outcome(sales.ann, "SELECT shop FROM access") == ("42501" if keeps_role else [1])


def test_a_login_can_name_its_role(sales, role):
    with sales.cluster.connect(user=sales.name, password="p", options=f"-c role={role}") as session:
        session.execute("DISCARD ALL")
        assert current_user(session) == role


def test_a_transaction_has_one_writer(sales, role):
    sales.ann.execute(f"BEGIN; SET ROLE {role}; INSERT INTO sales VALUES (3, 30, 3); RESET ROLE; COMMIT")
    written = f"SELECT user_name FROM sys.history WHERE table_name = '{sales.schema}.sales' ORDER BY version DESC"
    assert outcome(sales.admin, written)[0] == role
    for later in "FROM access", "INSERT INTO access VALUES ('x', 1, 1)":
        sales.ann.execute(f"BEGIN; INSERT INTO sales VALUES (4, 40, 4); SET ROLE {role}")
        assert outcome(sales.ann, later) == "0A000"
        sales.ann.execute("ROLLBACK")


@pytest.mark.parametrize("loss", ["REVOKE {1} FROM {0}", "DROP ROLE {1}", "ALTER USER {1} ADMIN"])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("FROM sales", "FROM sales"),
        ("BEGIN; FROM sales", "FROM sales"),
        ("BEGIN; INSERT INTO sales FROM sales", "COMMIT"),
    ],
)
def test_each_statement_checks_the_membership(sales, role, loss, before, after):
    sales.ann.execute(f"SET ROLE {role}")
    sales.ann.execute(before)
    sales.run(loss.replace("{1}", role))
    assert outcome(sales.ann, after) == "42501"
    sales.ann.execute("ROLLBACK")
    sales.ann.execute("RESET ROLE")
    assert sales.amounts() == [10, 20]


def test_policies_go_by_the_role_and_keep_restricting_the_login(sales, role):
    sales.run(f"""{ENABLE}; CREATE POLICY by_role ON sales USING (current_user = '{role}');
        CREATE POLICY by_login ON sales AS RESTRICTIVE TO {role} USING (shop = 1 OR session_user = '{{0}}')""")
    assert sales.amounts() == []
    sales.ann.execute(f"SET ROLE {role}")
    with sales.connect() as other:
        other.execute(f"SET ROLE {role}")
        for _ in range(2):
            assert sales.amounts() == [10, 20]
            assert outcome(other, "SELECT amount FROM sales ORDER BY 1") == [10]
    sales.run("CREATE POLICY just_her ON sales AS RESTRICTIVE TO {0} USING (shop = 2)")
    assert sales.amounts() == [20]


def test_the_role_opens_no_past_from_before_the_membership(sales, role):
    sales.run(f"REVOKE {role} FROM {{0}}; REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}")
    past = sales.past()
    sales.run(f"ALTER TABLE sales DROP origin | GRANT {role} TO {{0}}")
    sales.ann.execute(f"SET ROLE {role}")
    assert sales.amounts(past) == [10, 20]
    assert outcome(sales.ann, f"SELECT origin FROM {past}") == "42703"
