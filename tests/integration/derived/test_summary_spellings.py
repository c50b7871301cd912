"""However a tool spells a query, the smallest summary for it is small, serves it, and changes no answer.

VARVE_SUMMARY_SEEDS=20 runs more seeds.
"""

import itertools
import os
import random
import re
from collections import Counter

import pytest

from tests.support.summaries import checked, explain

# Each key is now and then NULL, or lacks its row.
TABLES = """
CREATE TABLE sales AS SELECT b AS basket, day, day + b % 24 * INTERVAL '61 minutes' AS sold,
    nullif(b % 7, 0)::int AS shop, nullif(n * 7 % 211, 0)::int AS item, nullif(b % 1009 * (b % 3), 0) AS client,
    (n % 9 - 2)::int AS units, nullif(n % 11, 3)::int AS ordered,
    (nullif(n % 997, 5) * 0.05 - 3)::decimal(12, 2) AS price,
    (n % 101 * 0.125)::decimal(9, 3) AS weight, nullif('c' || n % 499, 'c0') AS coupon, 't' || n % 2 AS type,
    CASE n % 50 WHEN 0 THEN 'NaN'::float8 WHEN 1 THEN '-0'::float8 WHEN 2 THEN NULL ELSE n % 301 - 9 END AS tip
  FROM (SELECT n, b, DATE '2026-01-01' + floor(b / 1200)::int AS day
        FROM (SELECT n, floor(n / 5)::bigint AS b FROM range(60000) r(n)) baskets) lines;
CREATE TABLE items AS SELECT n::int AS item_id, nullif(n % 23, 0)::int AS kind, nullif(n % 5, 0)::int AS maker,
    nullif(n % 3, 0) AS item_tag FROM range(3, 200) r(n);
CREATE TABLE kinds AS SELECT n::int AS kind_id, nullif(n % 7, 0)::int AS aisle, nullif(n % 3, 1) AS kind_tag
  FROM range(2, 22) r(n);
CREATE TABLE aisles AS SELECT n::int AS aisle_id, nullif(n % 3, 2) AS aisle_tag FROM range(2, 9) r(n);
CREATE TABLE makers AS SELECT n::int AS maker_id, nullif(n % 2, 0) AS maker_tag FROM range(2, 6) r(n);
CREATE TABLE shops AS SELECT n::int AS shop_id, n % 2 AS shop_tag, (n % 3)::float8 AS floor FROM range(-1, 6) r(n);
CREATE TABLE days AS SELECT DATE '2026-01-01' + n::int AS day_id, floor(n / 7)::int AS week FROM range(9) r(n);
CREATE TABLE rates AS SELECT DATE '2026-01-01' + (n % 9)::int AS rate_day, 't' || floor(n / 9) % 2 AS rate_type,
    (nullif(n, 4) * 0.173)::decimal(5, 4) AS rate, n::smallint AS packs FROM range(20) r(n);
CREATE TABLE rights AS SELECT 'u' || n % 5 AS who, (n % 4)::int AS allowed FROM range(17) r(n)
"""
TREE = "items JOIN kinds ON kind_id = kind JOIN aisles ON aisle_id = aisle"
RATES = "rates ON rate_day = sold::date AND rate_type = type"
BASKETS = "count(DISTINCT basket)"

