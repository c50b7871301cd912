"""Random queries give the same rows with and without derived files, under random writes and at random versions.

VARVE_DERIVED_SEEDS=10:50 runs other seeds.
"""

import collections
import os
import random

import pytest

CLUSTER_OPTIONS = {"workers": 2, "coordinators": 2, "dialect": "duckdb", "gc_interval": "1s"}
SEEDS = range(*map(int, os.environ.get("VARVE_DERIVED_SEEDS", "0:3").split(":")))
WRITES, QUERIES_A_WRITE, ROWS_A_FILE = 30, 8, 60_000

DIMENSIONS = {
    "items": "SELECT i::INT AS item, nullif(i % 100, 99) AS maker, 'kind ' || i % 4 AS kind FROM range(1000) t(i)",
    "makers": "SELECT i AS maker, 'Land ' || i % 30 AS land FROM range(97) t(i)",
    "days": "SELECT DATE '2025-01-01' + i::INT AS day, i // 7 AS week FROM range(70) t(i)",
}
JOINS = {"items USING (item)": "maker kind land", "makers USING (maker)": "land", "days USING (day)": "week"}
SUMS = ["count(*)", "sum(amount)", "min(amount)", "max(qty)", "count(qty)", "sum(qty * amount)", "sum(qty)"]
MEASURES = [*SUMS, "count(DISTINCT basket)", "count(DISTINCT shop)", "sum(CASE WHEN shop > 2 THEN amount END)"]
MEASURES += ["sum(shop)", "count(day)", "round(avg(qty), 6)", "sum(amount) FILTER (day >= '2025-01-20')"]
SIGNED = ["sum(amount * CASE WHEN amount < 0 THEN -1 ELSE 1 END)", "count(*) FILTER (client IS NULL)", "count(kind)"]
SUBQUERIES = [
    "day > (SELECT max(d.day) FROM days d WHERE d.week = {})",
    "EXISTS (FROM days d WHERE d.week > {} AND d.day = facts.day)",
    "item IN (SELECT i.item FROM items i WHERE i.kind = 'kind {}')",
]
COPIED = "id, facts.day, shop, amount, qty, basket, client"
DECLARED = {
    "SORTED COPY by_maker": f"SELECT {COPIED} FROM facts JOIN items USING (item) ORDER BY maker, facts.item",
    "SORTED COPY by_client": f"SELECT {COPIED} FROM facts ORDER BY client",
    "SUMMARY daily": f"SELECT day, shop, {', '.join(SUMS)}, count(DISTINCT basket) FROM facts GROUP BY ALL",
    "SUMMARY clients": "SELECT min(shop), max(shop), min(basket), max(basket) FROM facts GROUP BY client",
    "SUMMARY signed": f"SELECT day, shop, kind, {', '.join(SIGNED)} FROM facts JOIN items USING (item) GROUP BY ALL",
    "SUMMARY weekly": f"""SELECT week, kind, shop, {", ".join(SUMS)}
        FROM facts JOIN days USING (day) JOIN items USING (item) GROUP BY ALL""",
}


