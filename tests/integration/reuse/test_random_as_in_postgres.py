"""In the default dialect, recurring dashboards get PostgreSQL's answers through reuse, small tables and kernels.

The keys have types whose equal values can be spelled apart. Readers have column grants and policies.
"""

import collections
import contextlib
import random

import psycopg
import pytest

from tests.support.metrics import count
from tests.support.reuse import SEEDS

STEPS, QUERIES_PER_STEP, TILES, ROWS_A_LOAD = 50, 12, 12, 300
PATHS = ["unused_joins_dropped", "filtering_joins_dropped", "key_sets_applied", "key_sets_reused"]
PATHS += ["results_reused", "plans_reused"]

# Each dimension's key, in terms of i, and the column of the sales that refers to it.
DIMENSIONS = {
    "days": ("date", "date '2026-03-20' + i", "day"),
    "shops": ("smallint", "i - 2", "shop"),
    "codes": ("char(6)", "'c' || i", "code"),
    "labels": ("varchar(8)", "'c' || i || repeat(' ', i % 2)", "code"),
    "rates": ("numeric", "round(i / 4.0, 3)", "rate"),
    "specs": ("jsonb", """('{"v": ' || i || '.10}')::jsonb""", "spec"),
    "hours": ("timestamp", "timestamp '2026-03-25' + i * interval '6 hours'", "sold"),
}
SALES = """CREATE TABLE sales (line bigint, day date, sold timestamptz, shop int, code char(4), rate numeric,
    spec jsonb, price numeric(9, 2), qty int, tenant int)"""
READERS = {
    "narrow": ("(line, day, sold, shop, code, rate, spec, price, qty)", ["tenant = 1", "tenant = 0 OR code = 'c1 '"]),
    "bound": (
        "",
        [
            "shop IN (SELECT id FROM shops WHERE a <> 1)",
            "EXISTS (SELECT FROM codes c WHERE c.id = sales.code AND c.b < 2)",
            "rate NOT IN (SELECT id FROM rates WHERE a = 0)",
            "tenant::text = current_setting('app.tenant')",
        ],
    ),
}
CHANGES = ["a = b, b = a", "a = NULL", "kind = 'k1 '", "weight = 1.50"]
CORRECTIONS = ["price = -price", "code = 'c1'", "tenant = 1"]
FILTERS = [
    *["{t}.a = {n}"] * 3,
    "{t}.b IN ({n}, 9) AND shops.a <> 3",
    "coalesce({t}.a, {n}) = {n}",
    "{t}.id IS NULL",
    "{t}.kind = 'k{n}  '",
    "{t}.kind::text LIKE '%{n}'",
    "{t}.weight = {n}.500",
    "{t}.a / 2 = {n} OR s.price < 20",
    "{key} IN (SELECT id FROM {t} k WHERE k.a = {n})",
    "{key} NOT IN (SELECT id FROM {t} k WHERE k.b = {n})",
    "EXISTS (SELECT FROM {t} k WHERE k.id = {key} AND k.kind > 'k{n}')",
    "NOT EXISTS (SELECT FROM {t} k WHERE k.id = {key} AND k.b > s.qty)",
    "s.day >= (SELECT max(id) FROM days k WHERE k.b = {n})",
    "s.day BETWEEN date '2026-03-22' + {n} AND '2026-04-20'",
    "s.sold >= date '2026-03-28' + {n}",
    "s.code IN ('c{n} ', 'c7') OR s.rate = {n}.25",
    """s.spec <> '{{"v": {n}.1000}}'""",
    "s.qty / 2 = {n}",
    "s.tenant = {n}",
]
GROUPS = ["s.qty < 0", "s.shop", "s.code", "s.rate", "s.spec", "s.spec ->> 'v'", "s.sold::date", "s.qty / 3"]
GROUPS += ["{t}.id", "{t}.kind", "{t}.weight", "date_trunc('week', s.day)"]
MEASURES = ["count(*)", "sum(s.rate)", "sum(s.price * s.qty)", "round(avg(s.price), 6)", "max(s.code)", "min(s.sold)"]
MEASURES += ["count(DISTINCT s.spec)", "count(DISTINCT s.rate)", "sum(s.qty / 2) FILTER (WHERE s.code > 'c3 ')"]
FORMS = [
    *["SELECT {group}, {measures} {rows} GROUP BY 1"] * 2,
    "SELECT {group}, {measures} {rows} GROUP BY ROLLUP (1)",
    *["SELECT {measures} {rows}"] * 2,
    "SELECT DISTINCT {group} {rows}",
    "SELECT s.line, s.code, s.rate {rows} ORDER BY s.price DESC, s.line LIMIT 5",
    "SELECT s.code {rows} EXCEPT SELECT id::char(4) FROM codes WHERE a = 1",
    "SELECT count(*) FROM rates r WHERE r.id IN (SELECT s.rate {rows})",
]