# Each has the most cells that its summary may have.
SPELLINGS = {
    f"SELECT aisle_tag, sum(price) FROM sales LEFT JOIN (SELECT * FROM {TREE}) p ON item_id = item GROUP BY 1": 6,
    f"SELECT aisle_tag, sum(price) FROM {TREE} JOIN sales ON item_id = item GROUP BY 1": 6,
    f"SELECT week, {BASKETS} FROM days, shops, sales WHERE day_id = day AND shop_id = shop GROUP BY 1": 6,
    "SELECT sum(price) FROM sales WHERE item IN (SELECT item_id FROM items WHERE maker = 3)": 6,
    f"SELECT {BASKETS} FROM sales WHERE EXISTS (SELECT 1 FROM rights WHERE who = 'u1' AND allowed = shop)": 7,
    "SELECT (SELECT shop_tag FROM shops WHERE shop_id = shop) AS tag, sum(price) FROM sales GROUP BY 1": 7,
    f"SELECT {BASKETS} FROM sales JOIN rights ON allowed = shop WHERE who = 'u1'": 7,
    "SELECT who, sum(price) FROM sales JOIN rights ON allowed = shop GROUP BY 1": 7,
    f"SELECT week, {BASKETS} FROM sales JOIN days ON day_id = sold::date GROUP BY 1": 10,
    f"SELECT shop_tag, {BASKETS} FROM sales LEFT JOIN shops ON shop_id = coalesce(shop, -1) GROUP BY 1": 7,
    f"SELECT {BASKETS} FROM sales WHERE day >= (SELECT min(day_id) FROM days WHERE week = 1)": 10,
    f"WITH p AS (SELECT DATE '2026-01-03' AS since) SELECT {BASKETS} FROM sales, p WHERE day >= since": 10,
    "SELECT floor, sum(price) FROM sales JOIN shops ON shop_id = shop GROUP BY 1": 7,
    "WITH s AS (SELECT * FROM sales) SELECT shop, sum(price), (SELECT sum(price) FROM s) FROM s GROUP BY 1": 7,
    "SELECT shop_tag FROM shops WHERE shop_id IN (SELECT shop FROM sales WHERE day = '2026-01-03')": 70,
    "SELECT shop_id FROM shops WHERE NOT EXISTS (SELECT 1 FROM sales WHERE shop = shop_id)": 7,
    f"SELECT {BASKETS} FILTER (WHERE client IS NOT NULL), {BASKETS} FROM sales": 2,
    f"SELECT {BASKETS} FROM sales WHERE units > 0": 3,
    "SELECT sum(CASE WHEN price < 0 THEN -price ELSE 0 END) AS refunds FROM sales WHERE coupon IS NULL": 8,
    "SELECT tip >= 0 AS given, count(*) FROM sales WHERE tip <> 0 GROUP BY 1": 4,
    "SELECT sum(CASE WHEN units <= ordered THEN 1 ELSE 0 END), avg(nullif(price, 0)) FROM sales": 4,
    "SELECT sum(units * price), sum(price - weight * price), sum(round(weight * price, 2)) FROM sales": 1,
    "SELECT max(price / 1.25) FROM sales GROUP BY type": 2,
    "SELECT sum((weight * price)::decimal(12, 2)), sum(greatest(price, 0)), sum(least(units, ordered)) FROM sales": 1,
    "SELECT max(price / nullif(units, 0)), count(CASE WHEN units <> 0 THEN price / units END) AS n FROM sales": 1,
    "SELECT sum(price * CASE WHEN type IN ('t1', 't2') THEN -1 ELSE 1 END) AS net FROM sales": 2,
    "SELECT sum(coalesce(CASE WHEN day < '2026-01-04' THEN price END, 0)) AS early FROM sales": 10,
    "SELECT sum((CASE WHEN day < '2026-01-04' THEN weight END)::float8) AS early FROM sales": 10,
    "SELECT week, sum(price) FROM days LEFT JOIN sales ON day = day_id AND shop = 3 GROUP BY 1": 70,
    """SELECT shop, sum(price), sum(area) AS area, count(*) FROM (SELECT shop, price, 0 AS area FROM sales
       UNION ALL SELECT shop_id, -1, shop_tag FROM shops) both_kinds GROUP BY 1""": 7,
    f"SELECT sum(price * rate), sum(rate * units), sum(packs * weight) FROM sales LEFT JOIN {RATES}": 20,
    f"SELECT shop, sum(CASE WHEN units > 0 THEN (price - 1) * rate END) FROM sales JOIN {RATES} GROUP BY 1": 420,
    "SELECT count(item_tag) FROM sales LEFT JOIN items ON item_id = item": 4,
    "SELECT date_trunc('week', sold + INTERVAL '1 day'), sum(price) FROM sales GROUP BY 1": 10,
    "SELECT (sold - INTERVAL '4 hours')::date, sum(price) FROM sales WHERE sold IS NOT NULL GROUP BY 1": 240,
}


@pytest.fixture(params=["postgres", "duckdb"])
def db(cluster, request):
    with cluster.connect() as connection:
        connection.execute("DROP SCHEMA IF EXISTS spelt CASCADE; CREATE SCHEMA spelt; SET search_path = spelt")
        connection.execute(TABLES)
        connection.execute(f"SET dialect = {request.param}; SET result_reuse = off")
        yield connection


def summarise(db, query):
    """Gives the cells of the query's own summary, or None if it can have none."""
    db.execute("DROP MATERIALIZED VIEW IF EXISTS own")
    db.execute(f"CREATE MATERIALIZED VIEW own AS SELECT 1 AS one FROM ({query}) q")
    db.execute("OPTIMIZE sales")
    return db.execute("SELECT max(row_count) FROM sys.derived WHERE table_name LIKE '%sales'").fetchone()[0]


def test_each_spelling_gets_a_small_summary(db):
    missed = {}
    for query, most_cells in SPELLINGS.items():
        cells = summarise(db, query)
        if not cells or cells > most_cells or not checked(db, query):
            missed[query] = cells
    assert missed == {}


