"""Nothing that was computed from hidden rows reaches a bound user: no error, counter or choice of files."""

import pytest

from tests.integration.access.bound_sessions import PROTECT, outcome
from tests.support.sessions import answer

CLUSTER_OPTIONS = {"workers": 1}
# Each row of shop 1 has a low n and note, and those of shop 2 have ones that differ by the table.
ROWS = """CREATE OR REPLACE TABLE sales WITH (file_rows = 500, cluster_by = 'id', auto_compact = false) AS
    SELECT i::int AS id, (1 + i % 2)::int AS shop, if(i % 2 = 0, 1, {0}) AS n, if(i % 2 = 0, '1', '{0}') AS note,
      if(i % 2 = 0 OR {0} > 5000, 1, NULL) AS sparse FROM range(4000) r(i)"""
STATEMENTS = [
    "SELECT count(*) FROM sales JOIN mine ON bad::int = id WHERE note > '5000'",
    "SELECT count(*) FROM sales JOIN mine ON bad::int = id WHERE n > 5000",
    "SELECT count(*) FROM sales JOIN mine ON bad::int = id WHERE n + 1 BETWEEN 5000 AND 20000",
    "SELECT count(*) FROM sales JOIN mine ON bad::int = id WHERE n IN (9000, 9005)",
    "SELECT count(*) FROM sales JOIN mine ON bad::int = id WHERE sparse IS NULL",
    "SELECT count(*) FROM sales JOIN high USING (n) JOIN mine ON bad::int = id",
    "SELECT count(*) FROM sales JOIN mine ON bad::int = id WHERE n > (SELECT min(n) - 1 FROM high)",
    "SELECT count(*) FROM (FROM sales ORDER BY n DESC LIMIT 1) s JOIN mine ON bad::int = id",
    "SELECT sum(n * 1000000) FROM sales",
    "DELETE FROM sales USING mine WHERE bad::int = id AND note > '5000'",
    "UPDATE sales SET n = 0 FROM high WHERE sales.n = high.n",
]


@pytest.mark.parametrize("setting", ["result_reuse = on", "result_reuse = off"])
def test_hidden_values_change_neither_outcomes_nor_the_files_that_are_read(sales, setting):
    sales.ann.execute(f"SET {setting}")
    sales.ann.execute(
        "CREATE TABLE mine AS SELECT 'x' || i AS bad FROM range(9) r(i); CREATE TABLE high AS SELECT 9000 AS n"
    )
    sales.run(PROTECT)
    observed = []
    for hidden in 3000, 2000, 9000:  # The first round leaves her own small tables cached.
        sales.run(ROWS.format(hidden))
        outcomes = [outcome(sales.ann, statement) for statement in STATEMENTS]
        work = f"""SELECT sql, files_total, files_pruned FROM sys.queries WHERE user_name = '{sales.name}'
            AND sqlstate IS NULL
            AND started_at > (SELECT max(started_at) FROM sys.queries WHERE sql LIKE 'CREATE OR %')"""
        observed.append((outcomes, sorted(answer(sales.admin, work))))
    assert observed[1] == observed[2]


