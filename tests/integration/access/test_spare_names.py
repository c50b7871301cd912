"""Staging and backup names tie tables into a family, and are protected, like any other name."""

import psycopg
import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, Sales, outcome
from tests.support.bucket import Bucket
from tests.support.policy_model import swap
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 1}
DISABLE = "ALTER TABLE sales DISABLE ROW LEVEL SECURITY"
GRANT = "GRANT SELECT ON sales TO {0}"
RENAMES = "CREATE TABLE new AS FROM sales; ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales"
REBUILD = f"{RENAMES}; {GRANT} | DROP TABLE old"
AS_VIEW = REBUILD.replace("TABLE new AS FROM sales", "VIEW new AS SELECT 1 AS amount")
EXCHANGE = "ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales; ALTER TABLE old RENAME TO new"
TAKEN_BACK = f"{RENAMES} | DROP TABLE sales; ALTER TABLE old RENAME TO sales"
REBUILD_ANOTHER = f"CREATE TABLE sales (x int); {GRANT} | {REBUILD}".replace("sales", "items")


def grant_only_the_table(sales):
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT ON sales, access TO {{0}}")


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
def test_a_stranger_under_a_passing_name_closes_the_past_until_it_is_granted(sales, rebuild, stranger):
    sales.run("CREATE TABLE other (x int); CREATE TABLE staged AS FROM sales")
    sales.run("DROP TABLE sales; ALTER TABLE staged RENAME TO sales")
    grant_only_the_table(sales)
    past = sales.past()
    sales.run(rebuild)
    assert sales.amounts(past) == [10, 20]
    sales.run(stranger)
    assert sales.amounts(past) == "42501"
    sales.run(f"GRANT SELECT ON {stranger.split()[-1]} TO {{0}}")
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
    "since", ["SELECT 1", "CREATE OR REPLACE TABLE sales AS FROM sales", "DROP TABLE sales | UNDROP TABLE sales"]
)
def test_a_table_that_was_opened_is_rebuilt_through_its_protected_backups_name(sales, since):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | DROP TABLE old | {DISABLE} | {since} | {REBUILD} | {REBUILD}")
    assert sales.amounts() == [10, 20]


@pytest.mark.parametrize("rest", ["SELECT 1", "CREATE TABLE next (x int); ALTER TABLE next RENAME TO items"])
def test_another_table_takes_a_protected_backups_name_once_it_is_opened(sales, rest):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | DROP TABLE old | CREATE TABLE items (x int)")
    move = f"ALTER TABLE items RENAME TO old; {rest}"
    assert outcome(sales.admin, move) == "55000"
    sales.run(DISABLE.replace("sales", "items"))
    assert outcome(sales.admin, move) is None


@pytest.mark.parametrize("before", ["SELECT 1", "DROP TABLE old"])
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
        "; CREATE TABLE staging (x int); CREATE TABLE new (shop int) | DROP TABLE sales;"
        f" ALTER TABLE new RENAME TO sales | {PROTECT} | DROP TABLE sales",
    ],
    ids=["swapped", "created and moved", "created and dropped", "swapped and dropped"],
)
def test_a_policy_closes_the_past_of_a_staging_name_that_is_in_use_again(sales, later):
    sales.run("CREATE TABLE staging AS FROM sales")
    staged = sales.past().replace("sales", "staging")
    sales.run(f"DROP TABLE sales; ALTER TABLE staging RENAME TO sales{later}")
    assert sales.amounts(staged) == "42501"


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


def test_the_next_staged_table_needs_the_grant_if_earlier_ones_had_it_there(sales):
    grant_only_the_table(sales)
    stage = "CREATE TABLE staging AS FROM sales"
    publish = f"GRANT SELECT ON staging TO {{0}} | DROP TABLE sales; ALTER TABLE staging RENAME TO sales; {stage}"
    sales.run(f"{stage} | {publish}")
    past = sales.past()
    sales.run(publish)
    assert sales.amounts(past) == "42501"
    sales.run("GRANT SELECT ON staging TO {0}")
    assert sales.amounts(past) == [10, 20]
    sales.run("REVOKE ALL ON sales FROM {0}")
    assert sales.amounts(past) == "42501"


def test_a_protected_stranger_under_a_staging_name_closes_the_past(sales):
    rebuild = "CREATE TABLE new AS FROM sales | DROP TABLE sales; ALTER TABLE new RENAME TO sales"
    sales.run(rebuild)
    past = sales.past()
    sales.run(f"{rebuild} | CREATE TABLE new (x int); ALTER TABLE new ENABLE ROW LEVEL SECURITY")
    assert sales.amounts(past) == "42501"


def test_an_opened_table_takes_a_protected_name_only_once_that_is_free(sales):
    sales.run(f"{PROTECT} | {RENAMES}; {PROTECT} | {DISABLE}")
    assert outcome(sales.admin, f"DROP TABLE old; {RENAMES}") == "55000"
    sales.run(f"DROP TABLE old | {RENAMES}")


