"""Key sets, dropped joins and what is kept by content must give plain DuckDB's answers, whatever the writes."""

import os
import random
import re

import duckdb
import pytest

from tests.support.metrics import count
from tests.support.sessions import commit

CLUSTER_OPTIONS = {"workers": 2, "dialect": "duckdb"}
SEEDS = [int(seed) for seed in os.environ.get("VARVE_REUSE_SEEDS", "1 2").split()]
STEPS = 60
QUERIES_PER_STEP = 12
PATHS = ["unused_joins_dropped", "filtering_joins_dropped", "key_sets_applied", "key_sets_reused"]

TABLES = {
    "days": """SELECT DATE '2026-03-01' + i::INT AS id, i // 7 AS a, i % 7 AS b, 'x' AS spare,
        TIMESTAMPTZ '2026-03-01 02:00:00+00' + to_days(i::INT) AS opens FROM range(40) r(i)""",
    "shops": "SELECT (i - 3)::SMALLINT AS id, i % 4 AS a, i // 4 AS b, 'x' AS spare FROM range(14) r(i)",
    "items": """SELECT i AS id, nullif(i * 7 % 11, 3) AS a, i % 5 AS b, 'x' AS spare
        FROM range(200) r(i) WHERE i % 17 > 0""",
    "kinds": "SELECT i AS id, i % 3 AS a, i % 2 AS b, 'x' AS spare FROM range(10) r(i)",
    "aisles": "SELECT i AS id, i AS a, 2 - i AS b, 'x' AS spare FROM range(3) r(i)",
    "notes": "SELECT 'n' || i AS id, i % 2 AS a, i AS b, 'x' AS spare FROM range(5) r(i)",
}
# Each table's key is compared with this.
FOREIGN_KEYS = {
    "days": "s.day",
    "shops": "s.shop",
    "items": "s.item",
    "notes": "s.note",
    "kinds": "items.a",
    "aisles": "kinds.a",
}
FILTERS = [
    "{t}.a = {n}",
    "{t}.b = {n}",
    "{t}.a + 1 > {t}.b",
    "{t}.b + 1 > {t}.a",
    "({t}.a BETWEEN {n} AND {m} OR {t}.a = 4)",
    "{t}.b IN ({n}, {m}, 9)",
    "coalesce({t}.a, {n}) = {n}",
    "{t}.id IS NULL",
    "({t}.a = {n} OR s.amount < 20)",
    "day(days.opens) % 4 = {n}",
    "s.item < 40 * {m}",
    "s.shop IN (SELECT a FROM kinds k WHERE k.b = {n} % 2)",
    "s.shop IN (SELECT b FROM kinds k WHERE k.a + k.b > 0)",
    "s.shop IN (SELECT a FROM kinds k WHERE k.a + k.b > 0)",
    "s.shop NOT IN (SELECT a FROM aisles k WHERE k.b = {n})",
    "EXISTS (FROM items k WHERE k.id = s.item AND k.b = {n})",
]
GROUPS = ["1 + 1", "1 + 1", "s.shop", "{t}.a", "{t}.id", "{t}.spare"]
FACTS = ["sales"] * 5 + [
    "(FROM sales WHERE shop < 4 UNION ALL FROM sales WHERE item < 50)",
    "(SELECT DISTINCT * FROM sales)",
]
FORMS = [
    "SELECT {group}, count(*), sum(s.amount) {rows} GROUP BY 1",
    "SELECT g, count(*), sum(amount) FROM (SELECT {group} AS g, s.amount, {all_columns} {rows}) GROUP BY ROLLUP (g)",
    "SELECT count(*), max(s.day) {rows}",
    "SELECT DISTINCT {group} {rows}",
    "SELECT {group}, s.line {rows} ORDER BY s.line, 1 LIMIT 5",
    "SELECT {group}, rank() OVER (PARTITION BY s.shop ORDER BY s.line) AS n {rows} QUALIFY n < 2",
    "SELECT s.item {rows} EXCEPT SELECT id FROM kinds",
    "WITH w AS MATERIALIZED (SELECT s.amount {rows}) SELECT count(*) FROM w WHERE amount > (SELECT min(amount) FROM w)",
]
# While no key repeats, the catalog alone answers these.
COUNTS = [
    f"SELECT count(*) FROM sales s LEFT JOIN {table} ON {table}.id = {key}"
    for table, key in FOREIGN_KEYS.items()
    if key.startswith("s.")
]