class Run:
    def __init__(self, db, seed):
        self.run, self.random, self.schema = db.execute, random.Random(seed), f"seed{seed}"
        self.nesting = random.Random(seed)
        self.next_id, self.versions, self.served = 0, [], collections.Counter()
        self.run(f"CREATE SCHEMA {self.schema}")
        self.run(f"SET search_path = {self.schema}")
        self.run("""CREATE TABLE facts (id BIGINT, day DATE, item INT, shop SMALLINT, amount DECIMAL(9, 2),
            qty SMALLINT, basket BIGINT, client INT) WITH (file_rows = 60000)""")
        for name, rows in DIMENSIONS.items():
            self.run(f"CREATE TABLE {name} AS {rows}")
        for _ in range(4):
            self.run(self.load(ROWS_A_FILE))
        for name, query in DECLARED.items():
            self.run(f"CREATE {name} AS {query}")
        self.run("OPTIMIZE facts")

    def load(self, rows):
        """A basket lies in one shop and day. Later loads start at the first day again."""
        self.next_id += rows
        return f"""INSERT INTO facts (id, day, item, shop, amount, qty, basket, client)
            SELECT i, DATE '2025-01-01' + (i // 4000 % 72)::INT, nullif(hash(i) % 1010, 5), nullif(i // 5 % 7, 6),
              hash(i + 1) % 10000 / 100, nullif(i % 9, 0), i // 5, nullif(hash(i // 5) % 3000, 0)
            FROM range({self.next_id - rows}, {self.next_id}) t(i)"""

    def row_change(self):
        number = self.random.randrange
        first = number(self.next_id)
        rows = self.random.choice(
            [f"id = {first}", f"id BETWEEN {first} AND {first + number(300)}", f"client = {number(3000)}", "id % 9 = 4"]
        )
        change = ["amount = -amount", "shop = 3", "day = day + 9", "day = NULL", "item = 7", f"basket = {number(99)}"]
        return self.random.choice(
            [
                self.load(self.random.choice([3, 500, ROWS_A_FILE])),
                f"DELETE FROM facts WHERE {rows}",
                *(f"UPDATE facts SET {each} WHERE {rows}" for each in self.random.sample(change, 2)),
                f"INSERT INTO facts SELECT * FROM facts WHERE {rows}",
                f"UPDATE items SET maker = {number(100)}, kind = 'kind {number(5)}' WHERE item % 300 = {number(300)}",
                f"INSERT INTO items VALUES ({number(990, 1010)}, {number(100)}, 'kind {number(4)}')",
                f"DELETE FROM items WHERE item = {number(20)}",
                f"UPDATE days SET week = week + 1 WHERE day = DATE '2025-01-01' + {number(60)}",
            ]
        )

    def write(self):
        pick = self.random.choice
        dimension, declared = pick(list(DIMENSIONS)), pick(list(DECLARED))
        if self.random.random() < 0.6:
            return [f"SET masks = {pick(['always', 'always', 'never'])}", self.row_change()]
        declare = ["CREATE {} IF NOT EXISTS {} AS {}".format(*name.rsplit(" ", 1), DECLARED[name]) for name in DECLARED]
        return pick(
            [
                *[["OPTIMIZE facts"]] * 4,
                [f"RESTORE TABLE {pick(['facts', dimension])} TO VERSION {pick(self.versions)}", *declare],
                [f"CREATE OR REPLACE TABLE {dimension} AS {DIMENSIONS[dimension]}"],
                ["CREATE OR REPLACE TABLE facts CLONE facts", *declare],
                ["CREATE OR REPLACE TABLE twin CLONE facts", "DELETE FROM twin WHERE shop = 1 AND qty = 1"],
                [f"DROP {declared}", *declare],
                ["ALTER TABLE facts ALTER amount TYPE DECIMAL(12, 2)", "OPTIMIZE facts"],
                ["ALTER TABLE facts DROP qty", f"ALTER TABLE facts ADD qty SMALLINT DEFAULT {pick([1, 2])}", *declare],
            ]
        )

    def query(self):
        pick, number = self.random.choice, self.random.randrange
        keys = self.random.sample(["day", "shop", "week", "kind", "month(day)", "maker"], number(3))
        filters = [
            f"day BETWEEN DATE '2025-01-01' + {number(30)} AND DATE '2025-01-20' + {number(60)}",
            f"week BETWEEN {number(4)} AND {number(3, 10)}",
            pick([f"maker = {number(100)}", f"land = 'Land {number(30)}'", f"client = {number(3000)}"]),
            pick([f"shop = {number(7)}", "shop IS NULL", f"kind = 'kind {number(4)}'", "kind IS NULL"]),
        ]
        where = " AND ".join(self.random.sample(filters, number(3))) or "true"
        columns = ", ".join(keys + self.random.sample(MEASURES, number(1, 4)))
        joins = [
            f"{pick(['', 'LEFT'])} JOIN {join}"
            for join, fields in JOINS.items()
            if any(field in columns + where for field in fields.split())
        ]
        groups = f"ROLLUP ({', '.join(keys)})" if keys and number(5) == 0 else "ALL"
        return f"SELECT {columns} FROM facts {' '.join(joins)} WHERE {where} GROUP BY {groups} ORDER BY ALL"

    def nested_query(self):
        pick = self.nesting.choice
        side = f"(SELECT item, kind FROM items {pick(['', 'LEFT', 'LEFT'])} JOIN makers USING (maker))"
        return f"""SELECT {pick(["shop", "kind"])}, {pick(pick([SIGNED, MEASURES]))} AS measure
            FROM facts LEFT JOIN {side} USING (item)
            WHERE {pick(SUBQUERIES).format(pick(range(4)))} GROUP BY 1 ORDER BY 1"""

    def check(self, is_nested=False):
        query, pick = (self.nested_query(), self.nesting.choice) if is_nested else (self.query(), self.random.choice)
        self.run(f"SET result_reuse = {pick(['on', 'off'])}; SET fused_kernels = {pick(['on', 'on', 'off'])}")
        got = self.run(query).fetchall()
        self.run("SET derived_files = off; SET result_reuse = off")
        expected = self.run(query).fetchall()
        self.run("SET derived_files = on")
        plan = [line for (line,) in self.run(f"EXPLAIN {query}")]
        assert got == expected, "\n".join([query, *plan])
        self.served.update(line.split()[2].rstrip(",") for line in plan if line.startswith("Served by"))

    def step(self):
        self.versions.append(self.run("SELECT max(version) FROM sys.history").fetchone()[0])
        for statement in self.write():
            print(statement)
            self.run(statement)
        for _ in range(QUERIES_A_WRITE):
            self.check()
        self.check(is_nested=True)
        self.check(is_nested=True)
        self.run(f"SET as_of = {self.random.choice(self.versions)}")
        for _ in range(3):
            self.check()
        self.check(is_nested=True)
        self.run("RESET as_of")
        self.run("BEGIN")
        self.run(self.row_change())
        self.check()
        self.check(is_nested=True)
        self.run("ROLLBACK")


