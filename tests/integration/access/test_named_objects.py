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
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT (shop, amount) ON sales TO {{0}}")
    version = sales.admin.info.parameter_status("varve.version")
    sales.run(f"ALTER TABLE sales {change} | REVOKE SELECT (amount) ON sales FROM {{0}}")
    sales.run(f"RESTORE TABLE sales TO VERSION {version}")
    assert sales.ann.execute("FROM sales ORDER BY 1").fetchall() == [(1,), (2,)]


def test_a_user_does_not_end_the_session_of_a_dropped_namesake(sales):
    sales.run("DROP USER {0} | CREATE USER {0} PASSWORD 'p'")
    with sales.connect(sales.name) as new, sales.connect(sales.name) as own:
        ended = [outcome(new, f"SELECT pg_terminate_backend({other.info.backend_pid})") for other in (sales.ann, own)]
    assert ended == [[False], [True]]


@pytest.mark.parametrize(
    ("is_temp", "seen"),
    [
        ("pg_has_role('temps_' || current_user, 'member')", "42704"),
        ("EXISTS (SELECT FROM access WHERE pg_has_role('temps_' || name, 'member'))", "42704"),
        ("pg_has_role(barred, 'member')", [10]),
        ("pg_has_role(to_regrole(barred), 'member')", [10]),
    ],
)
def test_a_role_that_does_not_exist_opens_no_row(sales, is_temp, seen):
    sales.run("CREATE ROLE temps_{0}; ALTER TABLE sales ADD barred text DEFAULT 'temps_{0}'")
    protect(sales, f"shop = 1 OR NOT {is_temp}")
    assert sales.amounts() == [10, 20]
    sales.run("GRANT temps_{0} TO {0}")
    assert sales.amounts() == [10]
    sales.run("DROP ROLE temps_{0}")
    assert sales.amounts() == seen


def test_a_role_of_digits_is_no_oid(sales):
    sales.run('CREATE ROLE "4100"; GRANT "4100" TO {0}')
    protect(sales, "shop = 1 OR NOT pg_has_role('4100', 'member')")
    assert (sales.amounts(), outcome(sales.admin, 'DROP ROLE "4100"')) == ([10], "2BP01")


@pytest.mark.parametrize("user", ["10", "1042"])
def test_a_reader_of_digits_is_no_oid(sales, user):
    sales.run(f"""CREATE USER "{user}" PASSWORD 'p'; CREATE ROLE boss_{{0}}; GRANT READ ON sales TO PUBLIC""")
    protect(sales, "shop = 1 OR pg_has_role('boss_{0}', 'member')")
    with sales.connect(user) as session:
        assert outcome(session, "SELECT amount FROM sales") == [10]


def test_a_policy_asks_about_the_user_of_each_row(sales):
    sales.run("""CREATE ROLE staff_{0}; CREATE ROLE bob_{0}; CREATE ROLE "Bob_{0}"; GRANT staff_{0} TO "Bob_{0}" """)
    protect(sales, "pg_has_role(if(shop = 1, 'Bob_', 'bob_') || current_user, 'staff_{0}', 'member')")
    assert sales.amounts() == [10]
    assert [outcome(sales.ann, f"INSERT INTO sales VALUES ({shop}, 30, 0)") for shop in (1, 2)] == [None, "42501"]


def test_a_revocation_reaches_what_a_policy_asks_about_each_row(sales):
    sales.run("CREATE ROLE {0}_1; CREATE ROLE {0}_2; GRANT {0}_1, {0}_2 TO {0}")
    protect(sales, "pg_has_role(current_user || '_' || shop, 'member')")
    sales.ann.execute("BEGIN")
    assert sales.amounts() == [10, 20]
    sales.run("REVOKE {0}_2 FROM {0}")
    assert sales.amounts() == [10]


