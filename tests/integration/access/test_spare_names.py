"""A name that a table had only in passing does not decide who reads the past of another name."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, Sales, outcome
from tests.support.bucket import Bucket
from tests.support.policy_model import swap
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1}
GRANT = "GRANT SELECT ON sales TO {0}"
RENAMES = "CREATE TABLE new AS FROM sales; ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales"
REBUILD = f"{RENAMES}; {GRANT} | DROP TABLE old"
AS_VIEW = REBUILD.replace("TABLE new AS FROM sales", "VIEW new AS SELECT 1 AS amount")
EXCHANGE = "ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales; ALTER TABLE old RENAME TO new"
TAKEN_BACK = f"{RENAMES} | DROP TABLE sales; ALTER TABLE old RENAME TO sales"
REBUILD_ANOTHER = f"CREATE TABLE sales (x int); {GRANT} | {REBUILD}".replace("sales", "items")


def grant_only_the_table(sales):
    sales.run(f"REVOKE ALL ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT ON sales, access TO {{0}}")


def test_a_table_that_is_back_under_its_name_keeps_its_place(sales):
    grant_only_the_table(sales)
    past = sales.past()
    sales.run(f"{REBUILD} | {TAKEN_BACK} | {PROTECT}")
    assert sales.amounts(past) == "42501"
    sales.run(REBUILD_ANOTHER)
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize(
    ("rebuild", "stranger"),
    [
        (f"{REBUILD} | {AS_VIEW}", "ALTER TABLE other RENAME TO old"),
        (REBUILD, "ALTER TABLE other RENAME TO staged"),
        (f"{RENAMES}; {GRANT} | ALTER TABLE old RENAME TO older | DROP TABLE older", "ALTER TABLE other RENAME TO old"),
    ],
    ids=["view", "staged", "rotated"],
)
def test_a_stranger_under_a_passing_name_leaves_the_past_open(sales, rebuild, stranger):
    sales.run("CREATE TABLE other (x int); CREATE TABLE staged AS FROM sales")
    sales.run("DROP TABLE sales; ALTER TABLE staged RENAME TO sales")
    grant_only_the_table(sales)
    past = sales.past()
    sales.run(rebuild)
    assert sales.amounts(past) == [10, 20]
    sales.run(stranger)
    assert sales.amounts(past) == [10, 20]


DAY = "extract(day FROM to_timestamp(80000))::int"


@pytest.mark.parametrize(
    "shop",
    [
        f"SELECT g FROM generate_series({DAY}, {DAY}) g",
        "if(current_setting('TimeZone') = 'UTC', 1, 2)",
        "if(current_setting('ti' || 'mezone') = 'UTC', 1, 2)",
    ],
)
def test_what_binding_folds_may_depend_on_the_time_zone(sales, shop):
    hook = f"{ENABLE}; CREATE POLICY own ON sales USING (shop IN ({shop}))"
    sales.run(hook)
    past = sales.past()
    sales.run(f"SET timezone = 'Asia/Tokyo' | {RENAMES}; {hook} | DROP TABLE old")
    assert sales.amounts() == [20]
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize(
    "mistake",
    [
        "CREATE OR REPLACE TABLE sales AS FROM sales LIMIT 0",
        "CREATE TABLE new AS FROM sales LIMIT 0; DROP TABLE sales; ALTER TABLE new RENAME TO sales",
    ],
    ids=["replaced", "swapped"],
)
def test_an_undropped_table_has_its_place_again(sales, mistake):
    past = sales.past()
    sales.run(f"{REBUILD} | {mistake} | ALTER TABLE sales RENAME TO bad | UNDROP TABLE sales | DROP TABLE bad")
    sales.run(PROTECT)
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize(
    "later", [REBUILD_ANOTHER, f"ALTER TABLE sales DISABLE ROW LEVEL SECURITY | {REBUILD}"], ids=["another", "opened"]
)
def test_a_spare_name_is_free_for_a_table_without_row_security(sales, later):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | DROP TABLE old")
    assert {outcome(sales.admin, step.format(sales.name)) for step in later.split(" | ")} == {None}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3374")
def test_a_spare_name_is_free_for_a_rename_that_commits_alone(sales):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | DROP TABLE old | CREATE TABLE items (x int)")
    assert outcome(sales.admin, "ALTER TABLE items RENAME TO old") is None


@pytest.mark.parametrize(
    "before",
    [
        "SELECT 1",
        pytest.param("DROP TABLE old", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3511")),
    ],
)
def test_a_name_to_which_tables_only_ever_moved_up_is_protected(sales, before):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | CREATE TABLE fresh (x int); CREATE TABLE later (x int) | {before}")
    move_up = "DROP TABLE IF EXISTS old; ALTER TABLE fresh RENAME TO old; ALTER TABLE later RENAME TO fresh"
    assert outcome(sales.admin, move_up) == "55000"


def test_an_earlier_backup_stays_closed_once_the_published_table_is_dropped(sales):
    sales.run(RENAMES)
    backup = sales.past().replace("sales", "old")
    sales.run(f"DROP TABLE old; {RENAMES} | {PROTECT} | DROP TABLE sales")
    assert sales.amounts(backup) == "42501"


def test_a_table_that_returns_to_its_name_has_not_handed_it_on(sales):
    sales.run(RENAMES)
    backup = sales.past().replace("sales", "old")
    sales.run("ALTER TABLE sales RENAME TO away | ALTER TABLE away RENAME TO sales; CREATE TABLE away (x int)")
    sales.run("DROP TABLE old | ALTER TABLE away ENABLE ROW LEVEL SECURITY")
    assert sales.amounts(backup) == "42501"


@pytest.mark.parametrize(
    "later",
    [
        "; CREATE TABLE staging (x int) | CREATE TABLE new CLONE sales; DROP TABLE sales;"
        f" ALTER TABLE new RENAME TO sales | {PROTECT}",
        f" | CREATE TABLE staging (x int) | DROP TABLE sales | CREATE TABLE sales (shop int) | {PROTECT}"
        " | ALTER TABLE sales RENAME TO moved",
        f"; CREATE TABLE staging (x int) | DROP TABLE sales; CREATE TABLE sales (shop int) | {PROTECT}"
        " | DROP TABLE sales",
        pytest.param(
            "; CREATE TABLE staging (x int); CREATE TABLE new (shop int) | DROP TABLE sales;"
            f" ALTER TABLE new RENAME TO sales | {PROTECT} | DROP TABLE sales",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3962"),
        ),
    ],
    ids=["swapped", "created and moved", "created and dropped", "swapped and dropped"],
)
def test_a_policy_closes_the_past_of_a_staging_name_that_is_in_use_again(sales, later):
    sales.run("CREATE TABLE staging AS FROM sales")
    staged = sales.past().replace("sales", "staging")
    sales.run(f"DROP TABLE sales; ALTER TABLE staging RENAME TO sales{later}")
    assert sales.amounts(staged) in ("42501", [10])


def test_a_later_holder_counts_though_the_table_between_has_expired(make_cluster):
    sales = Sales(make_cluster(workers=1, gc_interval="100ms"))
    past = sales.past()
    sales.run("CREATE TABLE new WITH (retention = 0) AS FROM sales")
    sales.run("ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales")
    (key,) = outcome(sales.admin, f"SELECT object_key FROM sys.files WHERE table_name = '{sales.schema}.sales'")
    sales.run("DROP TABLE sales; ALTER TABLE old RENAME TO sales")
    wait_until(lambda: not Bucket(sales.cluster, "varve").list(f"db/{key}"), "the table to be collected")
    sales.run("CREATE TABLE new AS FROM sales; ALTER TABLE new ENABLE ROW LEVEL SECURITY")
    sales.run("DROP TABLE new | DROP TABLE sales")
    assert sales.amounts(past) == "42501"


def test_the_next_staged_table_needs_no_grant_though_earlier_ones_had_it(sales):
    grant_only_the_table(sales)
    stage = "CREATE TABLE staging AS FROM sales"
    publish = f"GRANT SELECT ON staging TO {{0}} | DROP TABLE sales; ALTER TABLE staging RENAME TO sales; {stage}"
    sales.run(f"{stage} | {publish}")
    past = sales.past()
    sales.run(publish)
    assert sales.amounts(past) == [10, 20]
    sales.run("REVOKE ALL ON sales FROM {0}")
    assert sales.amounts(past) == "42501"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3964")
def test_a_protected_stranger_under_a_spare_name_leaves_the_past_open(sales):
    rebuild = "CREATE TABLE new AS FROM sales | DROP TABLE sales; ALTER TABLE new RENAME TO sales"
    sales.run(rebuild)
    past = sales.past()
    sales.run(f"{rebuild} | CREATE TABLE new (x int); ALTER TABLE new ENABLE ROW LEVEL SECURITY")
    assert sales.amounts(past) == [10, 20]


@pytest.mark.parametrize(
    "then", [" | ", pytest.param("; ", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4252"))]
)
def test_a_table_that_was_opened_on_purpose_takes_its_backup_s_name(sales, then):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | ALTER TABLE sales DISABLE ROW LEVEL SECURITY")
    assert {outcome(sales.admin, step) for step in f"DROP TABLE old{then}{RENAMES}".split(" | ")} == {None}


@pytest.mark.parametrize("name", ["other", "old"])
def test_a_table_that_is_created_under_a_shared_spare_name_leaves_the_past_open(sales, name):
    past = sales.past()
    sales.run(REBUILD)
    sales.run(f"CREATE TABLE sales (x int); {ENABLE} | {RENAMES}; {ENABLE} | DROP TABLE old".replace("sales", "pay"))
    sales.run(f"CREATE TABLE {name} (x int) | DROP TABLE {name}")
    assert sales.amounts(past) == [10, 20]


@pytest.mark.parametrize(
    ("later", "today", "then"),
    [("SELECT 1", [10], [10]), (f"DROP POLICY own ON sales; {PROTECT}", [20], "42501")],
    ids=["same column", "its namesake"],
)
def test_an_heir_that_takes_a_name_back_has_the_same_columns(sales, later, today, then):
    sales.run(PROTECT)
    past = sales.past()
    sales.run("ALTER TABLE sales RENAME TO away | CREATE OR REPLACE TABLE away AS FROM away")
    sales.run(f"{swap('away', 'shop', 'origin')} | ALTER TABLE away RENAME TO sales | UNDROP TABLE away | {later}")
    assert sales.amounts() == today
    assert sales.amounts(past) == then


@pytest.mark.parametrize(
    "closing",
    [
        f"{GRANT} | REVOKE ALL ON sales FROM {{0}}",
        pytest.param("SELECT 1", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3964")),
        pytest.param(
            f"{GRANT} | ALTER TABLE sales RENAME TO moved | REVOKE ALL ON moved FROM {{0}}",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3964"),
        ),
    ],
    ids=["revoked", "not granted again", "revoked under another name"],
)
def test_dropped_backups_close_with_the_rebuilt_table(sales, closing):
    grant_only_the_table(sales)
    rebuild = "ALTER TABLE sales RENAME TO old; CREATE TABLE sales AS FROM old"
    sales.run(f"{rebuild}; {GRANT}")
    backup = sales.past().replace("sales", "old")
    sales.run(f"DROP TABLE old; {rebuild}; {closing}")
    assert sales.amounts(backup) == "42501"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3964")
@pytest.mark.parametrize(
    ("before", "after"),
    [
        (
            "SELECT 1",
            f"{EXCHANGE}; {GRANT} | {EXCHANGE} | DROP TABLE new; CREATE TABLE new AS FROM sales"
            f" | DROP TABLE sales; ALTER TABLE new RENAME TO sales; {GRANT}; CREATE TABLE new (x int)",
        ),
        (
            f"{EXCHANGE}; {ENABLE} | {EXCHANGE}; ALTER TABLE sales DISABLE ROW LEVEL SECURITY | DROP TABLE new",
            f"ALTER TABLE sales RENAME TO old | CREATE TABLE sales AS FROM old; {GRANT} | DROP TABLE old",
        ),
    ],
    ids=["next staged", "dropped partner"],
)
def test_an_exchange_of_names_that_was_taken_back_leaves_the_past_open(sales, before, after):
    grant_only_the_table(sales)
    sales.run(f"CREATE TABLE new AS FROM sales | {before}")
    past = sales.past()
    sales.run(after)
    assert sales.amounts(past) == [10, 20]
