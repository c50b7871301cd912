"""In the default dialect, with its types, random queries answer alike with all short cuts and with none.

The facts are also a join's side, so that kernels meet regions, pieces of copies and masks. Readers have column grants
and policies. VARVE_DERIVED_SEEDS=10:50 runs other seeds.
"""

import collections
import contextlib
import os
import random

import psycopg
import pytest

from tests.support.reuse import planned_as_written

CLUSTER_OPTIONS = {"workers": 2}
SEEDS = range(*map(int, os.environ.get("VARVE_DERIVED_SEEDS", "0:1").split(":")))
SHORT_CUTS = ["derived_files", "result_reuse", "fused_kernels", "pruning"]

FACTS = """CREATE TABLE facts (id bigint, day date, sold timestamptz, item int, shop smallint, code char(4),
    amount numeric, price numeric(9, 2), qty int, basket bigint, client int, details jsonb, tenant int, receipt uuid)"""
SPELLINGS = """('{"v": 1.1' || repeat('0', (i % 2)::int) || '}')::jsonb"""
DIMENSIONS = {
    "items": f"""SELECT i::int AS item, nullif(i % 50, 49) AS maker, ('k' || i % 4)::char(6) AS kind,
        {SPELLINGS} AS spec FROM range(500) t(i)""",
    "shops": "SELECT i::smallint AS shop, 'region ' || i % 3 AS region FROM range(42) t(i)",
}
SUMS = ["count(*)", "sum(amount)", "sum(price)", "min(price)", "max(qty)", "avg(price)", "sum(price * qty)"]
MEASURES = [*SUMS, "count(DISTINCT basket)", "count(DISTINCT code)", "max(code)", "max(shop, 3)", "avg(amount)"]
KEYS = ["day", "shop", "code", "kind", "region", "sold::date", "details ->> 'v'", "spec ->> 'v'"]
KEYS += ["facts._loaded_version"]
DECLARED = [
    "SORTED COPY by_maker AS SELECT id, day, shop, code, amount, price, qty, tenant FROM facts JOIN items USING (item)"
    " ORDER BY maker, facts.item",
    "SORTED COPY by_client AS SELECT id, day, shop, item, code, amount, price, tenant FROM facts ORDER BY client",
    "SUMMARY baskets AS SELECT min(shop), max(shop) FROM facts GROUP BY basket",
    f"SUMMARY daily AS SELECT {', '.join(SUMS)}, count(DISTINCT basket) FROM facts GROUP BY day, shop, code, tenant",
    f"SUMMARY kinds AS SELECT {', '.join(SUMS)} FROM facts JOIN items USING (item) GROUP BY kind, shop, tenant",
]
# The first reader's grants hide the column of her policy.
READERS = {
    "narrow": ("SELECT (id, day, sold, item, shop, code, amount, price, qty, basket, client, details)", "tenant = 1"),
    "bound": ("READ", "shop IN (SELECT shop FROM shops WHERE region <> 'region 1')"),
}


def outcome(db, query):
    try:
        return collections.Counter(map(repr, db.execute(query)))
    except psycopg.NotSupportedError as error:
        return error.sqlstate