@pytest.mark.parametrize(
    "condition",
    ["CASE WHEN n > 5000 THEN 'x'::int = 1 ELSE true END", "coalesce(nullif(n, 9000), ('x' || 'y')::int) = 1"],
)
def test_a_constant_that_fails_is_not_reached_by_a_hidden_row(sales, condition):
    sales.run(f"{ROWS.format(9000)}; ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
    sales.run("CREATE POLICY own ON sales USING (md5(note) || md5(id::text) LIKE md5('1') || '%')")
    assert outcome(sales.ann, f"SELECT count(*) FROM sales WHERE {condition}") == [2000]


def test_her_own_conditions_prune_the_files_that_hide_nothing(sales):
    sales.run(f"{ROWS.format(9000)}; ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
    sales.run("CREATE POLICY own ON sales USING (id < 2750)")
    assert outcome(sales.ann, "SELECT id FROM sales WHERE id IN (7, 2751)") == [7]
    [(files,)] = answer(sales.admin, f"SELECT file_count FROM sys.tables WHERE table_name = '{sales.schema}.sales'")
    work = f"SELECT files_total, files_total - files_pruned FROM sys.queries WHERE user_name = '{sales.name}'"
    assert answer(sales.admin, work) == [(files, 2)]


@pytest.mark.parametrize("route", [None, "DROP TABLE sales", "REVOKE ALL ON sales FROM {0}"])
def test_the_work_of_a_bound_query_stays_hidden(sales, route):
    sales.run(f"{PROTECT}; REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT READ ON access TO {{0}}")
    with sales.connect(sales.name) as watcher:
        if not route:
            watcher.execute("BEGIN; SELECT count(*) FROM sys.tables")
        sales.run("GRANT READ ON sales TO {0}")
        assert sales.amounts() == sales.amounts() == [10]
        assert outcome(sales.ann, "SELECT shop FROM access") == [1]
        if route:
            sales.run(route)
        work = "SELECT files_total IS NULL, worker_cpu_ms IS NULL FROM sys.queries WHERE sql LIKE 'SELECT {} %'"
        assert answer(watcher, work.format("amount")) == [(True, True)] * 2
        assert answer(watcher, work.format("shop")) == [(False, False)]


@pytest.mark.parametrize(("function", "value"), [("epoch_ns", 86_400 * 10**9), ("epoch_us", 86_400 * 10**6)])
def test_planning_fails_on_no_bound_of_a_column(sales, function, value):
    sales.run(f"""CREATE OR REPLACE TABLE sales (shop int, due date);
        INSERT INTO sales VALUES (1, '1970-01-02'), (2, '999999-03-04'); {PROTECT}""")
    assert outcome(sales.ann, f"SELECT {function}(due) FROM sales") == [value]
    assert outcome(sales.admin, f"SELECT {function}(due) FROM sales WHERE shop = 1") == [value]


@pytest.mark.parametrize(
    ("condition", "seen"), [("region = 'eu'", [10, 20, 30]), ("region IS NULL", []), ("region <> 'eu'", [40])]
)
def test_a_policy_reads_the_default_of_a_column_that_grants_hide(sales, condition, seen):
    sales.run(f"""ALTER TABLE sales ADD region text DEFAULT 'eu'
        | INSERT INTO sales VALUES (3, 30, 0, 'eu'), (4, 40, 0, 'us')
        | REVOKE READ ON SCHEMA {sales.schema} FROM {{0}}; GRANT SELECT (amount) ON sales TO {{0}}
        | ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON sales USING ({condition})""")
    assert sales.amounts() == sales.amounts("sales WHERE amount > 0") == seen
    assert sales.ann.execute("SELECT count(*) FROM sales").fetchone() == (len(seen),)


@pytest.mark.parametrize(
    ("value", "valid"),
    [
        ("to_date(note, 'YYYY')", "2026"),
        ("to_number(note, '99')", "12"),
        ("note::jsonb", "12"),
        ("note::int[]", "{12}"),
        ("format('%' || note, 1)", "s"),
        ("parse_ident(note)", "a"),
        ("note::regtype", "int"),
        ("has_schema_privilege(note, 'USAGE')", "public"),
        ("has_table_privilege('access', note)", "select"),
    ],
)
def test_a_row_on_which_a_policy_fails_is_hidden(sales, value, valid):
    sales.run(f"""CREATE OR REPLACE TABLE sales AS FROM (VALUES (10, '{valid}'), (20, 'hid"den')) v(amount, note);
        ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON sales USING ({value} IS NOT NULL)""")
    assert sales.amounts() == [10]
    assert sales.ann.execute("UPDATE sales SET amount = 0").rowcount == 1
