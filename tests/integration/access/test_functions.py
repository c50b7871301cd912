"""Users' functions beside rights, caches and the past. tests/dialect/cases/sql_functions.sql has what they compute."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, outcome
from tests.integration.store.test_backup import restore
from tests.support.bucket import Bucket
from tests.support.sessions import answer, version

CLUSTER_OPTIONS = {"workers": 1}
MASK = "CREATE OR REPLACE FUNCTION mask(x int) RETURNS int LANGUAGE sql RETURN {}"


def test_everyone_calls_it_and_only_its_admin_changes_it(sales):
    sales.run(f"{MASK.format('x / 10')}; REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}")
    assert outcome(sales.ann, "SELECT mask(25)") == [2]
    assert outcome(sales.ann, MASK.replace("mask", "own").format("x")) == "42501"
    sales.run(f"GRANT CREATE ON SCHEMA {sales.schema} TO {{0}}")
    assert outcome(sales.ann, MASK.format("x")) == outcome(sales.ann, "DROP FUNCTION mask") == "42501"
    sales.ann.execute(f"{MASK.replace('mask', 'own').format('x')}; DROP FUNCTION own")
    assert outcome(sales.ann, 'FROM "mask()"') == "42P01"
    assert outcome(sales.admin, "SELECT relname FROM pg_class WHERE relname LIKE 'mask%'") == []


@pytest.mark.parametrize("dialect", ["postgres", "duckdb"])
def test_a_readers_function_takes_no_place_in_a_view_or_policy(sales, dialect):
    sales.run(f"""SET dialect = {dialect}; {MASK.format("x // 10")};
        CREATE FUNCTION outer_mask(x int) RETURNS int LANGUAGE sql RETURN mask(x);
        CREATE VIEW masked WITH (security_invoker = false) AS
            SELECT mask(amount) + outer_mask(amount) AS amount FROM sales;
        {ENABLE}; CREATE POLICY own ON sales USING (mask(amount) = 1); GRANT CREATE ON DATABASE varve TO {{0}}""")
    sales.ann.execute(f"CREATE SCHEMA {sales.name}; SET search_path = {sales.name}, {sales.schema}")
    sales.ann.execute(MASK.format("1000"))
    assert [sales.amounts("masked"), sales.amounts()] == [[2], [10]]
    sales.ann.execute("SET search_path = ''")
    assert sales.amounts(f"{sales.schema}.masked") == [2]


def test_a_function_that_was_dropped_is_not_replaced_by_a_namesake(sales):
    sales.run(f"{MASK.format('x / 10')}; {ENABLE}; CREATE POLICY own ON sales USING (mask(amount) = 1)")
    assert outcome(sales.admin, "DROP FUNCTION mask") == "2BP01"
    sales.run("DROP FUNCTION mask CASCADE")
    sales.ann.execute(MASK.format("1"))
    assert sales.amounts() == "42P01"


def test_kept_plans_and_results_follow_a_replacement(sales):
    sales.run(f"{MASK.format('x / 10')}; {ENABLE}; CREATE POLICY own ON sales USING (mask(amount) = 1)")
    query = "SELECT sum(mask(amount)) FROM sales WHERE shop > 0"
    for body, total, seen in ("x / 10", 3, [10]), ("x / 20", 1, [20]):
        sales.run(MASK.format(body))
        for _ in range(3):
            assert outcome(sales.admin, query) == [total]
            assert sales.amounts() == seen
    then = version(sales.admin)
    sales.run(f"{MASK.format('x')} | SET as_of = {then}")
    assert outcome(sales.admin, query) == [1]


def test_a_statements_parameter_can_be_its_argument(sales):
    sales.run(f"{MASK.format('x / 10')}; CREATE FUNCTION net(x numeric) RETURNS numeric LANGUAGE sql RETURN x * 0.8")
    for prepare in False, True:
        row = sales.ann.execute("SELECT mask(%s), net(%s)::text, net(%s)::text", ["25", "1.23456", 5], prepare=prepare)
        assert row.fetchall() == [(2, "0.987648", "4.0")]


def test_a_call_has_the_plan_of_its_body_and_so_its_summary(sales):
    sales.run("""CREATE TABLE lines AS SELECT (i % 4)::int AS shop, (i % 9)::numeric(8, 2) AS price, (i % 3)::int AS n
            FROM range(300000) r(i);
        CREATE FUNCTION worth(price numeric, n int) RETURNS numeric LANGUAGE sql RETURN price * n;
        CREATE SUMMARY by_shop AS SELECT sum(worth(price, n)) FROM lines GROUP BY shop | OPTIMIZE lines""")
    called, written = (
        outcome(sales.admin, f"EXPLAIN SELECT sum({value}) AS total FROM lines WHERE shop = 1")
        for value in ("worth(price, n)", "price * n")
    )
    assert called == written
    assert "Served by by_shop" in str(called)


def test_no_function_hides_behind_a_built_in_name(sales):
    for name in "round", "to_char", "coalesce", "unnest", "range":
        assert outcome(sales.admin, MASK.replace("mask", name).format("x")) == "42723"


def test_calls_cannot_take_any_time_or_memory(sales):
    sales.run("CREATE FUNCTION f0(x int) RETURNS int LANGUAGE sql RETURN x + x")
    failures = (
        outcome(sales.admin, f"CREATE FUNCTION f{n}(x int) RETURNS int LANGUAGE sql RETURN f{n - 1}(x) + f{n - 1}(x)")
        for n in range(1, 40)
    )
    assert next(filter(None, failures)) == "54001"
    assert outcome(sales.admin, "CREATE OR REPLACE FUNCTION f0(x int) RETURNS int LANGUAGE sql RETURN f1(x)") == "42P01"
    assert outcome(sales.admin, f"SELECT {'f0(' * 25}shop{')' * 25} FROM sales WHERE shop = 1") == [2**25]


def test_a_view_that_the_user_cannot_see_keeps_her_table(sales):
    sales.ann.execute("CREATE TABLE mine (n int)")
    sales.run(f"CREATE VIEW public.{sales.name}_hidden AS FROM mine")
    assert outcome(sales.ann, "DROP TABLE mine") == "2BP01"
    assert outcome(sales.ann, "ALTER TABLE mine RENAME TO other; DROP TABLE other") == "2BP01"
    assert outcome(sales.ann, "DROP TABLE mine CASCADE") is None


def test_all_of_it_survives_a_restart_and_a_backup(make_cluster):
    cluster = make_cluster(workers=1)
    cluster.sql(f"""CREATE TABLE lines (n int CHECK (n > 0)); INSERT INTO lines VALUES (25); {MASK.format("x / 10")};
        CREATE MATERIALIZED VIEW masked WITH (security_invoker = false) AS SELECT mask(n) AS n FROM lines;
        CREATE INDEX by_n ON masked (n); CREATE ROLE readers; GRANT SELECT ON masked TO readers""")
    cluster.down()
    cluster.up()
    cluster.varve("backup", "--to", "s3://backups/one")
    assert restore(cluster, "s3://backups/one", "s3://restored/one").returncode == 0
    restored = make_cluster(workers=1, **Bucket(cluster, "restored").cluster_options("one"))
    for each in cluster, restored:
        with each.connect() as db:
            assert outcome(db, "INSERT INTO lines VALUES (0)") == "23514"
            db.execute("SET ROLE readers")
            assert answer(db, "SELECT n, mask(70), indexname FROM masked, pg_indexes") == [(2, 7, "by_n")]