def test_a_join_by_several_columns_adds_counts_only_while_those_are_unique(db):
    query = f"SELECT {BASKETS} FROM sales JOIN rights ON allowed = shop WHERE who = 'u1'"
    summarise(db, query)
    assert checked(db, query)
    assert not checked(db, query.replace("= 'u1'", "IN ('u1', 'u2')"))
    db.execute("INSERT INTO rights VALUES ('u1', 1)")
    assert not checked(db, query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sold < {cut} AS early, sum(price) FROM {union} GROUP BY 1",
        "SELECT sum(CASE WHEN sold < {cut} THEN price END) AS early FROM {union}",
        "SELECT sum(price) FROM {union} JOIN shops ON shop_id = shop WHERE sold < {cut} OR shop_tag = 1",
    ],
)
def test_a_condition_above_a_union_reads_the_rows_of_a_cell_that_it_divides(db, query):
    at_midnight, at_noon = (query.format(union=UNION, cut=f"'2026-01-03 {hour}:00'") for hour in (0, 12))
    summarise(db, at_midnight)
    assert checked(db, at_midnight)
    assert checked(db, at_noon)


@pytest.mark.parametrize("constant", ["1::float8", "INTERVAL '1 day'", "ARRAY[1]"])
def test_a_value_that_is_no_key_fixes_no_row_of_its_table(db, constant):
    db.execute(f"CREATE TABLE traits AS SELECT shop_id, {constant} AS trait FROM shops")
    query = f"SELECT count(DISTINCT client) FROM sales JOIN traits ON shop_id = shop WHERE trait = {constant}"
    assert summarise(db, query)
    assert not checked(db, query)
    assert checked(db, query + " AND shop_id = 3")


def test_no_measure_divides_by_the_zeros_that_its_query_leaves_out(db):
    assert summarise(db, "SELECT sum(price / units) FROM sales WHERE units <> 0") is None


def test_a_plan_is_kept_until_a_summary_comes_that_serves_it(cluster, db):
    query = "SELECT shop, sum(units) FROM sales GROUP BY 1"

    def has_kept_plan():
        db.execute(query)
        [(savings,)] = cluster.sql(
            "SELECT savings FROM sys.queries WHERE sql = %s ORDER BY started_at DESC LIMIT 1", [query]
        )
        return "kept plan" in (savings or "")

    summarise(db, "SELECT sum(price) FROM sales")
    assert [has_kept_plan() for _ in range(4)][-1]
    summarise(db, "SELECT sum(weight) FROM sales")
    assert has_kept_plan()
    summarise(db, query)
    assert checked(db, query)


@pytest.mark.parametrize("kind", ["timestamp", "timestamptz"])
def test_a_calendar_that_is_joined_to_a_time_s_date_prunes_files(db, kind):
    db.execute(f"CREATE TABLE visits (seen {kind}) WITH (cluster_by = 'seen', file_rows = 6000)")
    db.execute("INSERT INTO visits SELECT sold FROM sales; INSERT INTO visits VALUES ('infinity'), ('-infinity')")
    db.execute("INSERT INTO days VALUES ('infinity', 5), ('-infinity', 6)")
    db.execute("OPTIMIZE visits")
    for zone, week in itertools.product(["UTC", "Pacific/Kiritimati", "America/Adak"], [0, 5, 6, 1]):
        db.execute(f"SET timezone = '{zone}'; SET pruning = off")
        query = f"SELECT count(*) FROM visits JOIN days ON day_id = seen::date WHERE week = {week}"
        expected = db.execute(query).fetchall()
        db.execute("RESET pruning")
        assert db.execute(query).fetchall() == expected != [(0,)]
    [(read, files)] = re.findall(r"(\d+) of (\d+) files of \S*visits", explain(db, query))
    assert int(read) < int(files)


# Other rows have values that the table has, and some that it lacks.
UNION = """(SELECT * FROM sales UNION ALL SELECT item_id, DATE '2026-01-02', NULL, maker, item_id, item_tag,
  kind - 4, NULL, -item_id, 1, NULL, 't1', 0 FROM items) AS sales"""
# A basket has one shop, so its counts add up unless the join repeats it.
JOINS_BY_SHOP = ["", "JOIN shops ON shop_id = coalesce(shop, 3)", "JOIN shops ON shop_tag = coalesce(shop, 0)"]
LINKS = {"item": "sales", "shop": "sales", "kind": "item", "maker": "item", "aisle": "kind"}


