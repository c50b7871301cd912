"""A stored condition means the same for every reader, and sees what its transaction and the newest rights hold."""

import psycopg
import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, outcome
from tests.support.sessions import answer

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("word", ["user", "current_user", "current_role", "session_user"])
def test_a_keyword_is_no_column(sales, word):
    sales.run(f"""CREATE OR REPLACE TABLE sales AS FROM (VALUES ('{{0}}', 10), ('bob', 20)) v("{word}", amount);
        {ENABLE}; CREATE POLICY own ON sales USING ("{word}" = {word});
        CREATE VIEW hers AS SELECT amount FROM sales s WHERE s.{word} = {word}""")
    assert sales.amounts() == sales.amounts("hers") == [10]
    named = sales.admin.execute(f"SELECT DISTINCT {word}, lower({word}) FROM sales")
    assert (named.fetchall(), named.description[0].name) == ([("varve", "varve")], word)
    assert sales.ann.execute("DELETE FROM sales").rowcount == 1


def test_a_keyword_of_time_is_no_column_or_alias(sales):
    query = """SELECT current_date > '2020-01-01', localtimestamp > '2020-01-01', "current_date"
        FROM (SELECT 1 AS current_date, 2 AS localtimestamp) t"""
    assert answer(sales.admin, query) == [(True, True, 1)]


def test_duckdbs_dialect_refuses_a_policy_that_may_mean_either(sales):
    sales.run(f"""ALTER TABLE sales ADD "user" text DEFAULT '{{0}}'; {ENABLE} | SET dialect = 'duckdb'""")
    assert outcome(sales.admin, 'CREATE POLICY own ON sales USING ("user" = user)') == "42702"
    sales.run('CREATE POLICY own ON sales USING ("user" = current_user AND shop = 1)')
    assert sales.amounts() == [10]


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
@pytest.mark.parametrize(
    "condition",
    [
        "sold < '2026-07-01'",
        "'2026-07-01 00:00' > sold",
        "sold < timestamptz '2026-07-01'",
        "sold < '2026-06-30'::timestamptz + interval '24 hours'",
        "sold BETWEEN '2026-06-01' AND '2026-06-30 23:30'",
        "sold < coalesce(NULL::timestamptz, '2026-07-01')",
        "sold < ('{2026-07-01}'::timestamptz[])[1]",
        "sold < (ARRAY['2026-07-01', NULL]::timestamptz[])[1]",
        "sold < (SELECT max(t) FROM (VALUES ('2026-07-01'::timestamptz)) v(t))",
    ],
)
def test_a_quoted_time_is_read_in_its_makers_zone(sales, dialect, condition):
    sales.run(f"""SET dialect = '{dialect}' | SET TimeZone = 'Europe/Berlin' | CREATE OR REPLACE TABLE sales AS
          SELECT i::int AS amount, timestamptz '2026-06-30' + i * interval '1 hour' AS sold FROM range(48) r(i)
        | CREATE VIEW june AS SELECT amount FROM sales WHERE {condition}
        | {ENABLE}; CREATE POLICY early ON sales USING ({condition})""")
    for zone in "America/Los_Angeles", "Asia/Tokyo", "Europe/Berlin":
        for session, source in (sales.ann, "sales"), (sales.admin, "june"):
            session.execute(f"SET TimeZone = '{zone}'")
            assert outcome(session, f"SELECT count(*) FROM {source}") == [24], (zone, source)


BOUNDS = [
    "DATE '2026-07-01'",
    "TIMESTAMP '2026-07-01 00:00'",
    "'2026-06-30'::date + 1",
    "'2026-07-01'::text::timestamptz",
    "ANY (ARRAY[DATE '2026-07-01'])",
    "make_timestamptz(2026, 7, 1, 0, 0, 0)",
    "(SELECT DATE '2026-07-01')",
    "date_trunc('day', timestamptz '2026-07-01 12:00')",
]


@pytest.mark.parametrize("bound", BOUNDS)
def test_no_constant_of_a_policy_follows_its_reader(sales, bound):
    sales.run(f"""SET TimeZone = 'Europe/Berlin' | CREATE OR REPLACE TABLE sales AS
          SELECT i::int AS amount, timestamptz '2026-06-30' + i * interval '1 hour' AS sold FROM range(48) r(i)
        | {ENABLE}; CREATE POLICY early ON sales USING (sold < {bound})""")
    sales.ann.execute("SET TimeZone = 'America/Los_Angeles'")
    assert sales.amounts() == list(range(24))