@pytest.mark.parametrize(("spare", "seen"), [("pay_old", [10, 20]), ("old", "42501")])
def test_a_protected_table_closes_the_past_of_one_whose_backup_name_it_shares(sales, spare, seen):
    past = sales.past()
    sales.run(REBUILD)
    rebuild = f"CREATE TABLE sales (x int); {ENABLE} | {RENAMES}; {ENABLE} | DROP TABLE old"
    sales.run(rebuild.replace("sales", "pay").replace("old", spare))
    assert sales.amounts(past) == seen


@pytest.mark.parametrize(("later", "today"), [("SELECT 1", [10]), (f"DROP POLICY own ON sales; {PROTECT}", [20])])
def test_a_column_that_was_renamed_since_matches_no_other_tables(sales, later, today):
    sales.run(PROTECT)
    past = sales.past()
    sales.run("ALTER TABLE sales RENAME TO away | CREATE OR REPLACE TABLE away AS FROM away")
    sales.run(f"{swap('away', 'shop', 'origin')} | ALTER TABLE away RENAME TO sales | UNDROP TABLE away | {later}")
    assert sales.amounts() == today
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize(
    "closing",
    [
        f"{GRANT} | REVOKE ALL ON sales FROM {{0}}",
        "SELECT 1",
        f"{GRANT} | ALTER TABLE sales RENAME TO moved | REVOKE ALL ON moved FROM {{0}}",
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


@pytest.mark.parametrize(
    ("before", "after", "seen"),
    [
        (
            "SELECT 1",
            f"{EXCHANGE}; {GRANT} | {EXCHANGE} | DROP TABLE new; CREATE TABLE new AS FROM sales"
            f" | DROP TABLE sales; ALTER TABLE new RENAME TO sales; {GRANT}; CREATE TABLE new (x int)",
            "42501",
        ),
        (
            f"{EXCHANGE}; {ENABLE} | {EXCHANGE}; ALTER TABLE sales DISABLE ROW LEVEL SECURITY | DROP TABLE new",
            f"ALTER TABLE sales RENAME TO old | CREATE TABLE sales AS FROM old; {GRANT} | DROP TABLE old",
            [10, 20],
        ),
    ],
    ids=["next staged", "dropped partner"],
)
def test_an_exchange_of_names_counts_unless_it_ended_before_the_version(sales, before, after, seen):
    grant_only_the_table(sales)
    sales.run(f"CREATE TABLE new AS FROM sales | {before}")
    past = sales.past()
    sales.run(after)
    assert sales.amounts(past) == seen


@pytest.mark.parametrize("hook", [GRANT, f"{GRANT}; {PROTECT}"])
def test_dbts_rebuilds_keep_every_version_open(sales, hook):
    grant_only_the_table(sales)
    sales.run(hook)
    pasts = []
    for _ in range(4):
        pasts.append(sales.past())
        sales.run(f"{RENAMES}; {hook}")
        pasts.append(sales.past())
        sales.run("DROP TABLE old")
    assert [sales.amounts(past) for past in pasts] == [sales.amounts()] * 8
    assert 10 in sales.amounts()


def test_a_grant_on_the_schema_does_not_outlast_a_move_of_the_rebuilt_table(sales):
    past = sales.past()
    sales.run(f"{RENAMES} | DROP TABLE old")
    assert sales.amounts(past) == [10, 20]
    sales.run("CREATE SCHEMA hidden_{0} | ALTER TABLE sales SET SCHEMA hidden_{0}")
    assert sales.amounts(past) == "42501"


def test_joining_a_role_late_skips_no_name(sales):
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; CREATE ROLE r_{{0}}; GRANT SELECT ON sales TO r_{{0}}")
    sales.run(f"{RENAMES} | GRANT r_{{0}} TO {{0}}")
    backup = sales.past().replace("sales", "old")
    sales.run("DROP TABLE old")
    assert sales.amounts(backup) == "42501"


def test_a_rename_of_columns_in_a_table_between_opens_no_other_column(sales):
    grant = "GRANT SELECT (amount) ON sales TO {0}"
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; {grant}")
    past = sales.past()
    sales.run(f"{RENAMES} | DROP TABLE old | {swap('sales', 'amount', 'shop')} | {RENAMES} | {grant}")
    sales.run(f"{grant.replace('sales', 'old')} | DROP TABLE old")
    assert (sales.amounts(), sales.amounts(past)) == ([1, 2], "42501")


@pytest.mark.parametrize(
    ("later", "cause"),
    [
        (f"{REBUILD} | {ENABLE}", "other row policies"),
        (f"{RENAMES} | DROP TABLE old", "may not read the last table"),
        (f"DROP TABLE sales | CREATE TABLE sales (x int); {GRANT}", "a new table was created"),
    ],
)
def test_a_refusal_names_its_cause_and_the_way_round_it(sales, later, cause):
    grant_only_the_table(sales)
    past = sales.past()
    sales.run(later)
    with pytest.raises(
        psycopg.errors.InsufficientPrivilege, match=f"needs ADMIN, because .*{cause}.*CREATE OR REPLACE"
    ):
        sales.ann.execute(f"FROM {past}")
