"""What a policy, a grant or a signal names stays the same object."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, outcome

CLUSTER_OPTIONS = {"workers": 1}


def protect(sales, condition, before=""):
    sales.run(f"{before}{ENABLE}; CREATE POLICY own ON sales USING ({condition})")


@pytest.mark.parametrize("then", ["; ", " | "])
def test_a_readers_schema_does_not_stand_in_for_one_that_a_policy_names(sales, then):
    sales.run("GRANT CREATE ON DATABASE varve TO {0}")
    protect(sales, "shop = 1 OR has_schema_privilege('hr_{0}', 'CREATE')", before="CREATE SCHEMA hr_{0}" + then)
    assert sales.amounts() == [10]
    sales.run("DROP SCHEMA hr_{0}")
    for begin in ["BEGIN;", "ROLLBACK;"]:
        sales.ann.execute(f"{begin} CREATE SCHEMA hr_{sales.name}")
        assert sales.amounts() == "3F000"


def test_a_role_that_a_policy_names_in_another_case_is_not_dropped(sales):
    sales.run("CREATE ROLE temps_{0}; GRANT temps_{0} TO {0}")
    protect(sales, "shop = 1 OR NOT pg_has_role(lower('TEMPS_{0}'), 'member')")
    assert sales.amounts() == [10]
    assert outcome(sales.admin, f"DROP ROLE temps_{sales.name}") == "2BP01"


@pytest.mark.parametrize(
    ("dialect", "condition"),
    [
        ("postgres", "{}.sales.shop = 1"),
        ("postgres", "(SELECT shop FROM access) = ANY (ARRAY[shop, amount])"),
        ("postgres", "(SELECT asked_for FROM access) <> ALL (ARRAY[shop, amount])"),
        ("duckdb", "#2 = 10"),
        ("duckdb", "#2 < 15 AND origin > 0"),
    ],
)
def test_a_condition_finds_its_columns_however_it_names_them(sales, dialect, condition):
    protect(sales, condition.format(sales.schema), before=f"SET dialect = '{dialect}' | ")
    assert sales.amounts() == [10]


def test_restrict_keeps_a_column_that_a_policys_subquery_needs(sales):
    sales.run(PROTECT)
    assert outcome(sales.admin, "ALTER TABLE access DROP shop RESTRICT") == "2BP01"
    sales.run("ALTER TABLE access DROP asked_for RESTRICT")
    assert sales.amounts() == [10]


@pytest.mark.parametrize("change", ["DROP amount", "DROP amount, ADD amount INT"])
def test_a_revocation_reaches_a_dropped_column(sales, change):
    sales.run(f"REVOKE ALL ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT (shop, amount) ON sales TO {{0}}")
    version = sales.admin.info.parameter_status("varve.version")
    sales.run(f"ALTER TABLE sales {change} | REVOKE SELECT (amount) ON sales FROM {{0}}")
    sales.run(f"RESTORE TABLE sales TO VERSION {version}")
    assert sales.ann.execute("FROM sales ORDER BY 1").fetchall() == [(1,), (2,)]


def test_a_user_does_not_end_the_session_of_a_dropped_namesake(sales):
    sales.run("DROP USER {0} | CREATE USER {0} PASSWORD 'p'")
    with sales.connect(sales.name) as new, sales.connect(sales.name) as own:
        ended = [outcome(new, f"SELECT pg_terminate_backend({other.info.backend_pid})") for other in (sales.ann, own)]
    assert ended == [[False], [True]]


@pytest.mark.xfail(strict=True, reason="bug 3006")
def test_a_role_that_does_not_exist_opens_no_row(sales):
    sales.run("CREATE ROLE temps_{0}; GRANT temps_{0} TO {0}")
    protect(sales, "shop = 1 OR NOT pg_has_role('temps_' || current_user, 'member')")
    sales.run("DROP ROLE temps_{0}")
    assert sales.amounts() == "42704"


@pytest.mark.xfail(strict=True, reason="bug 3007")
def test_a_restored_index_does_not_share_a_name(sales):
    sales.run("CREATE INDEX i ON sales (amount)")
    version = sales.admin.info.parameter_status("varve.version")
    sales.run("ALTER TABLE sales DROP amount | CREATE INDEX i ON access (shop)")
    sales.run(f"RESTORE TABLE sales TO VERSION {version}")
    assert outcome(sales.admin, f"SELECT indexname FROM pg_indexes WHERE schemaname = '{sales.schema}'").count("i") == 1