def outcome(session, query):
    """Numbers are compared by value, since any spelling may stand for a group."""
    try:
        rows = session.execute(query).fetchall()
    except psycopg.ProgrammingError:
        if session.info.user == "narrow" and "s.tenant" in query:
            return "refused"
        raise
    return collections.Counter(tuple(str(each) if isinstance(each, dict) else each for each in row) for row in rows)


class Shop:
    def __init__(self, sessions, seed):
        """Each user has a session in Varve and one in PostgreSQL."""
        self.sessions, self.rng, self.lines, self.fused = sessions, random.Random(seed), 0, 0
        self.change(f"CREATE SCHEMA s{seed}; GRANT USAGE ON SCHEMA s{seed} TO PUBLIC")
        self.set(f"search_path = s{seed}")
        self.set_zone_and_tenant()
        self.change(SALES)
        for table, (type_of_key, _, _) in DIMENSIONS.items():
            self.change(f"CREATE TABLE {table} (id {type_of_key}, a int, b int, kind char(5), weight numeric)")
            self.change(f"{self.refill(table)}; GRANT SELECT ON {table} TO PUBLIC")
        for name, (columns, _) in READERS.items():
            self.change(f"GRANT SELECT {columns} ON sales TO {name}; CREATE POLICY {name} ON sales TO {name}")
        self.change("""ALTER TABLE sales ENABLE ROW LEVEL SECURITY; ALTER TABLE days ENABLE ROW LEVEL SECURITY;
            CREATE POLICY open ON days USING (a <> 2 OR current_user = 'narrow')""")
        self.change_policies()
        sessions["owner"][0].execute(f"SET masks = {'always' if seed % 2 else 'never'}")
        for _ in range(6):
            self.change(self.load())
        self.tiles = [self.new_tile() for _ in range(TILES)]

    def change(self, statement):
        print(statement)
        for session in self.sessions["owner"]:
            session.execute(statement)

    def set(self, setting):
        for pair in self.sessions.values():
            for session in pair:
                session.execute(f"SET {setting}")

    def set_zone_and_tenant(self):
        self.set(f"TimeZone = '{self.rng.choice(['UTC', 'UTC', 'Europe/Berlin'])}'")
        self.set(f"app.tenant = '{self.rng.randrange(2)}'")

    def change_policies(self):
        for name, (_, conditions) in READERS.items():
            self.change(f"ALTER POLICY {name} ON sales USING ({self.rng.choice(conditions)})")

    def refill(self, table):
        return f"""DELETE FROM {table}; INSERT INTO {table} SELECT {DIMENSIONS[table][1]}, nullif(i % 5, 4), i / 4,
            'k' || i % 3, i % 3 + 0.5 FROM generate_series(0, 13) i"""

    def load(self):
        self.lines += ROWS_A_LOAD
        return f"""INSERT INTO sales SELECT i, date '2026-03-20' + i / 150 % 16,
              timestamptz '2026-03-25 00:00Z' + h % 43 * interval '3 hours', nullif(h % 17, 7) - 3,
              'c' || nullif(h % 19, 8) || repeat(' ', h % 2), round(nullif(h % 23, 9) / 4.0, 2),
              ('{{"v": ' || h % 15 || '.1' || repeat('0', h % 2) || '}}')::jsonb, h / 100.0, h % 7, h / 7 % 2
            FROM (SELECT i, i * 7919 % 10007 AS h
                  FROM generate_series({self.lines - ROWS_A_LOAD + 1}, {self.lines}) i) r"""

    def write(self):
        pick, number = self.rng.choice, self.rng.randrange
        table, rows = pick(list(DIMENSIONS)), f"a = {number(4)} AND b = {number(3)}"
        return pick(
            [
                f"UPDATE {table} SET {pick(CHANGES)} WHERE {rows}",
                f"DELETE FROM {table} WHERE {rows}",
                f"INSERT INTO {table} SELECT * FROM {table} WHERE {rows}",
                f"INSERT INTO {table} (a, b) VALUES (1, 1)",
                *[self.refill(table)] * 2,
                f"UPDATE sales SET {pick(CORRECTIONS)} WHERE line % 97 = {number(97)}",
                f"DELETE FROM sales WHERE line / 9 = {number(self.lines // 9)}",
            ]
        )

    def try_and_roll_back(self):
        self.change(f"BEGIN; {self.write()}")
        for _ in range(QUERIES_PER_STEP):
            self.check_a_query(["owner"])
        self.change("ROLLBACK")

    def step(self):
        def compact():
            self.sessions["owner"][0].execute("OPTIMIZE sales")

        usual = [lambda: self.change(self.load()), *[lambda: self.change(self.write())] * 2]
        self.rng.choice([*usual * 3, self.change_policies, self.set_zone_and_tenant, self.try_and_roll_back, compact])()
        self.tiles[self.rng.randrange(TILES)] = self.new_tile()

    def new_tile(self):
        rng = self.rng

        def of_a_dimension(text):
            table = rng.choice([*DIMENSIONS, "shops", "days"])
            return text.replace("{t}", table).replace("{key}", f"s.{DIMENSIONS[table][2]}")

        group, *filters = map(of_a_dimension, [rng.choice(GROUPS), *rng.sample(FILTERS, rng.choice([1, 1, 2]))])
        kinds = rng.choice([["LEFT"], ["LEFT"], ["INNER"], ["LEFT", "INNER", "LEFT", "RIGHT"]])
        joins = [
            f"{rng.choice(kinds)} JOIN {table} ON {table}.id = s.{column}"
            for table, (_, _, column) in DIMENSIONS.items()
            if f"{table}." in group + "".join(filters) or rng.random() < 0.2
        ]
        rows = f"FROM sales s {' '.join(joins)} WHERE ({') AND ('.join(filters)})"
        return rng.choice(FORMS).format(group=group, measures=", ".join(rng.sample(MEASURES, 2)), rows=rows)

    def check_a_query(self, users):
        query = self.rng.choice(self.tiles).format(n=self.rng.choice([1, 1, 1, 0, 2]))
        for user in self.rng.sample(users, len(users)):
            varve, postgres = self.sessions[user]
            assert outcome(varve, query) == outcome(postgres, query), (user, query)
        self.fused += "Path: fused" in str(self.sessions["owner"][0].execute(f"EXPLAIN {query}").fetchall())


