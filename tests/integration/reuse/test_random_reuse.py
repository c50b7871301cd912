"""Reuse on, reuse off and plain DuckDB must agree on a few dashboards, whatever happens to the tables in between. So
must kept plans and new ones."""

import random

import duckdb
import psycopg
import pytest

from tests.support.metrics import count
from tests.support.reuse import SEEDS, planned_as_written
from tests.support.sessions import commit

CLUSTER_OPTIONS = {"workers": 3, "dialect": "duckdb"}
STEPS = 60
QUERIES_PER_STEP = 8
ZONES = ["UTC", "Asia/Kathmandu", "America/New_York"]

KEYS = ["NULL::INT", "region", "shop", "day", "note", "hour(seen)", "seen::DATE", "region, day < DATE '2026-03-09'"]
AGGREGATES = [
    "count(*)",
    "sum(amount), count(amount)",
    "min(note), max(seen)",
    "count(DISTINCT buyer)",
    "count(DISTINCT note), sum(buyer)",
    "sum(amount * buyer) FILTER (WHERE note > 'n3'), bool_or(amount > 90)",
    "sum(CASE WHEN day >= DATE '2026-03-08' THEN amount ELSE -amount END)",
    "round(avg(buyer), 4), median(buyer)",
]
WINDOWS = [
    "day BETWEEN DATE '2026-03-01' + {first} AND DATE '2026-03-01' + {last}",
    "day > DATE '2026-03-01' + {first}",
    "day = DATE '2026-03-01' + {last}",
    "seen >= TIMESTAMPTZ '2026-03-01' + to_days({first}) AND seen < TIMESTAMPTZ '2026-03-01' + to_days({last})",
    "(day < DATE '2026-03-01' + {first} OR buyer > 100 * {last})",
    "day >= TIMESTAMPTZ '2026-03-01 06:00' + to_days({first})",
]
FILTERS = [
    "true",
    "region = 'r1'",
    "shop <= 6",
    "amount >= 0",
    "note >= 'n'",
    "buyer IS NOT NULL",
    "shop IN (2, 9, 30)",
]
# Most constants are usual. The others lie outside the statistics, change the comparison's type, or fail.
CONDITIONS = [
    "day BETWEEN {date} AND {date}",
    "{date} <= day AND shop = {number}",
    "day > {date} AND day <= {date} AND region = {region}",
    "seen < {date} AND buyer >= {number}",
    "shop IN ({number}, {number}) AND note IN ({note}, {note}, {note})",
    "amount < {number} AND note >= {note} AND buyer % 2 = 0",
    "region IN ({region}) AND buyer BETWEEN {number} AND {number} AND buyer < 700",
    "day < current_date - {number} AND shop <= {number}",
]
ODD_CONSTANTS = {
    "date": ["NULL", "'infinity'", "'2026-03-05'", "TIMESTAMP '2026-03-04 06:00'", "'no date'", "DATE '1900-01-01'"],
    "number": ["NULL", "-1", "2.5", "3.005", "3e0", "'4'", "5000000000", "4999", "2147483647 + 1", "1 + 2"],
    "region": ["NULL", "''", "'R1' COLLATE nocase", "'r' || 1"],
    "note": ["NULL", "''", "'n' || 3", "'zz'"],
}
ENDINGS = ["ORDER BY ALL", "ORDER BY ALL DESC NULLS FIRST LIMIT 3 OFFSET 1", "HAVING count(*) > 2 ORDER BY ALL"]


