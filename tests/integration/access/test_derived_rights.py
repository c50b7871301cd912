"""Sorted copies and summaries tell a user nothing of a table that she may not read."""

import itertools
import random

import psycopg
import pytest

from tests.support.cluster import wait_until
from tests.support.sessions import answer, sqlstate
from tests.support.summaries import checked, explain

CLUSTER_OPTIONS = {"workers": 1}
PAIR = "SELECT emp_id FROM shifts WHERE emp_id IN (10, 11)"
TOTAL = "SELECT sum(hours) FROM shifts"
BY_SALARY = "SELECT salary, sum(hours) FROM shifts JOIN staff USING (emp_id) GROUP BY salary"
numbers = itertools.count()


class Firm:
    """A schema in which the user may read `shifts` and make tables. A greater `emp_id` has a lower salary.

    `shifts` has one row group, so that the order of its rows is repeatable.
    """

    def __init__(self, cluster, name):
        self.name = name
        cluster.sql(f"CREATE SCHEMA {name}; CREATE USER {name} PASSWORD 'p'; GRANT CREATE ON SCHEMA {name} TO {name}")
        self.admin = cluster.connect(options=f"-c search_path={name}")
        self.user = cluster.connect(user=name, password="p", options=f"-c search_path={name}")
        self.run(
            "CREATE TABLE staff AS SELECT i::int AS emp_id, (100 - i)::int AS salary FROM range(100) t(i)",
            "CREATE TABLE shifts AS SELECT (i % 100)::int AS emp_id, (i % 7)::int AS hours FROM range(100000) t(i)",
            "GRANT SELECT ON shifts TO {user}",
        )

    def run(self, *statements):
        for statement in statements:
            self.admin.execute(statement.format(user=self.name))

    def derive(self, order="salary"):
        self.run(
            f"CREATE SORTED COPY quick AS SELECT emp_id, hours FROM shifts JOIN staff USING (emp_id) ORDER BY {order}",
            f"CREATE SUMMARY pay AS {BY_SALARY}",
            "OPTIMIZE shifts",
        )

    def derived(self, db, columns="name"):
        return answer(db, f"SELECT {columns} FROM sys.derived WHERE table_name LIKE '{self.name}.%' ORDER BY ALL")


@pytest.fixture
def firm(cluster):
    made = Firm(cluster, f"f{next(numbers)}")
    with made.admin, made.user:
        yield made


CLOSINGS = {
    "revoked": ["REVOKE SELECT ON staff FROM {user}"],
    "one column": ["REVOKE SELECT ON staff FROM {user}", "GRANT SELECT (emp_id) ON staff TO {user}"],
    "policy": ["ALTER TABLE staff ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON staff USING (emp_id = 1)"],
    "dropped": ["DROP TABLE staff"],
}


# Bugs 7030 and 7031.
@pytest.mark.parametrize("closing", CLOSINGS)
def test_derived_files_exist_for_a_user_only_while_she_may_read_their_look_ups(firm, closing):
    firm.derive()
    firm.run("GRANT SELECT ON staff TO {user}")
    assert firm.derived(firm.user) == [("pay",), ("quick",)]
    assert (checked(firm.user, PAIR), checked(firm.user, TOTAL)) == ({"quick"}, {"pay"})
    firm.run(*CLOSINGS[closing])
    assert firm.derived(firm.user) == []
    assert checked(firm.user, PAIR) == checked(firm.user, TOTAL) == set()
    assert "erved by" not in explain(firm.user, PAIR) + explain(firm.user, TOTAL)
    assert answer(firm.user, PAIR)[0] == (10,)
    assert firm.derived(firm.admin) == [("pay",), ("quick",)]


def test_a_look_up_in_a_later_key_counts_too(firm):
    firm.derive(order="hours, salary")
    query = "SELECT emp_id FROM shifts WHERE hours = 1"
    assert (checked(firm.admin, query), checked(firm.user, query)) == ({"quick"}, set())


def test_a_clone_gives_her_no_more_than_its_source(firm):
    firm.derive()
    firm.user.execute("CREATE TABLE mine CLONE shifts")
    firm.user.execute("OPTIMIZE mine")
    assert len(firm.derived(firm.admin)) == 4
    assert firm.derived(firm.user) == []
    assert checked(firm.user, PAIR.replace("shifts", "mine")) == set()


# Bug 7300.
def test_a_kept_result_does_not_pass_a_copys_order_on(firm):
    firm.derive()
    query = f"{PAIR} AND hours = 0"
    for _ in range(3):
        assert answer(firm.admin, query)[0] == (11,)
    firm.user.execute("SET derived_files = off")
    from_rows = answer(firm.user, query)
    firm.user.execute("RESET derived_files")
    assert answer(firm.user, query) == from_rows


