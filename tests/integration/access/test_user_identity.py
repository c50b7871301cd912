"""A user is known by ID and dates from her creation, and only an administrator gives the right to log in."""

import psycopg
import pytest

from tests.integration.access.bound_sessions import PROTECT, outcome
from tests.support.sessions import answer

CLUSTER_OPTIONS = {"workers": 1}


def logs_in(sales, user):
    try:
        sales.connect(user).close()
    except psycopg.OperationalError:
        return False
    assert outcome(sales.admin, f"SELECT rolcanlogin FROM pg_roles WHERE rolname = '{user}'") == [True]
    return True


def test_a_password_gives_no_right_to_log_in(sales):
    role = f"{sales.name}_r"
    for statement, may in [
        (f"CREATE ROLE {role} PASSWORD 'p'", False),
        (f"ALTER ROLE {role} PASSWORD 'p'", False),
        (f"ALTER ROLE {role} LOGIN", True),
        (f"DROP ROLE {role}; CREATE ROLE {role} LOGIN PASSWORD 'p'", True),
        (f"DROP ROLE {role}; CREATE USER {role} NOLOGIN PASSWORD 'p'", False),
    ]:
        sales.run(statement)
        assert logs_in(sales, role) == may, statement


def test_a_user_cannot_undo_her_nologin(sales):
    sales.run("ALTER USER {0} NOLOGIN")
    sales.ann.execute(f"ALTER USER {sales.name} PASSWORD 'p'")
    assert outcome(sales.ann, f"ALTER USER {sales.name} LOGIN") == "42501"
    assert not logs_in(sales, sales.name)
    sales.run("ALTER USER {0} LOGIN")
    assert logs_in(sales, sales.name)


def test_a_grant_to_everyone_counts_from_a_users_creation(sales):
    sales.run("CREATE ROLE {0}_r; GRANT {0}_r TO PUBLIC; GRANT READ ON access TO {0}_r; GRANT READ ON sales TO PUBLIC")
    past = sales.past()
    sales.run("ALTER TABLE sales DROP amount, DROP origin; DROP TABLE access | CREATE USER {0}_new PASSWORD 'p'")
    with sales.connect(f"{sales.name}_new") as new:
        assert answer(new, f"FROM {past} ORDER BY 1") == [(1,), (2,)]
        assert outcome(new, f"FROM {past.replace('sales', 'access')}") == "42501"
    sales.run("DROP ROLE {0}_r; REVOKE ALL ON sales FROM PUBLIC")


def test_a_namesakes_commits_are_not_her_own(sales):
    sales.run(f"{PROTECT}; GRANT ADMIN ON sales TO {{0}}")
    sales.ann.execute("DELETE FROM sales WHERE shop = 2")
    sales.run("DROP USER {0}; CREATE USER {0} PASSWORD 'p'; GRANT WRITE ON sales, access TO {0}")
    with sales.connect(sales.name) as new:
        new.execute("INSERT INTO sales VALUES (1, 0, 0)")
        assert outcome(new, f"SELECT operation FROM sys.history WHERE table_name = '{sales.schema}.sales'") == [
            "INSERT"
        ]


def test_a_revocation_takes_nothing_below_its_level(sales):
    held = f"SELECT level FROM sys.grants WHERE user_name = '{sales.name}' AND scope = 'table' ORDER BY 1"
    sales.run("GRANT READ, INSERT, DELETE ON sales TO {0} | REVOKE ADMIN ON sales FROM {0}")
    assert outcome(sales.admin, held) == ["delete", "insert", "read"]
    sales.run("GRANT ADMIN ON sales TO {0} | REVOKE ADMIN, DELETE ON sales FROM {0}")
    assert outcome(sales.admin, held) == ["insert", "read", "truncate", "update"]


@pytest.mark.parametrize(
    "first", ["CREATE OR REPLACE TABLE sales AS FROM sales", "DROP TABLE sales | UNDROP TABLE sales"]
)
def test_a_grant_on_a_new_table_does_not_pass_to_a_namesake(sales, first):
    sales.run(f"GRANT ADMIN ON sales TO {{0}} | {first}; DROP USER {{0}}; CREATE USER {{0}} PASSWORD 'p'")
    with sales.connect(sales.name) as sales.ann:
        assert sales.amounts() == "42501"