HOURS = """CREATE OR REPLACE TABLE sales AS SELECT i::int AS amount, sold, sold::timestamp AS local, sold::date AS day,
    sold::timestamp::text AS written, ARRAY[sold] AS times
    FROM (SELECT i, timestamptz '2026-06-30' + i * interval '1 hour' AS sold FROM range(48) r(i))"""


@pytest.mark.parametrize(
    "condition",
    [
        "sold::date < '2026-07-01'",
        "extract(month FROM sold) = 6",
        "date_trunc('month', sold) = '2026-06-01'",
        "to_char(sold, 'MM') = '06'",
        "sold::text LIKE '2026-06%'",
        "sold + interval '1 month' < '2026-07-31'",
        "local < timestamptz '2026-07-01'",
        "day < timestamptz '2026-06-30 01:00'",
        "written::timestamptz < '2026-07-01'",
        "times::text LIKE '%2026-06%'",
        "to_json(sold)::text LIKE '%2026-06%'",
        """from_json(to_json(written), '"TIMESTAMPTZ"') < '2026-07-01'""",
        "list_transform(times, lambda t: month(t))[1] = 6",
        "list_transform(times, lambda t: month(t) = 6 AND pg_has_role(current_user, 'member'))[1]",
        "sold::date IN (SELECT t::date FROM night)",
        "sold < (SELECT day + 1 FROM days)",
        "EXISTS (SELECT FROM night WHERE date_trunc('day', t) = date_trunc('day', sold))",
    ],
)
def test_a_whole_condition_is_evaluated_in_its_makers_zone(sales, condition):
    sales.run(f"""SET TimeZone = 'Europe/Berlin' | {HOURS} | CREATE TABLE hours CLONE sales
        | CREATE TABLE night AS SELECT timestamptz '2026-06-30 01:00' AS t
        | CREATE VIEW days AS SELECT t::date AS day FROM night
        | {ENABLE}; CREATE POLICY early ON sales USING ({condition})""")
    for zone in "America/Los_Angeles", "Europe/Berlin", "Asia/Tokyo":
        sales.ann.execute(f"SET TimeZone = '{zone}'")
        assert sales.amounts() == list(range(24)), zone
        assert sales.ann.execute("DELETE FROM sales WHERE amount >= 23").rowcount == 1
        assert outcome(sales.ann, "INSERT INTO sales FROM hours WHERE amount = 24") == "42501"
        assert outcome(sales.ann, "INSERT INTO sales FROM hours WHERE amount = 23") is None
    assert sales.amounts("sales WHERE sold::date < '2026-07-01'") == list(range(17))


def test_each_policy_has_its_own_zone(sales):
    sales.run(f"""SET TimeZone = 'Europe/Berlin' | {HOURS} | {ENABLE}
        | CREATE POLICY early ON sales USING (sold::date = '2026-06-30') | SET TimeZone = 'Asia/Tokyo'
        | CREATE POLICY late ON sales AS RESTRICTIVE USING (sold::date = '2026-07-01')""")
    for zone in "UTC", "Europe/Berlin", "Asia/Tokyo":
        sales.ann.execute(f"SET TimeZone = '{zone}'")
        assert outcome(sales.ann, "INSERT INTO sales (sold) VALUES ('2026-06-30 14:00+00')") == "42501"
        assert outcome(sales.ann, "INSERT INTO sales (sold) VALUES ('2026-06-30 15:00+00')") is None
        assert sales.amounts("sales WHERE amount >= 0") == list(range(17, 24)), zone


@pytest.mark.parametrize(
    "condition", ["day = current_date", "day = localtimestamp::date", "age(day::timestamp) = interval '0'"]
)
def test_a_policys_today_is_its_makers(sales, condition):
    sales.run(f"""SET TimeZone = 'Etc/GMT+12' | CREATE OR REPLACE TABLE sales AS
          SELECT i::int AS amount, current_date + i::int AS day FROM range(-3, 4) r(i)
        | {ENABLE}; CREATE POLICY today ON sales USING ({condition})""")
    sales.ann.execute("SET TimeZone = 'Pacific/Kiritimati'; BEGIN")
    assert outcome(sales.ann, "SELECT day - (now() AT TIME ZONE 'Etc/GMT+12')::date FROM sales") == [0]


def test_a_views_cast_of_a_column_follows_the_reader(sales):
    sales.run("CREATE VIEW days AS SELECT t::date::text FROM (SELECT timestamptz '2026-07-01 01:00') v(t)")
    sales.ann.execute("SET TimeZone = 'America/Los_Angeles'")
    assert outcome(sales.ann, "FROM days") == ["2026-06-30"]