class Scenario:
    def __init__(self, cluster, seed, file_rows=(1, 30, 300)):
        self.rng = rng = random.Random(seed)
        self.file_rows = file_rows
        self.on, self.off = cluster.connect(), cluster.connect()
        self.plain = duckdb.connect(config={"threads": 1})
        self.plain.execute("PRAGMA disable_optimizer; SET TimeZone = 'UTC'")
        self.on.execute(f"CREATE SCHEMA s{seed}")
        for session, reuse in ((self.on, "on"), (self.off, "off")):
            session.execute(f"SET search_path = s{seed}; SET result_reuse = {reuse}")
        self.on.execute(f"SET masks = {'always' if seed % 3 else 'never'}")
        self.today = 8
        self.versions = []
        self.change("CREATE TABLE shops AS SELECT i::INT AS shop, 'r' || i % 3 AS region FROM range(10) r(i)")
        self.change(
            "CREATE TABLE sales (day DATE, seen TIMESTAMPTZ, shop INT, buyer INT, amount DECIMAL(9,2), note TEXT)"
        )
        self.on.execute("ALTER TABLE sales SET (auto_compact = false, cluster_by = 'period(day, 7), shop')")
        for day in range(self.today):
            self.load(day)
        self.dashboards = [[rng.choice(parts) for parts in (KEYS, AGGREGATES, WINDOWS, FILTERS)] for _ in range(6)]

    def change(self, statement, plainly=None):
        self.versions.append(commit(self.on, statement))
        self.plain.execute(plainly or statement)
        for table in self.plain.execute("SELECT name FROM (SHOW TABLES) WHERE name = 'sales'").fetchall():
            self.plain.execute(f"CREATE OR REPLACE TABLE sales_{self.versions[-1]} AS FROM {table[0]}")

    def load(self, day=None):
        rng = self.rng
        if day is None:
            self.today += rng.random() < 0.3
            day = self.today - rng.choice([0, 0, 0, 4])
        draw = f"(hash(i + {rng.randrange(10**9)}) >> 20)::BIGINT"
        gap = rng.choice([7, 10**9, 10**9])
        self.change(f"""
            INSERT INTO sales (day, seen, shop, buyer, amount, note)
            SELECT if(h % {gap} = 1, NULL, DATE '2026-03-01' + ({day} - h % {rng.choice([1, 1, 3])})::INT),
                   TIMESTAMPTZ '2026-03-01 00:00:00+00' + to_hours({day} * 24 + h % 24), h % {rng.choice([10, 10, 40])},
                   if(h % {gap} = 2, NULL, h % {rng.choice([900] * 9 + [5000])}), h % 10000 / 100, 'n' || h % 7
            FROM (SELECT {draw} AS h FROM range({rng.choice(self.file_rows)}) r(i))""")

    def delete(self):
        self.change(f"DELETE FROM sales WHERE shop = {self.rng.randrange(10)} AND day(day) = {self.rng.randrange(12)}")

    def update(self):
        self.change(f"UPDATE sales SET amount = -amount WHERE buyer = {self.rng.randrange(900)}")

    def restore(self):
        past = self.rng.choice(self.versions[2:][-8:])
        self.change(f"RESTORE TABLE sales TO VERSION {past}", f"CREATE OR REPLACE TABLE sales AS FROM sales_{past}")

    def clone(self):
        past = self.rng.choice(self.versions[2:][-8:])
        swap = (
            f"CREATE TABLE copy CLONE sales AT (VERSION => {past}); DROP TABLE sales; ALTER TABLE copy RENAME TO sales"
        )
        self.change(swap, f"CREATE OR REPLACE TABLE sales AS FROM sales_{past}")
        del self.versions[2:-1]

    def alter(self):
        swap = ["shop TO held", "buyer TO shop", "held TO buyer"]
        choices = [
            "ALTER TABLE sales DROP note; ALTER TABLE sales ADD note TEXT",
            "ALTER TABLE sales ALTER buyer TYPE BIGINT",
            "; ".join(f"ALTER TABLE sales RENAME {step}" for step in swap),
        ]
        self.change(self.rng.choice(choices))

    def compact(self):
        self.change("OPTIMIZE sales", "SELECT 1")

    def change_shops(self):
        shop = self.rng.randrange(40)
        choices = [
            f"INSERT INTO shops VALUES ({shop}, 'r1')",
            f"UPDATE shops SET region = 'r2' WHERE shop = {shop % 10}",
        ]
        self.change(self.rng.choice(choices))

    def travel(self):
        zone = self.rng.choice(ZONES)
        for session in (self.on, self.off, self.plain):
            session.execute(f"SET TimeZone = '{zone}'")

    def step(self):
        rare = [self.delete, self.update, self.restore, self.clone, self.alter, self.compact, self.travel]
        self.rng.choices([self.load, self.change_shops, *rare], [16, 2] + [1] * len(rare))[0]()

    def check_a_query(self):
        rng = self.rng
        keys, aggregates, window, condition = rng.choice(self.dashboards)
        last = self.today - rng.choice([0, 0, 1, 5])
        where = f"{window.format(first=last - 6, last=last)} AND {condition}"
        join = "JOIN shops USING (shop)" if "region" in keys + condition else ""
        past = rng.choice(self.versions[2:]) if rng.random() < 0.1 else None
        rows = f"(SELECT {keys}, {aggregates} FROM {{}} {join} WHERE {where} GROUP BY ALL)"
        query = f"SELECT COLUMNS(*)::TEXT FROM {rows} ORDER BY ALL"
        self.compare(query, f"sales_{past}" if past else "sales", f"sales AT (VERSION => {past})" if past else "sales")

    def compare(self, query, plain_source, source):
        expected = self.plain.execute(query.format(plain_source)).fetchall()
        for session in self.off, self.on:
            assert session.execute(query.format(source)).fetchall() == expected, query.format(source)