def random_joins(rng):
    """Any tree of joins, over tables that keys connect. Gives it with its dimensions."""
    names = ["item"]
    for name in ("shop", "kind", "maker", "aisle"):
        if LINKS[name] in ["sales", *names] and rng.random() < 0.6:
            names.append(name)
    trees = {name: (f"{name}s", [name]) for name in names} | {"sales": (rng.choice(["sales"] * 6 + [UNION]), ["sales"])}
    for name in rng.sample(names, len(names)):
        near, far = trees[LINKS[name]], trees[name]
        members = near[1] + far[1]
        tag = rng.choice([each for each in members if each != "sales"]) + "_tag"
        on = rng.choice(
            [f"{name}_id = {name}"] * (2 if name == "shop" else 8)
            + [f"{name}_id = coalesce({name}, 3)", f"{name}_tag = {name}"]
        )
        on += rng.choice([""] * 5 + [f" AND {tag} = 1"])
        kind, flipped = rng.choice([("LEFT", "RIGHT")] * 4 + [("INNER", "INNER")] * 3 + [("RIGHT", "LEFT")])
        text = rng.choice([f"({near[0]} {kind} JOIN {far[0]} ON {on})", f"({far[0]} {flipped} JOIN {near[0]} ON {on})"])
        if rng.random() < 0.3:
            test = rng.choice(["", f"WHERE {tag} IS NULL", f"WHERE {tag} = 1"])
            text = f"(SELECT * FROM {text} {test}) with_{name}"
        trees |= dict.fromkeys(members, (text, members))
    return trees["sales"][0], names


def random_query(rng):
    source, names = random_joins(rng) if rng.random() < 0.7 else (f"sales {rng.choice(JOINS_BY_SHOP)}", [])
    tags = [f"{name}_tag" for name in names]

    def condition():
        number, test = rng.choice(["units", "price", "tip", "client"]), rng.choice(["<", "<=", "=", "<>", ">=", ">"])
        negation = rng.choice(["", "", "NOT"])
        return rng.choice([
            f"{number} {test} 0", f"0 {test} {number}", f"units {test} 1", f"{negation} type = 't1'",
            f"{rng.choice(['coupon', 'client', 'price', *tags])} IS {negation} NULL", f"units {test} ordered",
            f"item {negation} IN (SELECT i.{rng.choice(['item_id', 'kind'])} FROM items i WHERE i.maker = 2)",
            f"{negation} EXISTS (SELECT 1 FROM rights WHERE allowed = shop AND who = 'u2')",
            "day > (SELECT min(day_id) FROM days)", f"sold {test} '2026-01-03 {rng.choice([0, 12])}:00'",
        ])  # fmt: skip

    def value(depth=2):
        if depth == 0 or rng.random() < 0.3:
            return rng.choice(["price", "units", "weight", "ordered", "1", "0"])
        one, other = value(depth - 1), value(depth - 1)
        return rng.choice([
            f"CASE WHEN {condition()} THEN {one} END", f"CASE WHEN {condition()} THEN {one} ELSE {other} END",
            f"({one} * {other})", f"({one} - {other})", f"coalesce({one}, {other})", f"greatest({one}, {other})",
            f"round({one} * 0.5, 1)", f"({one})::decimal(18, 1)", f"nullif({one}, 0)", f"floor({one} * 0.5)",
            f"floor({one} * 1.0 / nullif({other}, 0))::bigint",
        ])  # fmt: skip

    def aggregate():
        counted = rng.choice(["client", *tags])
        return rng.choice(
            [f"sum({value()})"] * 3
            + [f"max({value(0)} / nullif(units, 0))"]
            + [f"count({value()})", f"min({value()})", f"count({counted})", BASKETS]
        )

    groups = rng.sample([*tags, "type", "units > 0", "(sold + INTERVAL '5 hours')::date"], rng.randint(0, 2))
    last = BASKETS if "coalesce" in source else aggregate()
    columns = ", ".join(f"{each} AS c{n}" for n, each in enumerate([*groups, aggregate(), last]))
    where = " AND ".join(["true"] + [condition() for _ in range(rng.randint(0, 1))])
    return f"SELECT {columns} FROM {source} WHERE {where} GROUP BY {', '.join(groups) or '()'}"


KINDS = {
    "joined side": r"JOIN \((?!SELECT)(?:(?!sales)[^)])*\)",
    "sign": r"(price|tip|client) [<=>]+ 0",
    "membership": r" IN \(",
    "union": "UNION",
    "existence": "EXISTS",
    "inner choice": r"(coalesce|greatest|round|floor|\()\(CASE",
    "quotient": "/ nullif",
    "counts beside a computed key": r"DISTINCT basket.*_id = coalesce",
}


@pytest.mark.parametrize("seed", range(int(os.environ.get("VARVE_SUMMARY_SEEDS", "1"))))
def test_random_spellings(db, seed):
    rng, served = random.Random(seed), Counter()
    for _ in range(250):
        query = random_query(rng)
        print(query)
        if summarise(db, query) and checked(db, query):
            served.update(kind for kind, pattern in KINDS.items() if re.search(pattern, query))
    assert all(served[kind] for kind in KINDS), served