@pytest.mark.parametrize("name", ["'payroll'::regclass", "'payroll'"])
def test_a_regclass_keeps_its_table(sales, name):
    sales.run(f"""{PROTECT}; CREATE TABLE payroll (amount int); REVOKE WRITE ON SCHEMA {sales.schema} FROM {{0}}
        | CREATE POLICY clerks ON sales USING (has_table_privilege({name}, 'INSERT'))""")
    sales.ann.execute("CREATE TEMP TABLE payroll (amount int)")
    assert sales.amounts() == [10]
    sales.run("ALTER TABLE payroll RENAME TO wages; CREATE TABLE payroll (amount int) | GRANT WRITE ON payroll TO {0}")
    assert sales.amounts() == [10]
    sales.run("GRANT WRITE ON wages TO {0}")
    assert sales.amounts() == [10, 20]


@pytest.mark.parametrize(
    ("name", "seen"),
    [
        ("('{access}'::regclass[])[1]", []),
        ("(ARRAY['access', NULL]::regclass[])[1]", []),
        ("'acc' || 'ess'", "42P09"),
        ("'pg_temp.access'", "42P09"),
    ],
)
def test_no_other_name_of_a_table_is_found_in_the_readers_session(sales, name, seen):
    sales.run(f"""{ENABLE}; REVOKE WRITE ON SCHEMA {sales.schema} FROM {{0}};
        CREATE POLICY p ON sales USING (has_table_privilege({name}, 'INSERT'))""")
    sales.ann.execute("CREATE TEMP TABLE access (n int)")
    assert sales.amounts() == seen


def test_to_regclass_in_a_view_looks_its_name_up_at_each_read(sales):
    sales.run("CREATE VIEW v AS SELECT to_regclass('access')::text | ALTER TABLE access RENAME TO rights")
    assert outcome(sales.admin, "FROM v") == [None]


@pytest.mark.parametrize("listed", ["rolname FROM pg_roles", "usename FROM pg_user", "user_name FROM sys.users"])
def test_a_policy_sees_all_users(sales, listed):
    sales.run(f"""CREATE USER {{0}}_b PASSWORD 'p'; {ENABLE};
        CREATE POLICY left_over ON sales USING (if(shop = 1, 'gone', '{{0}}_b') NOT IN (SELECT {listed}))""")
    assert sales.amounts() == [10]
    assert f"{sales.name}_b" not in outcome(sales.ann, f"SELECT {listed}")


@pytest.mark.parametrize(
    "condition",
    [
        "shop::text LIKE current_setting('app.shop') || '%'",
        "starts_with(shop::text, current_setting('app.shop', true))",
        "EXISTS (SELECT FROM access a WHERE starts_with(sales.shop::text, a.shop || current_setting('app.none', true)))"
        " OR shop = 1",
    ],
)
def test_a_column_outlasts_the_folding_of_its_call(sales, condition):
    sales.run(f"{ENABLE}; CREATE POLICY own ON sales USING ({condition})")
    sales.ann.execute("SET app.shop = '1'")
    assert sales.amounts() == [10]


@pytest.mark.parametrize(
    ("condition", "seen"),
    [
        ("current_user = ANY (readers)", [1]),
        ("NOT current_user = ANY (readers)", [2, 5]),
        ("current_user <> ALL (readers)", [2, 5]),
        ("'c' < ANY (readers)", [1, 2, 4]),
        ("EXISTS (SELECT FROM access WHERE name = ANY (ARRAY[name])) AND 'zoe' = ALL (readers)", [2, 5]),
    ],
)
def test_a_policy_compares_with_an_array_of_its_row(sales, condition, seen):
    sales.run(f"""CREATE OR REPLACE TABLE sales (amount int, readers text[]);
        INSERT INTO sales VALUES (1, '{{{{0}},zoe}}'), (2, '{{zoe}}'), (3, NULL), (4, '{{zoe,NULL}}'), (5, '{{}}');
        {ENABLE}; CREATE POLICY listed ON sales USING ({condition})""")
    assert sales.amounts() == seen


@pytest.mark.parametrize("form", ["shop IN ({})", "shop = ({})", "({}) IS NULL OR shop = 1"])
def test_a_subquery_fails_only_for_a_column_that_it_needs(sales, form):
    hers = form.format("WITH hers AS (SELECT * FROM access) SELECT shop FROM hers")
    sales.run(f"{ENABLE}; CREATE POLICY own ON sales USING ({hers}) | ALTER TABLE access DROP asked_for")
    assert sales.amounts() == [10]
    sales.run("ALTER TABLE access DROP shop")
    assert sales.amounts() == "42703"


