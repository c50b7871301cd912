"""Grants and policies where tables are rebuilt by renames, dropped and undropped."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, Sales, outcome
from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket
from tests.support.cluster import wait_until
from tests.support.policy_model import swap

CLUSTER_OPTIONS = {"workers": 1}
RENAMES = "CREATE TABLE new AS FROM sales; ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales"
SOLD = "CREATE POLICY sold ON sales AS RESTRICTIVE USING (amount > 0)"
BY_NAME = f"""SET dialect = 'duckdb' | CREATE VIEW hers AS SELECT shop FROM access WHERE name = current_user
    | {ENABLE}; CREATE POLICY own ON sales USING (shop IN (FROM hers))"""


def test_a_restored_database_undrops_a_table_that_it_never_changed(cluster, make_cluster):
    cluster.sql("CREATE TABLE quiet AS SELECT 1 AS x")
    cluster.sql("CREATE TABLE later (x int)")
    cluster.varve("backup", "--to", "s3://backups/quiet")
    assert restore(cluster, "s3://backups/quiet", "s3://restored/quiet").returncode == 0
    with make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("quiet")).connect() as copy:
        assert outcome(copy, "SELECT readable FROM sys.history WHERE table_name = 'quiet'") == [False]
        copy.execute("DROP TABLE quiet")
        assert outcome(copy, "UNDROP TABLE quiet") is None
        assert outcome(copy, "FROM quiet") == [1]


@pytest.mark.parametrize(
    "closing", ["REVOKE READ ON SCHEMA {} FROM {}", "ALTER TABLE access ENABLE ROW LEVEL SECURITY"]
)
def test_a_stranger_under_the_same_backup_name_closes_the_past(sales, closing):
    sales.run(f"{closing.format(sales.schema, sales.name)}; GRANT SELECT ON sales TO {{0}}")
    past = sales.past()
    sales.run(f"{RENAMES}; GRANT SELECT ON sales TO {{0}} | DROP TABLE old")
    assert sales.amounts(past) == [10, 20]
    sales.run("ALTER TABLE access RENAME TO old | DROP TABLE old")
    assert sales.amounts(past) == "42501"


def test_a_reader_does_not_open_the_past_with_a_successor_of_her_own(sales):
    past = sales.past()
    sales.run(f"{RENAMES} | DROP TABLE old | {PROTECT} | ALTER TABLE sales RENAME TO orders")
    sales.ann.execute("CREATE TABLE sales (x int)")
    sales.ann.execute("CREATE OR REPLACE TABLE sales (x int)")
    assert sales.amounts(past) == "42501"


def test_a_readers_table_that_once_had_the_name_does_not_stand_in(sales):
    sales.run("ALTER TABLE access RENAME TO rights")
    sales.ann.execute("CREATE TABLE mine AS SELECT current_user AS name, 2 AS shop")
    sales.ann.execute("ALTER TABLE mine RENAME TO access")
    sales.ann.execute("ALTER TABLE access RENAME TO mine")
    sales.run(f"CREATE TABLE access AS FROM rights | {BY_NAME} | DROP TABLE access")
    sales.ann.execute("ALTER TABLE mine RENAME TO access")
    assert sales.amounts() == "42P01"


def test_a_policys_view_follows_a_table_that_the_transaction_has_replaced(sales):
    sales.run(f"{BY_NAME} | GRANT ADMIN ON access TO {{0}}")
    sales.ann.execute("BEGIN")
    sales.ann.execute("CREATE OR REPLACE TABLE access AS FROM access")
    assert sales.amounts() == [10]


def test_columns_are_dropped_in_the_written_order(sales):
    sales.run(f"{ENABLE}; CREATE POLICY home ON sales USING (shop = origin)")
    assert outcome(sales.admin, "ALTER TABLE sales DROP origin CASCADE, DROP shop") is None


def test_grants_on_columns_keep_the_past_of_a_rebuilt_table_open(sales):
    grant = "GRANT SELECT (amount) ON sales TO {0}"
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; {grant}")
    past = sales.past()
    sales.run(f"{RENAMES} | {grant}")
    sales.run("DROP TABLE old")
    assert sales.amounts(past) == sales.amounts() == [10, 20]


def test_a_policy_reaches_the_past_through_a_rebuild_under_another_name(sales):
    past = sales.past()
    sales.run(f"{RENAMES} | DROP TABLE old | ALTER TABLE sales RENAME TO orders")
    sales.run(f"{RENAMES} | DROP TABLE old".replace("sales", "orders").replace("old", "spare"))
    sales.run(ENABLE.replace("sales", "orders"))
    assert sales.amounts(past) == "42501"


def test_a_revocation_on_all_tables_reaches_one_that_its_transaction_has_dropped(sales):
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT ON sales TO {{0}}")
    past = sales.past()
    sales.run("BEGIN")
    sales.run(f"DROP TABLE sales | REVOKE ALL ON ALL TABLES IN SCHEMA {sales.schema} FROM {{0}} | COMMIT")
    assert sales.amounts(past) == "42501"
    sales.run("UNDROP TABLE sales")
    assert sales.amounts() == "42501"


def test_the_same_words_for_another_column_are_another_condition(sales):
    sales.run(PROTECT)
    past = sales.past()
    sales.run(f"{RENAMES}; {PROTECT} | DROP TABLE old")
    sales.run("ALTER TABLE access RENAME shop TO former | ALTER TABLE access RENAME asked_for TO shop")
    sales.run(f"DROP POLICY own ON sales; {PROTECT}")
    assert sales.amounts() == [20]
    assert sales.amounts(past) in ([20], "42501")


@pytest.mark.parametrize(
    ("condition", "between", "past"),
    [
        ("shop IN (SELECT shop FROM access)", "ALTER TABLE access DROP name, ADD note TEXT", [10]),
        ("shop IN (SELECT shop FROM access)", "SET timezone = 'Asia/Tokyo'", [10]),
        ("shop IN (SELECT b FROM access x(a, b))", "ALTER TABLE access DROP name", "42501"),
        ("shop = extract(day FROM to_timestamp(80000))", "SET timezone = 'Asia/Tokyo'", "42501"),
        ("shop = 1", swap("sales", "shop", "origin"), "42501"),
        ("shop = 1", "CREATE POLICY adds ON sales FOR INSERT WITH CHECK (true)", [10]),
    ],
)
def test_the_same_words_are_the_same_condition_while_they_mean_the_same(sales, condition, between, past):
    own = f"CREATE POLICY own ON sales USING ({condition})"
    hook = f"{ENABLE}; {SOLD}; {own}"
    sales.run(hook)
    first = sales.past()
    sales.run(f"{RENAMES}; {hook} | DROP TABLE old")
    assert sales.amounts(first) == [10]
    sales.run(f"DROP POLICY own ON sales | {between} | {own}")
    assert sales.amounts() == ([20] if past == "42501" else [10])
    assert sales.amounts(first) == past


def test_the_order_of_policies_closes_no_past(sales):
    sales.run(f"{PROTECT}; {SOLD}")
    past = sales.past()
    sales.run(f"{RENAMES}; {SOLD}; {PROTECT} | DROP TABLE old")
    assert sales.amounts(past) == [10]


def test_a_revocation_reaches_the_past_of_a_swapped_view(sales):
    make = "CREATE VIEW {0} AS SELECT 10 AS amount; GRANT SELECT ON {0} TO " + sales.name
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; {make.format('shown')}")
    past = sales.past().replace("sales", "shown")
    sales.run(f"{make.format('new')}; ALTER VIEW shown RENAME TO old; ALTER VIEW new RENAME TO shown")
    assert sales.amounts(past) == [10]
    sales.run("REVOKE ALL ON shown FROM {0} | DROP VIEW old")
    assert sales.amounts(past) == "42501"


def test_a_grant_on_another_column_of_the_successor_opens_no_past(sales):
    grant = "GRANT SELECT (amount) ON sales TO {0}"
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; {grant}")
    past = sales.past()
    sales.run(f"{RENAMES} | DROP TABLE old | {swap('sales', 'amount', 'shop')} | {grant}")
    assert sales.amounts(past) == "42501"


def test_a_reader_who_has_had_the_free_name_does_not_hide_the_successor(sales):
    past = sales.past()
    sales.run("CREATE TABLE new AS FROM sales | DROP TABLE sales")
    sales.ann.execute("CREATE TABLE sales (x int)")
    sales.ann.execute("DROP TABLE sales")
    sales.run(f"ALTER TABLE new RENAME TO sales | {PROTECT}")
    assert sales.amounts(past) == "42501"


def test_successors_count_after_they_are_collected_and_the_cluster_restarts(make_cluster):
    cluster = make_cluster(workers=1, gc_interval="100ms")
    rebuild = f"{RENAMES.replace(';', ' |')} | DROP TABLE old | ALTER TABLE sales SET (retention = '0s')"
    cases = []
    for ending, seen in [(f"{PROTECT} | DROP TABLE sales", "42501"), (rebuild, [10, 20])]:
        sales = Sales(cluster)
        cases.append((sales, sales.past(), seen))
        sales.run(f"{rebuild} | {rebuild} | ALTER TABLE sales RENAME TO orders")
        (key,) = outcome(sales.admin, f"SELECT object_key FROM sys.files WHERE table_name = '{sales.schema}.orders'")
        sales.run(ending.replace("sales", "orders"))
        wait_until(lambda key=key: not Bucket(cluster, "varve").list(f"db/{key}"), "the table to be collected")
    cluster.down()
    cluster.up()
    for sales, past, seen in cases:
        assert outcome(sales.connect(sales.name), f"SELECT amount FROM {past} ORDER BY 1") == seen


def test_the_changes_of_a_restore_follow_a_rename_past_an_undrop(sales):
    first = sales.admin.info.parameter_status("varve.version")
    sales.run("DROP TABLE sales | UNDROP TABLE sales | ALTER TABLE sales RENAME amount TO cents")
    sales.run(f"INSERT INTO sales VALUES (3, 30, 3) | RESTORE TABLE sales TO VERSION {first}")
    last = int(sales.admin.info.parameter_status("varve.version"))
    assert sales.amounts(f"table_changes('sales', {last - 1}, {last})") == [30]


GRANT_AMOUNT = "GRANT SELECT (amount) ON sales TO {0}"
REVOKE_AMOUNT = "REVOKE SELECT (amount) ON sales FROM {0}"
UNDROP = "DROP TABLE sales | UNDROP TABLE sales"
REPLACE = "CREATE OR REPLACE TABLE sales AS FROM sales"
ADD_AND_REVOKE = f"ALTER TABLE sales ADD amount int | {REVOKE_AMOUNT} | "


@pytest.mark.parametrize(
    ("since", "seen"),
    [
        (f"{UNDROP} | ", [10, 20]),
        (f"{UNDROP}; ", [10, 20]),
        (f"{UNDROP} | {UNDROP} | ", [10, 20]),
        (f"{UNDROP} | ALTER TABLE sales DROP amount | ", "42501"),
        (f"ALTER TABLE sales DROP origin | {UNDROP} | {swap('sales', 'shop', 'amount')} | ", [10, 20]),
        (f"ALTER TABLE sales DROP amount | {UNDROP} | {ADD_AND_REVOKE}", "42501"),
        (f"{UNDROP}; ALTER TABLE sales DROP amount; {ADD_AND_REVOKE}", "42501"),
        (f"ALTER TABLE sales RENAME amount TO a | {UNDROP} | ALTER TABLE sales DROP a | {ADD_AND_REVOKE}", "42501"),
        (f"{REPLACE} | {GRANT_AMOUNT} | {UNDROP} | ", "42501"),
        (f"{UNDROP} | {REPLACE} | {GRANT_AMOUNT} | ", "42501"),
        (f"{UNDROP}; {REPLACE} | {GRANT_AMOUNT} | ", "42501"),
    ],
    ids=[
        *["once", "at once", "twice", "column dropped", "swapped"],
        *["revoked", "revoked after one transaction", "revoked by an older name"],
        *["replaced first", "replaced", "in one"],
    ],
)
def test_a_restore_past_an_undrop_keeps_grants_on_columns(sales, since, seen):
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; {GRANT_AMOUNT}")
    first = sales.admin.info.parameter_status("varve.version")
    sales.run(f"{since}RESTORE TABLE sales TO VERSION {first}")
    assert sales.amounts() == seen
    assert outcome(sales.ann, "SELECT shop FROM sales") not in ([1, 2], [2, 1])


def test_a_restore_past_an_undrop_keeps_later_options_and_can_be_undone(sales):
    first = sales.admin.info.parameter_status("varve.version")
    sales.run(f"REVOKE READ ON SCHEMA {sales.schema} FROM {{0}} | {UNDROP} | COMMENT ON TABLE sales IS 'later'")
    sales.run(f"ALTER TABLE sales ADD fee int DEFAULT 3; {GRANT_AMOUNT.replace('amount', 'amount, fee')}")
    second = sales.admin.info.parameter_status("varve.version")
    sales.run(f"RESTORE TABLE sales TO VERSION {first}")
    assert outcome(sales.admin, "SELECT obj_description('sales'::regclass)") == ["later"]
    sales.run(f"RESTORE TABLE sales TO VERSION {second}")
    assert outcome(sales.ann, "SELECT amount + fee FROM sales ORDER BY 1") == [13, 23]


@pytest.mark.parametrize("then", [" | ", "; "])
def test_a_policy_from_just_before_the_drop_governs_the_past(sales, then):
    past = sales.past()
    sales.run(f"{PROTECT}{then}DROP TABLE sales")
    assert sales.amounts(past) == [10]


@pytest.mark.parametrize(
    ("before", "seen"),
    [
        (ENABLE, []),
        (
            f"{PROTECT}; ALTER TABLE access RENAME TO was; CREATE TABLE access AS SELECT '{{0}}' AS name, 2 AS shop",
            [10],
        ),
        (f"CREATE OR REPLACE TABLE sales AS SELECT origin, shop, amount FROM sales; {PROTECT}", [10]),
        (f"{PROTECT} | ALTER POLICY own ON sales USING (shop = 2)", [20]),
        (f"{PROTECT}; CREATE POLICY wide ON sales USING (true) | DROP POLICY wide ON sales", [10]),
        (f"{PROTECT} | DROP POLICY own ON sales", []),
        (f"DROP TABLE sales | UNDROP TABLE sales; {PROTECT}", [10]),
        (f"{ENABLE}; ALTER TABLE sales ADD mine bool; CREATE POLICY own ON sales USING (mine)", []),
        (f"{PROTECT} | ALTER TABLE sales DISABLE ROW LEVEL SECURITY", [10]),
    ],
    ids=[
        "enabled",
        "source renamed",
        "replaced",
        "altered",
        "withdrawn",
        "none left",
        "undropped",
        "new column",
        "disabled",
    ],
)
def test_a_drop_keeps_what_its_transaction_has_closed(sales, before, seen):
    past = sales.past()
    sales.run(f"{before}; DROP TABLE sales")
    assert sales.amounts(past) == seen
    sales.run("UNDROP TABLE sales")
    assert sales.amounts() == seen


@pytest.mark.parametrize(
    "after",
    [
        "ALTER TABLE access RENAME TO was; CREATE TABLE access AS SELECT '{0}' AS name, 2 AS shop",
        swap("access", "shop", "asked_for"),
        "CREATE OR REPLACE TABLE access AS SELECT asked_for, shop, name FROM access",
        f"{swap('access', 'shop', 'asked_for')}; DROP TABLE access CASCADE | UNDROP TABLE access",
    ],
    ids=["renamed", "columns swapped", "replaced", "dropped"],
)
def test_a_policy_from_just_before_the_drop_follows_its_source(sales, after):
    past = sales.past()
    sales.run(f"{PROTECT}; DROP TABLE sales; {after}")
    assert sales.amounts(past) == [10]
    sales.run("UNDROP TABLE sales")
    assert sales.amounts() == [10]


@pytest.mark.parametrize(
    ("again", "seen"),
    [(PROTECT, [10]), (f"{ENABLE}; CREATE POLICY own ON sales USING (shop = 2)", "42501"), (ENABLE, [])],
    ids=["same", "other", "none"],
)
@pytest.mark.parametrize(
    "rebuild",
    [
        "DROP POLICY own ON sales; DROP TABLE sales; CREATE TABLE sales (shop int, amount int)",
        f"{RENAMES}; DROP POLICY own ON old; DROP TABLE old",
    ],
    ids=["created", "swapped"],
)
def test_a_policy_that_a_rebuild_drops_and_gives_again_leaves_the_past_open(sales, rebuild, again, seen):
    sales.run(PROTECT)
    past = sales.past()
    sales.run(f"{rebuild}; {again}")
    assert sales.amounts(past) == seen


def test_a_policy_from_just_before_the_drop_outlasts_a_checkpoint(make_cluster):
    cluster = make_cluster(workers=1, gc_interval="100ms")
    sales = Sales(cluster)
    past = sales.past()
    sales.run(f"{PROTECT}; DROP TABLE sales")
    while not Bucket(cluster, "varve").list("db/meta/truncated/"):
        sales.run("ALTER TABLE access SET (file_rows = 10)")
    cluster.down()
    cluster.up()
    with sales.connect(sales.name) as sales.ann:
        assert sales.amounts(past) == [10]