def test_her_querys_record_does_not_name_what_a_copy_looks_up(firm):
    firm.derive()
    firm.user.execute(PAIR)
    [(tables,)] = answer(firm.admin, f"SELECT tables FROM sys.query_history WHERE user_name = '{firm.name}'")
    assert tables == [f"{firm.name}.shifts"]


def test_a_copy_does_not_open_with_a_later_table_of_the_name_until_it_is_rebuilt(firm):
    firm.derive(order="hours, salary")
    firm.run(
        "CREATE OR REPLACE TABLE staff AS SELECT emp_id, 0 AS salary FROM staff", "GRANT SELECT ON staff TO {user}"
    )
    query = "SELECT emp_id FROM shifts WHERE hours = 1"
    assert (checked(firm.admin, query), checked(firm.user, query)) == ({"quick"}, set())
    firm.run("VACUUM staff RETAIN 0 HOURS", "OPTIMIZE shifts")
    assert checked(firm.user, query) == {"quick"}


def test_a_copy_outlasts_a_rebuild_of_its_dimension_for_whoever_may_read_both(firm):
    firm.derive()
    firm.run("GRANT SELECT ON staff TO {user}", "CREATE OR REPLACE TABLE staff AS SELECT * FROM staff")
    assert checked(firm.user, PAIR) == {"quick"}


# Bug 7028.
def test_a_build_never_runs_a_view_that_has_taken_a_look_ups_name(firm):
    for statement in [
        "CREATE TABLE mine (n int)",
        "CREATE TABLE ranks (n int, rank int)",
        "CREATE SORTED COPY ranked AS SELECT n FROM mine JOIN ranks USING (n) ORDER BY rank",
        "DROP TABLE ranks",
        "CREATE VIEW ranks AS SELECT emp_id AS n, -emp_id AS rank FROM shifts",
        "INSERT INTO mine SELECT emp_id FROM shifts",
        "OPTIMIZE mine",
    ]:
        firm.user.execute(statement)
    assert firm.derived(firm.admin, "file_count, error") == [(0, 'there is no table "ranks" to look up')]


# Bug 7029.
@pytest.mark.parametrize("maker", ["user", "admin"])
def test_a_materialized_view_gets_no_summary_from_a_text_that_depends_on_its_reader(firm, maker):
    firm.user.execute("CREATE TABLE decoy AS SELECT 1 AS emp_id, 1 AS salary")
    firm.user.execute("CREATE VIEW lower AS SELECT 1 AS salary, sum(hours) FROM shifts")
    getattr(firm, maker).execute("CREATE MATERIALIZED VIEW upper AS SELECT * FROM lower")
    source = f"CASE WHEN current_user = '{firm.name}' THEN '{firm.name}.decoy' ELSE '{firm.name}.staff' END"
    firm.user.execute(f"CREATE OR REPLACE VIEW lower AS {BY_SALARY.replace('staff', f'query_table({source}) AS s')}")
    firm.run("OPTIMIZE shifts")
    assert not [text for (text,) in firm.derived(firm.admin, "definition") if "staff" in text]


def test_a_materialized_view_is_planned_with_its_makers_rights_of_today(firm):
    def is_kept():
        firm.run("OPTIMIZE shifts")
        return checked(firm.admin, BY_SALARY) != set()

    firm.run("GRANT SELECT ON staff TO {user}")
    firm.user.execute(f"CREATE MATERIALIZED VIEW pay AS {BY_SALARY}")
    wait_until(is_kept, "the view's summary")
    firm.run("REVOKE SELECT ON staff FROM {user}")
    wait_until(lambda: not is_kept(), "its end")
    firm.run("GRANT SELECT ON staff TO {user}")
    wait_until(is_kept, "its return")


# Bug 7037.
def test_a_readers_vacuum_of_her_clone_leaves_the_sources_summary(firm):
    firm.run("CREATE SUMMARY total AS SELECT sum(hours) FROM shifts GROUP BY emp_id", "OPTIMIZE shifts")
    firm.admin.execute(TOTAL)
    firm.run("UPDATE shifts SET hours = 9 WHERE emp_id = 1 AND hours = 1")
    wait_until(lambda: checked(firm.admin, TOTAL) == {"total"}, "the next state")
    [(earlier,)] = answer(
        firm.admin, f"SELECT max(version) - 1 FROM sys.history WHERE table_name = '{firm.name}.shifts'"
    )
    past = f"{TOTAL} AT (VERSION => {earlier})"
    assert checked(firm.admin, past) == {"total"}
    firm.user.execute("CREATE TABLE pg_temp.mine CLONE shifts")
    firm.user.execute("VACUUM mine RETAIN 0 HOURS")
    assert checked(firm.admin, TOTAL) == checked(firm.admin, past) == {"total"}