@pytest.mark.parametrize(
    ("statement", "amounts"),
    [
        ("MERGE INTO sales USING (SELECT 1) s ON false WHEN NOT MATCHED BY SOURCE THEN UPDATE SET amount = 0", [0, 0]),
        ("UPDATE sales SET amount = 0", [0, 0]),
        ("UPDATE sales SET amount = 0 WHERE _loaded_version > 0", [0, 20]),
    ],
)
def test_policies_for_select_count_only_if_a_column_is_read(sales, statement, amounts):
    sales.run(f"""{ENABLE}; CREATE POLICY sees ON sales FOR SELECT USING (shop = 1);
        CREATE POLICY changes ON sales FOR UPDATE USING (true)""")
    sales.ann.execute(statement)
    assert outcome(sales.admin, "SELECT amount FROM sales ORDER BY shop") == amounts


@pytest.mark.parametrize("source", ["access", "through"])
def test_a_check_sees_the_transactions_own_inserts(sales, source):
    sales.run(f"""CREATE VIEW through AS FROM access; {ENABLE}; CREATE POLICY own ON sales USING (true)
        WITH CHECK (shop IN (SELECT shop FROM {source}) AND shop NOT IN (SELECT asked_for FROM {source}))""")
    for row, shop, refusal in ("3, 9", 3, None), ("9, 1", 1, "42501"):
        sales.ann.execute("BEGIN")
        sales.ann.execute(f"INSERT INTO access VALUES ('', {row})")
        assert outcome(sales.ann, f"INSERT INTO sales VALUES ({shop}, 0, 0)") == refusal
        sales.ann.execute("ROLLBACK")


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO sales VALUES (7, 0, 0)",
        "INSERT INTO sales SELECT 7, 0, 0",
        "UPDATE sales SET shop = 7 WHERE shop = 1",
    ],
)
def test_a_write_conflicts_over_what_its_policy_read(sales, write):
    sales.run(f"""{ENABLE}; CREATE POLICY sees ON sales FOR SELECT USING (true);
        CREATE POLICY adds ON sales FOR INSERT WITH CHECK (shop NOT IN (SELECT shop FROM sales));
        CREATE POLICY moves ON sales FOR UPDATE USING (true) WITH CHECK (shop NOT IN (SELECT shop FROM sales))""")
    sales.ann.execute("BEGIN")
    sales.ann.execute(write)
    with sales.connect(sales.name) as other:
        other.execute("INSERT INTO sales VALUES (7, 0, 0)")
    assert outcome(sales.ann, "COMMIT") == "40001"


@pytest.mark.parametrize("last", ["SELECT amount FROM sales", "COMMIT"])
@pytest.mark.parametrize(
    "condition",
    [
        "pg_has_role('{0}_r', 'member')",
        "has_table_privilege('sales', 'TRUNCATE')",
        "EXISTS (SELECT FROM pg_auth_members WHERE roleid = '{0}_r'::regrole)",
        "EXISTS (SELECT FROM sys.grants WHERE scope = 'role')",
    ],
)
def test_a_revocation_reaches_a_condition_that_asks_about_rights(sales, condition, last):
    sales.run(f"""CREATE ROLE {{0}}_r; GRANT {{0}}_r TO {{0}}; REVOKE WRITE ON SCHEMA {sales.schema} FROM {{0}};
        GRANT DELETE ON sales TO {{0}}; GRANT TRUNCATE ON sales TO {{0}}_r
        | {PROTECT}; CREATE POLICY every_shop ON sales USING ({condition})""")
    sales.ann.execute("BEGIN")
    assert sales.ann.execute("DELETE FROM sales WHERE shop = 2").rowcount == 1
    sales.run("REVOKE {0}_r FROM {0}")
    assert outcome(sales.ann, last) == "40001"
    sales.ann.execute("ROLLBACK")
    assert (sales.amounts(), outcome(sales.admin, "SELECT count(*) FROM sales")) == ([10], [2])


def test_a_transaction_reads_on_if_its_conditions_keep_their_answers(sales):
    sales.run(f"CREATE ROLE {{0}}_r; {PROTECT} | CREATE POLICY other ON sales USING (pg_has_role('{{0}}_r', 'member'))")
    sales.ann.execute("BEGIN")
    assert sales.amounts() == [10]
    sales.run("CREATE ROLE {0}_s; GRANT {0}_s TO {0}")
    assert sales.amounts() == [10]
    sales.ann.execute("COMMIT")


