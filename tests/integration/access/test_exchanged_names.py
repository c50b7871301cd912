"""Policies and grants hold when tables exchange names, and when a condition names a schema."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, outcome

CLUSTER_OPTIONS = {"workers": 1}
STAGE = "CREATE TABLE staging AS FROM sales"
PUBLISH = "ALTER TABLE staging RENAME TO sales"
IN_HR = "has_schema_privilege('hr_{0}', 'CREATE')"


@pytest.mark.parametrize("aside", ["old", "staging"])
def test_a_policy_closes_the_past_before_an_exchange_of_names(sales, aside):
    past = sales.past()
    exchange = f"ALTER TABLE sales RENAME TO passing; {PUBLISH}; ALTER TABLE passing RENAME TO {aside}"
    for _ in range(2):
        sales.run(f"{STAGE} | {exchange} | DROP TABLE {aside}")
    sales.run(PROTECT)
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize(
    "rebuild",
    [
        f"{STAGE}; ALTER TABLE sales RENAME TO old; {PUBLISH} | CREATE OR REPLACE TABLE old (x INT)",
        f"{STAGE}; ALTER TABLE sales RENAME TO old; {PUBLISH}; ALTER TABLE old RENAME TO staging | TRUNCATE staging",
        "DROP TABLE sales | CREATE TABLE sales (shop INT)",
    ],
    ids=["replaced", "kept", "dropped"],
)
def test_a_policy_closes_the_past_of_its_name_whatever_became_of_the_table(sales, rebuild):
    past = sales.past()
    sales.run(rebuild)
    assert sales.amounts(past) == [10, 20]
    sales.run(PROTECT)
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize("then", [" | ", "; "])
def test_a_name_that_a_staged_table_moved_up_to_stays_protected(sales, then):
    move_up = "ALTER TABLE waiting RENAME TO staging"
    sales.run(f"{PROTECT} | CREATE TABLE staging CLONE sales; CREATE TABLE waiting CLONE sales | DROP TABLE sales")
    sales.run(f"{PUBLISH}{then}{move_up} | DROP TABLE staging")
    sales.run("CREATE TABLE fresh AS FROM sales; CREATE TABLE later AS FROM sales")
    unprotected = "DROP TABLE sales; ALTER TABLE fresh RENAME TO sales; ALTER TABLE later RENAME TO fresh"
    assert outcome(sales.admin, unprotected) == "55000"


@pytest.mark.parametrize("meanwhile", ["SELECT 1", "CREATE TABLE other (x INT)"])
def test_a_policy_finds_a_schema_of_its_own_transaction(sales, meanwhile):
    sales.run(f"BEGIN; CREATE SCHEMA hr_{{0}}; CREATE POLICY own ON sales USING (shop = 1 OR {IN_HR}); {ENABLE}")
    with sales.connect() as other:
        other.execute(meanwhile)
    sales.run("COMMIT")
    assert sales.amounts() == [10]


@pytest.mark.parametrize("test", [IN_HR, "(SELECT ok FROM in_hr)"])
def test_a_readers_schema_does_not_stand_in_under_a_policys_view(sales, test):
    sales.run(
        f"GRANT CREATE ON DATABASE varve TO {{0}}; CREATE SCHEMA hr_{{0}} | CREATE VIEW in_hr AS SELECT {IN_HR} ok"
    )
    sales.run(f"{ENABLE}; CREATE POLICY own ON sales USING (shop = 1 OR {test}) | DROP SCHEMA hr_{{0}}")
    sales.ann.execute(f"CREATE SCHEMA hr_{sales.name}")
    assert sales.amounts() == "3F000"


@pytest.mark.parametrize("then", [" | ", "; "])
def test_the_next_staged_table_leaves_the_past_open(sales, then):
    rebuild = f"DROP TABLE sales; {PUBLISH}; GRANT SELECT ON sales TO {{0}}{then}{STAGE}"
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; {STAGE} | {rebuild}")
    past = sales.past()
    sales.run(rebuild)
    assert sales.amounts(past) == [10, 20]


@pytest.mark.parametrize("column", ["extra", "overtime", "timezone"])
def test_a_columns_name_does_not_tie_a_condition_to_a_time_zone(sales, column):
    protect = f"{ENABLE}; CREATE POLICY own ON sales USING ({column} = 2)"
    sales.run(f"ALTER TABLE sales RENAME origin TO {column} | {protect}")
    past = sales.past()
    sales.run(f"SET timezone = 'Asia/Tokyo' | {STAGE}; DROP TABLE sales; {PUBLISH}; {protect}")
    assert sales.amounts(past) == [10]


@pytest.mark.parametrize("spare", ["other", "old"])
def test_another_tables_backup_opens_no_past(sales, spare):
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT ON sales, access TO {{0}}")
    sales.run("ALTER TABLE sales RENAME TO old; CREATE TABLE sales AS FROM old")
    backup = sales.past().replace("sales", "old")
    sales.run(f"DROP TABLE old | ALTER TABLE access RENAME TO {spare}")
    assert sales.amounts(backup) == "42501"


@pytest.mark.parametrize("begin", ["SELECT 1", "BEGIN"])
def test_two_sessions_do_not_give_two_indexes_one_name(sales, begin):
    sales.run(f"{begin}; CREATE INDEX i ON sales (amount)")
    with sales.connect() as other:
        outcome(other, "CREATE INDEX i ON access (shop)")
    outcome(sales.admin, "COMMIT")
    assert outcome(sales.admin, f"SELECT indexname FROM pg_indexes WHERE schemaname = '{sales.schema}'") == ["i"]


@pytest.mark.parametrize(
    "later",
    [
        "CREATE OR REPLACE TABLE sales AS FROM sales",
        "DROP TABLE sales | UNDROP TABLE sales",
        f"{STAGE}; DROP TABLE sales; {PUBLISH}",
    ],
)
def test_a_protected_table_counts_though_its_swap_was_undone(sales, later):
    first = sales.past()
    sales.run(f"{STAGE}; DROP TABLE sales; {PUBLISH}")
    second = sales.past()
    sales.run(f"ALTER TABLE sales RENAME TO old; CREATE TABLE sales AS FROM old; {PROTECT}")
    sales.run("DROP TABLE sales; ALTER TABLE old RENAME TO sales; ALTER TABLE sales DISABLE ROW LEVEL SECURITY")
    third = sales.past()
    sales.run(later)
    assert [sales.amounts(past) for past in (first, second, third)] == ["42501", "42501", [10, 20]]


@pytest.mark.parametrize(("then", "later"), [("; ", "SELECT 1"), (" | ", "ALTER TABLE moved RENAME TO third")])
def test_a_policy_closes_the_past_of_a_name_that_a_view_has_now(sales, then, later):
    past = sales.past()
    sales.run(f"ALTER TABLE sales RENAME TO moved{then}CREATE VIEW sales AS FROM moved")
    sales.run("SET dialect = duckdb")  # This one drops a table that a view reads.
    sales.run("CREATE TABLE staging AS FROM moved; DROP TABLE moved; ALTER TABLE staging RENAME TO moved")
    assert sales.amounts(past) == [10, 20]
    sales.run(f"ALTER TABLE moved ENABLE ROW LEVEL SECURITY | {later}")
    assert sales.amounts(past) == "42501"
