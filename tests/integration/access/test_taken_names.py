"""A table that takes another's name opens nothing, and what is done under that name reaches its past."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, outcome
from tests.support.bucket import Bucket
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "200ms"}
RENAMES = "CREATE TABLE new AS FROM sales; ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales"
NO_ROWS = "CREATE POLICY no_rows ON sales AS RESTRICTIVE USING (false)"
DECOY = "AS SELECT current_user AS name, 2 AS shop, 2 AS asked_for"


def rebuild(sales, hook):
    """As dbt does. Gives the first table under each of its names."""
    first = sales.past()
    sales.run(f"{RENAMES}; {hook}")
    backup = sales.past().replace("sales", "old")
    sales.run("DROP TABLE old")
    return first, backup


@pytest.mark.parametrize("rebuilds", [1, 3])
@pytest.mark.parametrize(("hook", "seen", "later"), [("SELECT 1", [10, 20], PROTECT), (PROTECT, [10], NO_ROWS)])
def test_todays_policies_close_the_past_of_a_rebuilt_table(sales, rebuilds, hook, seen, later):
    sales.run(hook)
    pasts = [past for _ in range(rebuilds) for past in rebuild(sales, hook)]
    assert [sales.amounts(past) for past in pasts] == [seen] * len(pasts)
    sales.run(later)
    assert [sales.amounts(past) for past in pasts] == ["42501"] * len(pasts)
    assert outcome(sales.ann, "SELECT count(*) FROM sys.history WHERE table_name LIKE '%.sales'") == [0]


@pytest.mark.parametrize(
    "steps",
    [
        f"{RENAMES}; GRANT SELECT ON sales TO {{0}} | DROP TABLE old | REVOKE ALL ON sales FROM {{0}}",
        f"{RENAMES}; GRANT SELECT ON sales TO {{0}} | REVOKE ALL ON sales FROM {{0}} | DROP TABLE old",
        "ALTER TABLE sales RENAME TO old | DROP TABLE old | REVOKE ALL ON sales FROM {0}",
        "DROP TABLE sales | REVOKE ALL ON ALL TABLES IN SCHEMA {schema} FROM {0}",
    ],
)
def test_a_revocation_reaches_a_dropped_table(sales, steps):
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT ON sales TO {{0}}")
    first, _ = rebuild(sales, "GRANT SELECT ON sales TO {0}")
    second = sales.past()
    assert sales.amounts(first) == [10, 20]
    sales.run(steps.replace("{schema}", sales.schema))
    assert sales.amounts(first) == sales.amounts(second) == "42501"


def test_a_name_stays_open_once_its_open_table_is_collected(sales):
    sales.run(f"""{ENABLE} | CREATE OR REPLACE TABLE sales AS FROM sales | ALTER TABLE sales DISABLE ROW LEVEL SECURITY
        | CREATE TABLE new AS FROM sales | ALTER TABLE sales SET (retention = '0s')""")
    (key,) = outcome(sales.admin, f"SELECT object_key FROM sys.files WHERE table_name = '{sales.schema}.sales'")
    assert Bucket(sales.cluster, "varve").list(f"db/{key}")
    sales.run("DROP TABLE sales")
    wait_until(lambda: not Bucket(sales.cluster, "varve").list(f"db/{key}"), "the table to be collected")
    assert outcome(sales.admin, "ALTER TABLE new RENAME TO sales") is None


@pytest.fixture
def by_name(sales):
    """Its policy reads a view that finds its table by name."""
    sales.run(f"""SET dialect = 'duckdb' | CREATE VIEW hers AS SELECT shop FROM access WHERE name = current_user
        | {ENABLE}; CREATE POLICY own ON sales USING (shop IN (FROM hers))""")
    assert sales.amounts() == [10]
    return sales


@pytest.mark.parametrize("begin", ["", "BEGIN;"])
@pytest.mark.parametrize("taking", [f"CREATE TABLE access {DECOY}", "ALTER TABLE mine RENAME TO access"])
@pytest.mark.parametrize("leaving", ["DROP TABLE access", "ALTER TABLE access RENAME TO rights"])
def test_a_readers_table_does_not_stand_in_under_a_policys_view(by_name, leaving, taking, begin):
    by_name.ann.execute(f"CREATE TABLE mine {DECOY}")
    by_name.run(leaving)
    by_name.ann.execute(begin + taking)
    assert outcome(by_name.ann, "FROM hers") == [2]
    assert by_name.amounts() == "42P01"


@pytest.mark.parametrize(
    "steps",
    [
        "CREATE OR REPLACE TABLE access AS FROM access",
        "DROP TABLE access | UNDROP TABLE access",
        "ALTER TABLE access RENAME TO rights | ALTER TABLE rights RENAME TO access",
        "CREATE TABLE new AS FROM access | ALTER TABLE access RENAME TO old; ALTER TABLE new RENAME TO access",
        "DROP TABLE access | CREATE TABLE access AS SELECT 1 AS shop | CREATE OR REPLACE VIEW hers AS FROM access",
    ],
)
def test_a_policys_view_follows_a_name_that_is_passed_on(by_name, steps):
    by_name.run(f"{steps} | UPDATE access SET shop = 2")
    assert by_name.amounts() == [20]