@pytest.mark.parametrize("role", ["{0}_r", "{0}"])
def test_a_role_that_a_policy_names_cannot_be_dropped(sales, role):
    sales.run(f"""CREATE ROLE {{0}}_r; GRANT {{0}}_r TO {{0}}; {ENABLE}; CREATE POLICY everyone ON sales USING (true);
        CREATE POLICY one_shop ON sales AS RESTRICTIVE TO {role} USING (shop = 1)""")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        sales.run(f"DROP ROLE {role}")
    assert sales.amounts() == [10]
    sales.run(f"DROP POLICY one_shop ON sales; DROP ROLE {role}")


@pytest.mark.parametrize(
    "role", ["'{0}_r'", "'{0}_r'::regrole", "'{0}_r'::text", "CURRENT_USER, '{0}_r'::name", "to_regrole('{0}_r')"]
)
def test_a_condition_keeps_the_role_that_it_names(sales, role):
    sales.run(f"""CREATE ROLE {{0}}_r; GRANT {{0}}_r TO {{0}}; {ENABLE};
        CREATE POLICY p ON sales USING (shop = 1 OR NOT pg_has_role({role}, 'member'))""")
    assert (outcome(sales.admin, f"DROP ROLE {sales.name}_r"), sales.amounts()) == ("2BP01", [10])
    sales.run("DROP TABLE sales | DROP ROLE {0}_r; CREATE ROLE {0}_r | UNDROP TABLE sales")
    assert sales.amounts() == "42704"


def test_a_namesake_of_a_role_that_a_policys_view_names_opens_nothing(sales):
    sales.run(f"""CREATE ROLE {{0}}_r; GRANT {{0}}_r TO {{0}}; CREATE VIEW v AS SELECT pg_has_role('{{0}}_r', 'member');
        {ENABLE}; CREATE POLICY p ON sales USING (shop = 1 OR NOT (FROM v))""")
    assert sales.amounts() == [10]
    sales.run("DROP ROLE {0}_r; CREATE ROLE {0}_r")
    assert (sales.amounts(), outcome(sales.ann, "FROM v")) == ("42704", [False])


def test_a_condition_does_not_name_its_maker(sales):
    sales.run("CREATE ROLE {0}_r; GRANT ADMIN ON sales TO {0}")
    sales.ann.execute(f"CREATE POLICY p ON sales USING (pg_has_role('{sales.name}_r', 'member'))")
    assert outcome(sales.admin, f"DROP USER {sales.name}") is None


def test_a_dropped_table_is_closed_once_its_restricted_role_is_gone(sales):
    sales.run(f"""CREATE ROLE {{0}}_r; GRANT {{0}}_r TO {{0}}; {ENABLE}; CREATE POLICY everyone ON sales USING (true);
        CREATE POLICY one_shop ON sales AS RESTRICTIVE TO {{0}}_r USING (shop = 1)""")
    past = sales.past()
    sales.run("DROP TABLE sales | DROP ROLE {0}_r; CREATE ROLE {0}_r; GRANT {0}_r TO {0}")
    assert sales.amounts(past) == "42501"
    sales.run("UNDROP TABLE sales")
    assert sales.amounts() == "42501"
    sales.run("ALTER POLICY one_shop ON sales TO {0}_r")
    assert sales.amounts() == [10]


def test_todays_date_is_the_makers_also_beside_an_array(sales):
    # These zones are 25 hours apart, so the maker's date is always the later.
    sales.run(f"""SET timezone = 'Pacific/Kiritimati' | CREATE OR REPLACE TABLE sales AS
        SELECT 10 AS amount, ARRAY[current_date] AS days; {ENABLE};
        CREATE POLICY p ON sales USING (current_date < ANY (days))""")
    sales.ann.execute("SET timezone = 'Pacific/Pago_Pago'")
    assert sales.amounts() == []


@pytest.mark.xfail(strict=True, reason="bug 7034")
def test_the_catalog_shows_a_condition_with_todays_names(sales):
    sales.run(f"{ENABLE}; CREATE POLICY own ON sales USING (shop = 1)")
    sales.run("ALTER TABLE sales RENAME shop TO old_shop; ALTER TABLE sales RENAME origin TO shop")
    [(shown,)] = answer(sales.admin, f"SELECT qual FROM pg_policies WHERE schemaname = '{sales.schema}'")
    assert outcome(sales.admin, f"SELECT amount FROM sales WHERE {shown}") == sales.amounts() == [10]