@pytest.fixture(scope="module")
def readers(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn) as postgres:
        for name in READERS:
            for session in varve, postgres:
                session.execute(f"CREATE USER {name} PASSWORD 'p'")
    return {name: {"user": name, "password": "p"} for name in READERS}


@pytest.fixture
def sessions(cluster, postgres_dsn, readers):
    with contextlib.ExitStack() as stack:
        yield {
            name: [
                stack.enter_context(session)
                for session in (cluster.connect(**login), psycopg.connect(postgres_dsn, autocommit=True, **login))
            ]
            for name, login in ({"owner": {}} | readers).items()
        }


@pytest.mark.parametrize("seed", SEEDS)
def test_dashboards_get_the_answers_of_postgres(cluster, sessions, seed):
    before = {path: count(cluster, path) for path in PATHS}
    shop = Shop(sessions, seed)
    for _ in range(STEPS):
        shop.step()
        for _ in range(QUERIES_PER_STEP):
            shop.check_a_query(list(sessions))
    taken = {path: count(cluster, path) - before[path] for path in PATHS} | {"fused": shop.fused}
    [(taken["some files reused"],)] = sessions["owner"][0].execute(
        "SELECT count(*) FROM sys.queries WHERE pid = pg_backend_pid() AND files_reused BETWEEN 1 AND files_counted - 1"
    )
    assert min(taken.values()) >= 10, taken