class Run:
    ROWS, WRITES, QUERIES_A_WRITE = 400_000, 20, 12
    OPTIONS, DECLARED = "WITH (cluster_by = 'shop', file_rows = 100000)", DECLARED

    def __init__(self, db, seed):
        self.db, self.run, self.random = db, db.execute, random.Random(seed)
        self.next_id, self.served = 0, collections.Counter()
        self.run(f"{FACTS} {self.OPTIONS}")
        for name, rows in DIMENSIONS.items():
            self.run(f"CREATE TABLE {name} AS {rows}")
        self.run(self.load(self.ROWS))
        for declaration in self.DECLARED:
            self.run(f"CREATE {declaration}")
        self.run("ALTER TABLE facts ENABLE ROW LEVEL SECURITY")
        for name, (grant, policy) in READERS.items():
            self.run(f"CREATE USER {name} PASSWORD 'p'; GRANT {grant} ON facts TO {name}")
            self.run(f"GRANT READ ON items TO {name}; GRANT READ ON shops TO {name}")
            self.run(f"CREATE POLICY {name} ON facts TO {name} USING ({policy})")
        self.run("OPTIMIZE facts")

    def load(self, rows):
        """A basket lies in one cell of `daily`. A few quantities are placeholders, which conditions set aside."""
        self.next_id += rows
        return f"""INSERT INTO facts SELECT i, date '2025-03-20' + (i / 5 % 21)::int,
              timestamptz '2025-03-20 00:00+00' + (i / 5 % 21 * 24 + i % 24) * interval '1 hour', hash(i) % 505,
              nullif(i / 105 % 41, 40), 'c' || i / 5 % 2, CASE WHEN i % 2 = 0 THEN 1.50 ELSE 2.125 END,
              (hash(i + 1) % 10000)::int / 100.0, CASE WHEN i % 99991 = 7 THEN 999999999 ELSE i / 105 % 41 END, i / 5,
              nullif(hash(i / 5) % 3000, 0), {SPELLINGS}, i / 15 % 2, md5(i::text)::uuid
            FROM range({self.next_id - rows}, {self.next_id}) t(i)"""

    def write(self):
        pick, number = self.random.choice, self.random.randrange
        first = number(self.next_id)
        rows = pick([f"id BETWEEN {first} AND {first + number(100)}", f"client = {number(3000)}"])
        change = f"UPDATE facts SET {pick(['price = -price', 'shop = 3', 'day = NULL', 'code = $$c1 $$'])} WHERE {rows}"
        return pick(
            [
                *[change, f"DELETE FROM facts WHERE {rows}"] * 2,
                f"BEGIN; {self.load(pick([5, 500]))}; DELETE FROM facts WHERE id = {self.next_id - 1}; COMMIT",
                f"UPDATE items SET maker = {number(50)}, kind = 'k{number(5)}' WHERE item = {number(500)}",
                f"UPDATE shops SET region = 'region {number(4)}' WHERE shop = {number(42)}",
                "OPTIMIZE facts",
            ]
        )

    def condition(self):
        pick, number = self.random.choice, self.random.randrange
        conditions = [
            pick([f"day = date '2025-03-20' + {number(21)}", f"day >= timestamptz '2025-03-{number(20, 31)} 23:00Z'"]),
            pick([f"shop = {number(41)}", f"shop = {number(41)}::float8", "code = 'c1'", "code <> 'c0  '"]),
            pick([f"client = {number(3000)}", f"maker = {number(50)}", f"basket = {number(self.ROWS // 5)}"]),
            pick(
                [
                    f"1000 > qty AND qty * 119 / 100 >= {number(45)}",
                    f"shop IN (SELECT shop FROM shops WHERE region = 'region {number(3)}')",
                    f"kind = 'k{number(4)}'",
                    """details = '{"v": 1.100}'""",
                ]
            ),
        ]
        return " AND ".join(self.random.sample(conditions, pick([0, 1, 1, 2]))) or "true"

    def query(self):
        pick = self.random.choice
        keys = self.random.sample(pick([KEYS[:5], KEYS]), self.random.randrange(3))
        measures = ", ".join(self.random.sample(pick([SUMS, SUMS, MEASURES]), 2))
        where = self.condition()

        def rows(columns=""):
            joins = {"items USING (item)": ["kind", "maker", "spec"], "shops USING (shop)": ["region"]}
            used = [join for join, names in joins.items() if any(name in f"{columns} {where}" for name in names)]
            return f"FROM facts {' '.join(pick(['JOIN ', 'LEFT JOIN ']) + join for join in used)} WHERE {where}"

        groups = pick(["GROUP BY {}", "GROUP BY {}", "GROUP BY ROLLUP ({})"]).format(", ".join(keys)) if keys else ""
        return pick(
            [
                *[f"SELECT {', '.join([*keys, measures])} {rows(keys)} {groups}"] * 4,
                f"SELECT shop FROM shops s WHERE {pick(['', 'NOT'])} EXISTS (SELECT {rows()} AND facts.shop = s.shop)",
                f"SELECT count(*) FROM shops WHERE shop {pick(['', 'NOT'])} IN (SELECT shop {rows()})",
                f"SELECT * FROM shops {pick(['', 'LEFT', 'FULL'])} JOIN (SELECT shop, {measures} {rows()} GROUP BY 1) f"
                " USING (shop)",
                f"SELECT id, code, amount {rows()} ORDER BY price DESC, id LIMIT 5",
            ]
        )

    def check(self, db):
        query = self.query()
        db.execute(f"SET TimeZone = '{self.random.choice(['UTC', 'Europe/Berlin'])}'")
        got = [outcome(db, query) for _ in range(2)]  # The second may use what the first has kept.
        plan = [line for (line,) in db.execute(f"EXPLAIN {query}")] if got[0] != "0A000" else []
        self.served.update(line.split()[2].rstrip(",") for line in plan if line.startswith("Served by"))
        db.execute("; ".join(f"SET {setting} = off" for setting in SHORT_CUTS))
        assert got == [outcome(db, planned_as_written(query))] * 2, "\n".join([query, *plan])
        db.execute("; ".join(f"RESET {setting}" for setting in SHORT_CUTS))

    def write_and_check(self, cluster):
        with contextlib.ExitStack() as stack:
            readers = [stack.enter_context(cluster.connect(user=name, password="p")) for name in READERS]
            for _ in range(self.WRITES):
                print(statement := self.write())
                self.run(statement)
                for _ in range(self.QUERIES_A_WRITE):
                    self.check(self.random.choice([self.db, self.db, *readers]))


@pytest.mark.parametrize("seed", SEEDS)
def test_no_short_cut_changes_an_answer(make_cluster, seed):
    cluster = make_cluster(**CLUSTER_OPTIONS)
    with cluster.connect() as db:
        run = Run(db, seed)
        run.write_and_check(cluster)
    print(run.served)
    assert len(run.served) >= 2, run.served