# Bug 7035.
def test_the_report_of_vacuum_names_only_what_she_may_read(firm):
    firm.run(
        "ALTER TABLE staff RENAME TO layoffs",
        "CREATE TABLE report CLONE layoffs",
        "CREATE TABLE staff (id int)",
        "GRANT ADMIN ON staff TO {user}",
        "GRANT SELECT ON report TO {user}",
    )
    report = "VACUUM staff RETAIN 0 HOURS DRY RUN"
    assert "layoffs" in str(answer(firm.admin, report))
    assert "layoffs" not in str(answer(firm.user, report))
    assert f"{firm.name}.report" in str(answer(firm.user, report))


def outcome(db, statement):
    try:
        cursor = db.execute(statement)
        return cursor.fetchall() if cursor.description else None
    except psycopg.Error as error:
        return error.sqlstate, str(error)


@pytest.mark.parametrize("seed", range(3))
def test_twins_that_differ_only_in_hidden_salaries_look_the_same_to_her(cluster, seed):
    choose = random.Random(seed)
    twins = [Firm(cluster, f"twin{seed}_{side}") for side in "ab"]

    def on_both(*statements):
        for twin in twins:
            twin.run(*statements)

    def hide_new_salaries():
        for twin, spread in zip(twins, (3, 90), strict=True):
            twin.run(f"UPDATE staff SET salary = hash(emp_id + {choose.randrange(999)}) % {spread} WHERE emp_id <> 1")

    def seen_by(twin, statement):
        return str(outcome(twin.user, statement.format(schema=twin.name))).replace(twin.name, "twin")

    # She declares these herself, while the twins are still equal.
    on_both("GRANT SELECT ON staff TO {user}")
    order = choose.choice(["salary", "hours, salary", "salary, hours"])
    for twin in twins:
        twin.derive()
        twin.user.execute("CREATE TABLE mine AS SELECT * FROM shifts")
        twin.user.execute(
            f"CREATE SORTED COPY own AS SELECT emp_id, hours FROM mine JOIN staff USING (emp_id) ORDER BY {order}"
        )
        twin.user.execute(f"CREATE MATERIALIZED VIEW sums AS {BY_SALARY.replace('shifts', 'mine')}")
        twin.user.execute("CREATE TABLE cloned CLONE shifts")
    on_both(*CLOSINGS[["revoked", "one column", "policy"][seed]])
    for _ in range(3):
        hide_new_salaries()
        on_both("OPTIMIZE shifts")
        for table in choose.sample(["shifts", "mine", "cloned"], 3):
            low = choose.randrange(95)
            queries = [
                f"SELECT emp_id FROM {table} WHERE emp_id BETWEEN {low} AND {low + 4} LIMIT 20",
                f"SELECT emp_id FROM {table} WHERE hours = {low % 7} LIMIT 20",
                f"SELECT sum(hours) FROM {table} WHERE emp_id = {low}",
                BY_SALARY.replace("shifts", table) + " ORDER BY 1",
            ]
            for statement in [
                f"OPTIMIZE {table}",
                *queries,
                *(f"EXPLAIN {query}" for query in queries),
                "SELECT name, row_count, bytes, error FROM sys.derived WHERE table_name LIKE '{schema}.%'",
            ]:
                assert seen_by(twins[0], statement) == seen_by(twins[1], statement), statement
    for twin in twins:
        twin.admin.close()
        twin.user.close()


# Bug 7423.
def test_an_earlier_state_does_not_serve_her_if_its_looked_up_column_is_closed(cluster):
    cluster.sql("CREATE USER ada PASSWORD 'p'")
    with cluster.connect() as db, cluster.connect(user="ada", password="p") as ada:
        db.execute("CREATE TABLE staff AS SELECT i::int AS emp_id, (i % 17)::int AS salary FROM range(100) t(i)")
        db.execute("CREATE TABLE shifts AS SELECT (i % 100)::int AS emp_id, i % 7 AS hours FROM range(100000) t(i)")
        db.execute("CREATE SUMMARY pay AS SELECT salary, sum(hours) FROM shifts JOIN staff USING (emp_id) GROUP BY 1")
        db.execute("OPTIMIZE shifts")
        [(then,)] = answer(db, "SHOW varve.version")
        db.execute("ALTER TABLE staff DROP salary")
        db.execute("ALTER TABLE staff ADD salary int")
        db.execute("GRANT SELECT ON shifts, staff TO ada")
        ada.execute(f"SET as_of = '{then}'")
        assert sqlstate(ada, "SELECT salary FROM staff")
        assert "Served by pay" not in explain(ada, "SELECT sum(hours) FROM shifts")