class ScenarioWithPolicies(Scenario):
    """Each region's manager, who is called after it, sends the same text as the others."""

    CONDITIONS = (
        "shop IN (SELECT s.shop FROM shops s WHERE region = current_user)",
        "EXISTS (FROM shops s WHERE region = current_user AND s.shop = sales.shop) AND day > DATE '2026-03-04'",
        "'r' || buyer % 3 = current_user OR day = DATE '2026-03-08'",
    )

    def __init__(self, cluster, seed):
        super().__init__(cluster, seed)
        self.on.execute(f"GRANT READ ON SCHEMA s{seed} TO PUBLIC; CREATE POLICY own ON sales")
        self.on.execute("ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
        self.alter()
        self.managers = {}
        for name in "r1", "r2":
            self.on.execute(f"CREATE USER IF NOT EXISTS {name} PASSWORD 'pw'")
            self.managers[name] = cluster.connect(user=name, password="pw", options=f"-c search_path=s{seed}")

    def alter(self):
        self.condition = self.rng.choice(self.CONDITIONS)
        self.on.execute(f"ALTER POLICY own ON sales USING ({self.condition})")

    def travel(self):
        self.change_shops()

    def compare(self, query, plain_source, source):
        super().compare(query, plain_source, source)
        for name, session in self.managers.items():
            visible = f"(FROM {plain_source} AS sales WHERE {self.condition.replace('current_user', repr(name))})"
            expected = self.plain.execute(query.format(visible)).fetchall()
            assert session.execute(query.format(source)).fetchall() == expected, (name, visible, query)


@pytest.mark.parametrize("seed", SEEDS)
def test_reuse_never_crosses_a_policy(cluster, seed):
    scenario = ScenarioWithPolicies(cluster, 2000 + seed)
    with scenario.on, scenario.off, scenario.managers["r1"] as manager, scenario.managers["r2"]:
        for _ in range(STEPS):
            scenario.step()
            for _ in range(QUERIES_PER_STEP):
                scenario.check_a_query()
        kinds = scenario.on.execute(f"""SELECT count_if(files_reused = 0), count_if(files_reused = files_counted)
            FROM sys.queries WHERE pid = {manager.info.backend_pid} AND files_counted > 0""").fetchone()
    assert min(kinds) >= 10, "too few queries reused none or all of their files"


@pytest.mark.parametrize("seed", SEEDS)
def test_reuse_never_changes_an_answer(cluster, seed):
    scenario = Scenario(cluster, seed)
    with scenario.on, scenario.off:
        for _ in range(STEPS):
            scenario.step()
            for _ in range(QUERIES_PER_STEP):
                scenario.check_a_query()
        kinds = scenario.on.execute("""
            SELECT count_if(files_reused = 0), count_if(files_reused BETWEEN 1 AND files_counted - 1),
                   count_if(files_reused = files_counted)
            FROM sys.queries WHERE pid = pg_backend_pid() AND files_counted > 0 AND sql LIKE 'SELECT%'""").fetchone()
    assert min(kinds) >= 10, "too few queries reused none, some or all of their files"


class Constants:
    def __init__(self, rng):
        self.rng = rng

    def __getitem__(self, kind):
        rng = self.rng
        usual = {
            "date": f"DATE '2026-03-01' + {rng.randrange(20)}",
            "number": rng.choice([rng.randrange(12), rng.randrange(1000)]),
            "region": f"'r{rng.randrange(4)}'",
            "note": f"'n{rng.randrange(8)}'",
        }
        return rng.choice(ODD_CONSTANTS[kind]) if rng.random() < 0.05 else usual[kind]


def outcome(session, query):
    try:
        cursor = session.execute(query)
    except psycopg.Error as error:
        return error.sqlstate
    return [(column.name, column.type_display) for column in cursor.description], cursor.fetchall()


def compare_with_new_plans(scenario, conditions, keys, aggregates, steps):
    rng = scenario.rng
    parts = (["JOIN", "LEFT JOIN"], keys, aggregates, ENDINGS)
    shapes = [[condition, *map(rng.choice, parts)] for condition in conditions]
    with scenario.on, scenario.off:
        for number in range(STEPS * QUERIES_PER_STEP):
            if number % (STEPS * QUERIES_PER_STEP // steps) == 0:
                scenario.step()
            condition, join, groups, measures, ending = rng.choice(shapes)
            source = f"sales {join} shops USING (shop)" if "region" in groups + condition else "sales"
            where = condition.format_map(Constants(rng))
            query = f"SELECT {groups}, {measures} FROM {source} WHERE {where} GROUP BY ALL {ending}"
            expected = outcome(scenario.off, planned_as_written(query))
            assert outcome(scenario.off, query) == expected, query
            assert outcome(scenario.on, query) == expected, query


@pytest.mark.parametrize("seed", SEEDS)
def test_a_kept_plan_gives_what_a_new_one_does(cluster, seed):
    before = count(cluster, "plans_reused")
    compare_with_new_plans(Scenario(cluster, 1000 + seed), CONDITIONS, KEYS, AGGREGATES[:-1], steps=30)
    assert count(cluster, "plans_reused") - before >= 240, "too few of the 960 queries had a kept plan"
