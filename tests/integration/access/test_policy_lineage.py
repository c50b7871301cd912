"""Policies, their subqueries and grants follow tables and columns by identity, through all that continues them."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, Sales, outcome
from tests.support.bucket import Bucket
from tests.support.policy_model import swap
from tests.support.sessions import answer, version
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1, "gc_interval": "200ms"}
REBUILD = "CREATE OR REPLACE TABLE sales AS FROM sales"
REBUILD_ACCESS = "CREATE OR REPLACE TABLE access AS FROM access"
SWAP = swap("sales", "shop", "origin")
SWAP_ACCESS = swap("access", "shop", "asked_for")
DECOY = "CREATE TABLE access AS SELECT '{0}' AS name, 2 AS shop"
RENAMES = "ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales"


@pytest.mark.parametrize(
    "script",
    [
        f"{REBUILD} | ALTER TABLE sales RENAME shop TO store | {REBUILD}",
        f"{REBUILD} | {SWAP} | {REBUILD}",
        f"{SWAP}; {REBUILD}",
        f"{REBUILD}; {SWAP}; {REBUILD}",
        f"DROP TABLE sales | UNDROP TABLE sales | {SWAP} | DROP TABLE sales | UNDROP TABLE sales",
        f"DROP TABLE sales | UNDROP TABLE sales | {SWAP} | RESTORE TABLE sales TO VERSION {{}}",
        f"{SWAP} | {REBUILD} | RESTORE TABLE sales TO VERSION {{}}",
        f"DROP TABLE sales | ALTER TABLE access RENAME TO rights | {DECOY} | UNDROP TABLE sales",
        f"DROP TABLE sales | ALTER TABLE access RENAME TO rights; {DECOY}; UNDROP TABLE sales",
        f"DROP TABLE sales | {SWAP_ACCESS} | {REBUILD_ACCESS} | UNDROP TABLE sales",
        f"DROP TABLE sales | {SWAP_ACCESS}; {REBUILD_ACCESS}; UNDROP TABLE sales",
        "DROP TABLE sales | DROP TABLE access | UNDROP TABLE sales | UNDROP TABLE access",
        "DROP TABLE access | DROP TABLE sales | UNDROP TABLE access | UNDROP TABLE sales",
        "DROP TABLE access; DROP TABLE sales | UNDROP TABLE access; UNDROP TABLE sales",
        "DROP TABLE sales; DROP TABLE access | UNDROP TABLE sales; UNDROP TABLE access",
        f"{SWAP_ACCESS}; DROP TABLE access | UNDROP TABLE access",
        "ALTER TABLE access DROP shop; DROP TABLE access | UNDROP TABLE access",
        f"{REBUILD_ACCESS}; DROP TABLE access | UNDROP TABLE access",
        f"{SWAP_ACCESS}; {REBUILD_ACCESS}; DROP TABLE access | UNDROP TABLE access",
        f"DROP TABLE access | UNDROP TABLE access; {SWAP_ACCESS}; DROP TABLE access | UNDROP TABLE access",
        "ALTER TABLE access DROP shop | RESTORE TABLE access TO VERSION {}",
        f"{SWAP_ACCESS} | {REBUILD_ACCESS} | RESTORE TABLE access TO VERSION {{}}",
        f"{SWAP_ACCESS} | {REBUILD_ACCESS}; {REBUILD} | RESTORE TABLE access TO VERSION {{}}",
    ],
)
def test_a_policy_keeps_its_columns_in_the_present_and_the_past(sales, script):
    sales.run(PROTECT)
    past = sales.past()
    sales.run(script.replace("{}", str(version(sales.admin))))
    assert sales.amounts() == sales.amounts(past) == [10]


@pytest.mark.parametrize("bar", [" |", ";"])
def test_changes_are_judged_by_the_same_column_in_every_version(sales, bar):
    sales.run(PROTECT)
    first = version(sales.admin)
    sales.run(f"{SWAP}{bar} CREATE OR REPLACE TABLE sales AS SELECT shop, origin, amount + 1 AS amount FROM sales")
    assert sales.amounts(f"table_changes('sales', {first}, {version(sales.admin)})") == [10, 11]


@pytest.mark.parametrize(
    ("change", "seen"), [("DROP TABLE access", "42P01"), ("ALTER TABLE access RENAME TO rights", [10])]
)
def test_a_dropped_tables_policy_reads_no_namesake(sales, change, seen):
    sales.run(PROTECT)
    past = sales.past()
    sales.run(f"DROP TABLE sales | {change}")
    sales.ann.execute(DECOY.format(sales.name))
    assert sales.amounts(past) == seen
    sales.run(f"CREATE TABLE twin CLONE {past} | UNDROP TABLE sales")
    assert sales.amounts() == sales.amounts("twin") == seen


@pytest.mark.parametrize("first", ["", f"{ENABLE}; CREATE POLICY own ON sales USING (true); "])
def test_an_undropped_table_gets_todays_policies(sales, first):
    sales.run(first + "INSERT INTO access VALUES ('bob', 2, 2)")
    past = sales.past()
    sales.run(f"{REBUILD} | DROP POLICY IF EXISTS own ON sales; {PROTECT}")
    sales.run("ALTER TABLE sales RENAME TO bad_rebuild | UNDROP TABLE sales")
    assert sales.amounts() == sales.amounts(past) == sales.amounts("bad_rebuild") == [10]


def test_an_undrop_conflicts_with_a_new_policy_of_the_heir(sales):
    sales.run(f"{REBUILD} | ALTER TABLE sales RENAME TO heir | BEGIN; UNDROP TABLE sales")
    with sales.connect() as other:
        other.execute("ALTER TABLE heir ENABLE ROW LEVEL SECURITY")
    assert outcome(sales.admin, "COMMIT") == "40001"


def test_a_column_grant_opens_only_its_own_column(sales):
    good = version(sales.admin)
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}} | DROP TABLE sales | UNDROP TABLE sales | {SWAP}")
    swapped = sales.past()
    sales.run(f"RESTORE TABLE sales TO VERSION {good} | GRANT SELECT (amount, shop) ON sales TO {{0}}")
    assert answer(sales.ann, f"FROM {swapped} ORDER BY 1") == [(10,), (20,)]


def test_the_record_outlasts_the_definitions_between_and_a_checkpoint(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    sales = Sales(cluster)
    past = sales.past()
    brief = "CREATE OR REPLACE TABLE {0} WITH (retention = '0s') AS FROM {0}"
    sales.run(f"{brief.format('sales')} | {PROTECT} | {SWAP} | {REBUILD} | {brief.format('access')}")
    last = sales.past()
    sales.run(f"DROP TABLE sales | {SWAP_ACCESS} | {brief.format('access')} | ALTER TABLE access RENAME TO rights")
    sales.run(DECOY)
    wait_until(lambda: outcome(sales.admin, f"FROM {last}") == "72000", "the heir to expire")
    bucket = Bucket(cluster, "varve")
    while not bucket.list("db/meta/truncated/"):
        sales.run("ALTER TABLE access SET (file_rows = 10)")
    assert sales.amounts(past) == [10]
    cluster.down()
    cluster.up()
    with sales.connect(sales.name) as sales.ann:
        assert sales.amounts(past) == [10]


@pytest.mark.parametrize(
    "script",
    [
        f"CREATE TABLE new AS FROM sales; {RENAMES}",
        f"CREATE TABLE new AS FROM sales | {RENAMES}; DROP TABLE old",
        "CREATE TABLE new AS FROM sales | ALTER TABLE sales RENAME TO old | ALTER TABLE new RENAME TO sales",
        "CREATE TABLE new AS FROM sales | DROP TABLE sales | ALTER TABLE new RENAME TO sales",
        "ALTER TABLE sales RENAME TO old; CREATE TABLE sales AS FROM old",
        "ALTER TABLE sales RENAME TO old; CREATE VIEW sales AS FROM old | DROP VIEW sales; CREATE TABLE sales AS "
        "FROM old",
        f"CREATE TABLE new AS FROM sales; ALTER TABLE sales DISABLE ROW LEVEL SECURITY; {ENABLE}; {RENAMES}",
        "CREATE TABLE new AS FROM sales; DROP TABLE sales; CREATE TABLE sales CLONE new",
    ],
)
def test_a_swap_does_not_open_a_table(sales, script):
    *first, last = script.split(" | ")
    sales.run(" | ".join([PROTECT, *first]))
    assert outcome(sales.admin, last) == "55000"
    assert sales.amounts() in ([10], "42P01")
    sales.run(f"{last}; ALTER TABLE sales DISABLE ROW LEVEL SECURITY")
    assert sales.amounts() == [10, 20]


def test_a_name_stays_protected_once_its_table_is_collected(sales):
    sales.run(f"{PROTECT}; CREATE TABLE new AS FROM sales; ALTER TABLE sales SET (retention = 0)")
    [(key,)] = answer(sales.admin, f"SELECT object_key FROM sys.files WHERE table_name = '{sales.schema}.sales'")
    sales.run("DROP TABLE sales")
    wait_until(lambda: not Bucket(sales.cluster, "varve").list(f"db/{key}"), "the table to be collected")
    assert outcome(sales.admin, "ALTER TABLE new RENAME TO sales") == "55000"


def test_a_swap_may_protect_the_new_table_in_its_transaction(sales):
    sales.run(PROTECT)
    for _ in range(2):
        sales.run(f"CREATE TABLE new AS FROM sales; {RENAMES}; {PROTECT} | DROP TABLE old")
        sales.run(f"CREATE TABLE new AS FROM sales | {PROTECT.replace('sales', 'new')} | {RENAMES} | DROP TABLE old")
    assert sales.amounts() == [10]
    sales.run(f"DROP TABLE sales | CREATE TABLE sales (shop int) | {PROTECT}")


@pytest.mark.parametrize(
    "loss",
    [
        "ALTER TABLE access DROP shop",
        "CREATE OR REPLACE TABLE access AS SELECT name FROM access",
        "DROP TABLE sales | ALTER TABLE access DROP shop | UNDROP TABLE sales",
        "ALTER TABLE access DROP shop | DROP TABLE sales | UNDROP TABLE sales",
    ],
)
def test_a_policy_finds_a_restored_column_without_its_own_tables_past(sales, loss):
    sales.run(PROTECT)
    good = version(sales.admin)
    reload = "TRUNCATE sales; INSERT INTO sales VALUES (1, 10, 2), (2, 20, 1)"
    sales.run(f"{loss} | {reload}")
    [(key,)] = answer(sales.admin, f"SELECT object_key FROM sys.files WHERE table_name = '{sales.schema}.sales'")
    sales.run(f"ALTER TABLE sales SET (retention = 0); {reload}")
    wait_until(lambda: not Bucket(sales.cluster, "varve").list(f"db/{key}"), "the past to be collected")
    assert sales.amounts() == "42703"
    sales.run(f"RESTORE TABLE access TO VERSION {good}")
    assert sales.amounts() == [10]