@pytest.mark.parametrize("seed", SEEDS)
def test_derived_files_change_no_answer(cluster, seed):
    with cluster.connect(coordinator=seed % 2) as db:
        run = Run(db, seed)
        for _ in range(WRITES):
            run.step()
        db.execute(f"DROP SCHEMA {run.schema} CASCADE")
    print(run.served)
    assert all(run.served[name.split()[-1]] > 0 for name in DECLARED), run.served


class RunWithPolicies(Run):
    """A reader gets what the administrator does who applies the policies' conditions by hand."""

    FACTS = (
        "shop IN (SELECT maker FROM makers WHERE land IN ('Land 1', 'Land 4'))",
        "item IN (SELECT item FROM items WHERE maker = 8)",
        "client = 77",
        "shop = 2 OR qty > 4",
        "true",
    )
    DAYS = ("week <> 2", "dayofweek(day) < 5", "true")

    def __init__(self, db, seed, reader):
        super().__init__(db, seed)
        self.reader = reader
        self.run(f"GRANT READ ON SCHEMA {self.schema} TO reader")
        reader.execute(f"SET search_path = {self.schema}")
        for table in "facts", "days":
            self.run(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON {table}")

    def step(self):
        pick = self.random.choice
        facts, days = pick(self.FACTS), pick(self.DAYS)
        self.run(f"ALTER POLICY p ON facts USING ({facts}); ALTER POLICY p ON days USING ({days})")
        self.run(pick([self.row_change(), "OPTIMIZE facts"]))
        self.run("SET derived_files = off; SET result_reuse = off")
        by_hand = (
            f"WITH facts AS (FROM {self.schema}.facts WHERE {facts}), days AS (FROM {self.schema}.days WHERE {days})"
        )
        for query in (self.query() for _ in range(QUERIES_A_WRITE)):
            assert self.reader.execute(query).fetchall() == self.run(f"{by_hand} {query}").fetchall(), (by_hand, query)
        self.run("SET derived_files = on")


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_derived_files_cross_no_policy(cluster, seed):
    cluster.sql("DROP USER IF EXISTS reader; CREATE USER reader PASSWORD 'pw'")
    with cluster.connect() as db, cluster.connect(user="reader", password="pw") as reader:
        run = RunWithPolicies(db, 1000 + seed, reader)
        for _ in range(WRITES):
            run.step()
        served = str(cluster.sql(f"SELECT served_by FROM sys.queries WHERE pid = {reader.info.backend_pid}"))
        db.execute(f"DROP SCHEMA {run.schema} CASCADE")
    # That one looks up `days`, where a policy binds her.
    assert [name for name in DECLARED if name.split()[-1] not in served] == list(DECLARED.keys() & {"SUMMARY weekly"})
