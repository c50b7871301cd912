"""What the coordinator saves by knowing small tables. test_random_small_tables.py checks the answers."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.metrics import count
from tests.support.reuse import last_work
from tests.support.sessions import answer, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
BY_KIND = "SELECT kind_name, sum(amount) FROM wide WHERE week = 1 GROUP BY 1 ORDER BY 1"


def add_week(db, week):
    db.execute(f"""INSERT INTO sales SELECT DATE '2026-03-01' + ({week} * 7 + i % 7)::int, i % 5, i % 40, i
                   FROM range(700) r(i)""")


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        db.execute("""
            DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
            CREATE TABLE days AS SELECT DATE '2026-03-01' + i::int AS day, i / 7 AS week FROM range(70) r(i);
            CREATE TABLE shops (shop int PRIMARY KEY, shop_name text);
            INSERT INTO shops SELECT i, 'Shop ' || i FROM range(5) r(i);
            CREATE TABLE items AS SELECT i::int AS item, i / 10 AS kind, '' AS note FROM range(40) r(i);
            CREATE TABLE kinds AS SELECT i AS kind, 'Kind ' || i AS kind_name FROM range(4) r(i);
            CREATE TABLE sales (day date, shop int, item int, amount int) WITH (auto_compact = false);
            CREATE VIEW wide AS SELECT * FROM sales LEFT JOIN days USING (day) LEFT JOIN shops USING (shop)
              LEFT JOIN items USING (item) LEFT JOIN kinds USING (kind)""")
        for week in range(6):
            add_week(db, week)
        yield db


def plan(db, query):
    return "\n".join(line for (line,) in answer(db, f"EXPLAIN {query}"))


def tables(db, query):
    return sorted(re.findall(r"Table: (\w+)", plan(db, query)))


@pytest.mark.parametrize(
    ("condition", "files"),
    [
        ("week = 2", 1),
        ("week BETWEEN 0 AND 1 OR week = 4", 3),
        ("week = 9", 0),
        ("shop_name = 'Shop 3' AND kind_name = 'Kind 1'", 6),
        ("day IN (SELECT day FROM days WHERE week % 3 = 0)", 2),
    ],
)
def test_filters_on_small_tables_leave_one_scan(db, condition, files):
    query = f"SELECT sum(amount) FROM wide WHERE {condition}"
    assert tables(db, query) == ["sales"]
    assert re.findall(r"Fragment \d, .*", plan(db, f"ANALYZE {query}")) == [
        f"Fragment 1, on workers: {files} of 6 files of sales"
    ]


def test_a_join_comes_back_once_its_declared_key_repeats(db):
    query = "SELECT count(amount) FROM wide WHERE amount >= 0"
    assert (tables(db, query), answer(db, query)) == (["sales"], [(4200,)])
    db.execute("INSERT INTO shops VALUES (3, 'Again')")
    assert (tables(db, query), answer(db, query)) == (["sales", "shops"], [(5040,)])


def test_a_filter_that_fails_or_varies_stays_with_its_join(db):
    assert sqlstate(db, "SELECT count(*) FROM wide WHERE shop_name::int = 1") == "22P02"
    by_chance = "SELECT count(*) FROM sales JOIN (FROM items WHERE random() < 0.5) i USING (item)"
    assert len({answer(db, by_chance)[0] for _ in range(20)}) > 1
    assert sqlstate(db, "SELECT varve_in_keys(1)") == "42501"


def test_a_write_to_a_column_that_was_not_read_voids_nothing(cluster, db):
    rows = answer(db, BY_KIND)
    db.execute("UPDATE items SET note = 'new' WHERE item = 3")
    plans = count(cluster, "plans_reused")
    assert answer(db, BY_KIND) == rows
    assert count(cluster, "plans_reused") == plans
    assert answer(db, f"{BY_KIND} DESC") == rows[::-1]
    assert last_work(db).scanned == 0
    db.execute("UPDATE items SET kind = 2 WHERE item = 3")
    assert answer(db, BY_KIND) != rows


@pytest.mark.parametrize(
    "query",
    [BY_KIND, "SELECT count(*) FROM wide WHERE week = 1", "SELECT * FROM sales LIMIT 3", "SELECT min(day) FROM sales"],
)
def test_a_load_of_another_week_voids_no_result(cluster, db, query):
    rows = answer(db, query)
    add_week(db, 4)
    plans = count(cluster, "plans_reused")
    assert answer(db, query) == rows
    assert count(cluster, "plans_reused") == plans
    assert last_work(db).scanned == 0


def test_queries_at_once_share_a_fetch(cluster, db):
    def ask(shop):
        return cluster.sql(f"SELECT count(*) FROM s.sales JOIN s.shops USING (shop) WHERE shop_name = 'Shop {shop}'")

    before = count(cluster, "small_table_fetches")
    with ThreadPoolExecutor(5) as pool:
        assert list(pool.map(ask, range(5))) == [[(840,)]] * 5
    assert count(cluster, "small_table_fetches") == before + 1


@pytest.fixture
def many_items(db):
    db.execute("""
        CREATE TABLE parts AS SELECT i::int AS part, nullif((hash(i) % 3000)::int - 1500, 7) AS maker,
          (hash(-i) % 2000)::int - 1000 AS grade, i % 3 AS size, i AS lot FROM range(90000) r(i);
        ALTER TABLE parts ALTER grade TYPE bigint; UPDATE parts SET grade = grade * 9000000000000000;
        CREATE TABLE makers AS SELECT i::int - 1500 AS maker, i % 700 AS town FROM range(3000) r(i);
        CREATE TABLE uses AS SELECT (hash(i) % 95000)::int AS part, i AS amount FROM range(200000) r(i);
        CREATE VIEW used AS SELECT * FROM uses LEFT JOIN parts USING (part) LEFT JOIN makers USING (maker)""")
    return db


def with_and_without_key_sets(db, query):
    with_them = answer(db, query)
    db.execute("SET pruning = off")
    without = answer(db, query)
    db.execute("RESET pruning")
    return with_them, without


def test_an_index_finds_the_keys_among_many_rows(cluster, many_items):
    rng = random.Random(1)
    before = count(cluster, "key_sets_indexed")
    for number in range(120):
        a, b = rng.randint(-1502, 1502), rng.randint(-1001, 1001)
        conditions = [
            f"maker = {a}",
            f"maker IN ({a}, {b}, 7) AND size = 1",
            f"maker BETWEEN {a} AND {a + rng.choice([3, 300])}",
            f"(maker = {a} OR maker IS NULL)",
            f"town = {abs(b) % 700} AND size <> 2",
            f"grade = {b * 9_000_000_000_000_000}",
        ]
        query = f"SELECT count(*), sum(amount) FROM used WHERE {conditions[number % 6]}"
        found, expected = with_and_without_key_sets(many_items, query)
        assert found == expected, query
        if number % 25 == 0:
            many_items.execute(f"UPDATE parts SET maker = maker + 1 WHERE part % 50 = {number % 49}")
    assert count(cluster, "key_sets_indexed") - before >= 60


def test_scattered_keys_are_not_sent_beside_their_join(many_items):
    query = "SELECT count(*), sum(amount) FROM used WHERE {}"
    for condition, is_sent in [("size = 1", False), ("size = 1 AND lot NOT BETWEEN 9000 AND 80000", True)]:
        assert ("varve_in_keys" in plan(many_items, query.format(condition))) == is_sent
        found, expected = with_and_without_key_sets(many_items, query.format(condition))
        assert found == expected