@pytest.mark.parametrize("stored_in", ["policy", "postgres", "duckdb"])
@pytest.mark.parametrize(
    ("test", "code"),
    [
        ("has_schema_privilege(to_regnamespace('hr_{0}'), 'CREATE')", "3F000"),
        ("has_schema_privilege(('{public, hr_{0}}'::regnamespace[])[2], 'CREATE')", "3F000"),
        ("(SELECT has_schema_privilege(CASE shop WHEN 1 THEN 'hr_{0}' END, 'CREATE') FROM access)", "3F000"),
        (r"has_schema_privilege(E'hr\x5f{0}', 'CREATE')", "3F000"),
        ("has_table_privilege('{1}.payroll', 'TRIGGER')", "42P01"),
        ("has_table_privilege(to_regclass('{1}.payroll'), 'TRIGGER')", "42P01"),
        ("has_table_privilege(lower($${1}.PAYROLL$$), 'TRIGGER')", "42P01"),
    ],
)
def test_no_namesake_stands_in_however_a_name_is_written(sales, stored_in, test, code):
    test = test.replace("{1}", sales.schema)
    create = f"CREATE SCHEMA hr_{sales.name}; CREATE TABLE payroll (n int)"
    sales.run(f"GRANT CREATE ON DATABASE varve TO {{0}}; {create}")
    if stored_in != "policy":
        sales.run(f"SET dialect = '{stored_in}' | CREATE VIEW v AS SELECT {test} AS ok")
    protect(sales, "shop = 1 OR " + (test if stored_in == "policy" else "(SELECT ok FROM v)"))
    sales.run("CREATE OR REPLACE TABLE payroll (n int)")
    assert sales.amounts() == [10]
    sales.run("SET dialect = 'duckdb' | DROP SCHEMA hr_{0}; DROP TABLE payroll")
    sales.ann.execute(create)
    assert sales.amounts() == code


def test_a_policys_view_follows_a_table_that_is_undropped_and_replaced(sales):
    protect(sales, "shop IN (FROM v)", before="SET dialect = 'duckdb' | CREATE VIEW v AS SELECT shop FROM access;")
    sales.run("DROP TABLE access | UNDROP TABLE access; CREATE OR REPLACE TABLE access AS SELECT 2 AS shop")
    assert sales.amounts() == [20]


def test_a_policy_cannot_name_a_schema_before_it_exists(sales):
    assert outcome(sales.admin, "CREATE POLICY p ON sales USING (has_schema_privilege('later', 'CREATE'))") == "3F000"


@pytest.mark.parametrize("test", ["has_schema_privilege(current_user, 'CREATE')", "(SELECT ok FROM v)"])
def test_a_computed_name_finds_a_younger_schema(sales, test):
    protect(sales, test, before="CREATE VIEW v AS SELECT has_schema_privilege(current_user, 'CREATE') AS ok;")
    sales.run("CREATE SCHEMA {0}; GRANT WRITE ON SCHEMA {0} TO {0}")
    assert sales.amounts() == [10, 20]


@pytest.mark.parametrize(
    ("loss", "repair"),
    [
        ("ALTER TABLE sales DROP amount", "RESTORE TABLE sales TO VERSION {}"),
        ("CREATE OR REPLACE TABLE sales (n int)", "RESTORE TABLE sales TO VERSION {}"),
        ("GRANT ADMIN ON sales TO {0}; DROP TABLE sales", "UNDROP TABLE sales"),
    ],
)
def test_an_index_or_summary_that_comes_back_does_not_share_a_name(sales, loss, repair):
    declare = "CREATE INDEX i ON {0} ({1}); CREATE SUMMARY s AS SELECT {1}, count(*) FROM {0} GROUP BY 1"
    sales.run(declare.format("sales", "amount"))
    version = sales.admin.info.parameter_status("varve.version")
    sales.run(f"{loss} | {declare.format('access', 'shop')}")
    sales.ann.execute(repair.format(version))
    listed = f"SELECT indexname FROM pg_indexes WHERE schemaname = '{sales.schema}' ORDER BY tablename"
    assert outcome(sales.admin, listed) == ["i", "i1"]
    assert [outcome(sales.admin, f"DROP SUMMARY {name}") for name in ("s", "s", "s1")] == [None, "42704", None]