class Snowflake:
    def __init__(self, cluster, seed):
        self.rng = random.Random(seed)
        self.on, self.off = cluster.connect(), cluster.connect()
        self.plain = duckdb.connect(config={"threads": 1})
        self.plain.execute("PRAGMA disable_optimizer; SET TimeZone = 'UTC'")
        self.on.execute(f"CREATE SCHEMA s{seed}")
        for session, reuse in ((self.on, "on"), (self.off, "off")):
            session.execute(
                f"SET search_path = s{seed}; SET result_reuse = {reuse}; SET masks = {['auto', 'always'][seed % 2]}"
            )
        self.lines = 0
        self.past = []
        for table, rows in TABLES.items():
            self.change(f"CREATE TABLE {table} AS {rows}")
        self.change("CREATE TABLE sales (line BIGINT, day DATE, shop INT, item INT, note TEXT, amount INT)")
        for _ in range(6):
            self.load()
        self.shapes = [self.new_shape() for _ in range(14)]

    def change(self, statement, plainly=None):
        self.plain.execute(plainly or statement)
        return commit(self.on, statement)

    def load(self):
        self.lines += 200
        self.change(f"""
            INSERT INTO sales SELECT i, DATE '2026-03-01' + (i // 45 % 44)::INT, nullif(h % 16, 7) - 4, h % 211,
              'n' || h % 7, h % 100
            FROM (SELECT i, (hash(i) >> 20)::BIGINT AS h FROM range({self.lines - 200}, {self.lines}) r(i))""")

    def write_to(self, table):
        rng = self.rng
        row = f"id = (SELECT id FROM {table} ORDER BY hash(id, {rng.randrange(99)}) LIMIT 1)"
        return rng.choice(
            [
                f"UPDATE {table} SET spare = 'x{rng.randrange(9)}' WHERE {row}",
                f"UPDATE {table} SET spare = 'y{rng.randrange(9)}'",
                f"UPDATE {table} SET {rng.choice('ab')} = {rng.choice([0, 1, 2, 'NULL'])} WHERE {row}",
                f"UPDATE {table} SET a = b, b = a",
                f"DELETE FROM {table} WHERE {row} AND (SELECT count(*) FROM {table}) > 2",
                f"INSERT INTO {table} FROM {table} WHERE {row}",
                f"INSERT INTO {table} (a, b) VALUES (1, 1), (1, 1)",
            ]
        )

    def change_a_dimension(self):
        table = self.rng.choice(list(TABLES))
        version = self.change(self.write_to(table))
        self.plain.execute(f"CREATE OR REPLACE TABLE {table}_{version} AS FROM {table}")
        self.past.append((table, version))

    def restore(self):
        for table, version in self.rng.sample(self.past, min(1, len(self.past))):
            plainly = f"CREATE OR REPLACE TABLE {table} AS FROM {table}_{version}"
            self.change(f"RESTORE TABLE {table} TO VERSION {version}", plainly)

    def alter(self):
        table = self.rng.choice(list(TABLES))
        swap = "; ".join(f"ALTER TABLE {table} RENAME {step}" for step in ("a TO c", "b TO a", "c TO b"))
        without_repeats = f"CREATE OR REPLACE TABLE {table} AS SELECT DISTINCT * FROM {table}"
        self.change(self.rng.choice([swap, without_repeats, without_repeats]))

    def compact(self):
        self.change(f"OPTIMIZE {self.rng.choice(['sales', *TABLES])}", "SELECT 1")

    def travel(self):
        zone = self.rng.choice(["UTC", "America/New_York"])
        for session in (self.on, self.off, self.plain):
            session.execute(f"SET TimeZone = '{zone}'")

    def try_and_roll_back(self):
        write = self.write_to(self.rng.choice(list(TABLES)))
        for session in (self.on, self.plain):
            session.execute(f"BEGIN; {write}")
        for _ in range(QUERIES_PER_STEP):
            self.check_a_query(self.on)
        for session in (self.on, self.plain):
            session.execute("ROLLBACK")

    def step(self):
        rare = [self.load, self.restore, self.alter, self.alter, self.compact, self.travel, self.travel]
        self.rng.choice([self.change_a_dimension] * 6 + rare + [self.try_and_roll_back])()
        self.shapes[self.rng.randrange(len(self.shapes))] = self.new_shape()

    def new_shape(self):
        rng = self.rng
        group, *filters = (
            text.replace("{t}", rng.choice(list(TABLES)))
            for text in [rng.choice(GROUPS), *rng.sample(FILTERS, rng.choice([1, 1, 2]))]
        )
        joined = {table for table in TABLES if f"{table}." in group + "".join(filters) or rng.random() < 0.4}
        for table, key in reversed(FOREIGN_KEYS.items()):
            joined |= {key.split(".")[0]} - {"s"} if table in joined else set()
        kinds = rng.choice([["LEFT"], ["LEFT"], ["INNER"], ["LEFT", "INNER"] * 2 + ["RIGHT", "FULL"]])
        rows = f"FROM {rng.choice(FACTS)} s"
        for table in filter(joined.__contains__, FOREIGN_KEYS):
            comparison = rng.choice(["="] * 15 + ["IS NOT DISTINCT FROM"])
            further = rng.choice([""] * 10 + [f"AND {table}.b < 2", f"AND {table}.b <= s.shop"])
            rows += f" {rng.choice(kinds)} JOIN {table} ON {table}.id {comparison} {FOREIGN_KEYS[table]} {further}"
        all_columns = ", ".join(["s.item", *(f"{table}.a" for table in sorted(joined))])
        return rng.choice(FORMS).format(
            group=group, rows=f"{rows} WHERE {' AND '.join(filters)}", all_columns=all_columns
        )

    def check_a_query(self, *sessions):
        rng = self.rng
        query = plainly = rng.choice(self.shapes).format(n=rng.choice([1, 1, 1, 0, 2]), m=rng.choice([2, 2, 2, 3]))
        if self.past and rng.random() < 0.15:
            table, version = rng.choice(self.past)
            plainly = re.sub(f"JOIN {table}", f"JOIN {table}_{version} {table}", query)
            query = re.sub(f"JOIN {table}", f"JOIN {table} AT (VERSION => {version})", query)
        self.compare(query, plainly, sessions)

    def compare(self, query, plainly, sessions):
        expected = sorted(self.plain.execute(plainly).fetchall(), key=repr)
        for session in sessions:
            assert sorted(session.execute(query).fetchall(), key=repr) == expected, query


@pytest.mark.parametrize("seed", SEEDS)
def test_small_tables_never_change_an_answer(cluster, seed):
    before = {path: count(cluster, path) for path in PATHS}
    snowflake = Snowflake(cluster, seed)
    with snowflake.on, snowflake.off:
        for _ in range(STEPS):
            snowflake.step()
            for query in COUNTS:
                snowflake.compare(query, query, [snowflake.on])
            for _ in range(QUERIES_PER_STEP):
                snowflake.check_a_query(snowflake.off, snowflake.on)
    taken = {path: count(cluster, path) - before[path] for path in PATHS}
    assert min(taken.values()) >= 20, taken
