"""A sorted copy changes what a query reads, and never its answer."""

import itertools
import random
import re

import psycopg
import pytest

from tests.support.bucket import Bucket
from tools.local_cluster import wait_until

CLUSTER_OPTIONS = {"workers": 2, "dialect": "duckdb"}
ROWS_A_FILE = 70_000
BY_MAKER = """CREATE SORTED COPY by_maker AS SELECT f.id, f.day, f.item, f.shop, f.amount, f.note, f.tags
    FROM facts f JOIN items i ON i.item = f.item ORDER BY i.maker"""
OF_MAKER = "SELECT count(*), sum(amount), sum(id) FROM facts JOIN items USING (item) WHERE maker = 7"
SCHEMAS = itertools.count()


def load(first, rows=ROWS_A_FILE):
    """Items from 2000 on are in no dimension."""
    return f"""INSERT INTO facts (id, day, item, shop, amount, note, tags, client, code, weight)
        SELECT i, DATE '2025-01-01' + (i // 10000)::INT, nullif(hash(i) % 2020, 5), i % 13, hash(i + 1) % 10000 / 100,
          'note ' || i % 50, [i % 3], CASE WHEN i % 3 > 0 THEN hash(i + 2) % 9000 END,
          repeat('x', 62) || hash(i + 3) % 9000,
          CASE i % 1000 WHEN 0 THEN 'nan' WHEN 1 THEN '-0' ELSE (i % 997)::TEXT END
        FROM range({first}, {first + rows}) t(i)"""


class Shop:
    """Four files of facts and a snowflake, in a schema of their own."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.schema = f"shop{next(SCHEMAS)}"
        cluster.sql(f"CREATE SCHEMA {self.schema}")
        self.connect()
        self.run("""CREATE TABLE facts (id BIGINT, day DATE, item INT, shop SMALLINT, amount DECIMAL(9, 2), note TEXT,
            tags INT[], client BIGINT, code TEXT, weight DOUBLE)""")
        self.run("ALTER TABLE facts SET (auto_compact = false)")
        self.run("CREATE TABLE items AS SELECT i::INT AS item, nullif(i % 100, 99) AS maker FROM range(2000) t(i)")
        self.run("CREATE TABLE makers AS SELECT i AS maker, 'Land ' || i % 20 AS land FROM range(98) t(i)")
        for number in range(4):
            self.run(load(number * ROWS_A_FILE))

    def connect(self):
        self.db = self.cluster.connect()
        self.run = self.db.execute
        self.run(f"SET search_path = {self.schema}; SET result_reuse = off")

    def plan(self, query):
        return "\n".join(line for (line,) in self.run(f"EXPLAIN {query}"))

    def is_served(self, query):
        return "Served by by_" in self.plan(query)

    def declare(self, statement, query):
        """Unlike OPTIMIZE, it leaves the table's files as they are."""
        self.run(statement)
        wait_until(lambda: "for 4 files" in self.plan(query), "the copy")

    def check(self, query):
        """Says whether a copy served it."""
        got = self.run(query).fetchall()
        self.run("SET derived_files = off")
        assert repr(got) == repr(self.run(query).fetchall()), query
        self.run("SET derived_files = on")
        return self.is_served(query)

    def objects(self):
        [(keys,)] = self.run("SELECT object_keys FROM sys.derived WHERE table_name = %s", [f"{self.schema}.facts"])
        return set(keys)

    def lose(self, *, parquet):
        bucket = Bucket(self.cluster, "varve")
        for key in self.objects():
            if bucket.request("GET", f"db/{key}").endswith(b"PAR1") == parquet:
                bucket.delete(f"db/{key}")
        self.db.close()
        self.cluster.empty_caches()
        self.connect()

    def version(self):
        return self.run("SELECT max(version) FROM sys.history").fetchone()[0]


@pytest.fixture
def shop(cluster):
    made = Shop(cluster)
    yield made
    made.db.close()
    cluster.sql(f"DROP SCHEMA {made.schema} CASCADE")


def test_a_dimensions_order_serves_its_filters(shop):
    shop.declare(BY_MAKER, OF_MAKER)
    joined = "facts LEFT JOIN items USING (item) LEFT JOIN makers USING (maker)"
    for condition in ("maker = 7", "maker IN (0, 50, 98)", "land = 'Land 3'", "item = 17", "item IN (3, 2005)"):
        assert shop.check(f"SELECT shop, count(*), sum(amount) FROM {joined} WHERE {condition} GROUP BY 1 ORDER BY 1")
        assert shop.check(f"SELECT id, tags, note FROM {joined} WHERE {condition} AND note LIKE '%7' ORDER BY id")
    shop.check("SELECT count(*) FROM facts WHERE item IS NULL OR item = 3")
    assert shop.check("SELECT count(*) FROM facts WHERE item >= 2000")
    assert shop.check(f"{OF_MAKER} AND day BETWEEN '2025-01-09' AND '2025-01-20'")
    assert shop.check("SELECT count(*) FROM facts a JOIN facts b USING (day, shop) WHERE a.item = 3 AND b.item = 4")
    assert not shop.check(f"SELECT count(*) FROM {joined} WHERE maker IS NULL")
    assert not shop.check(
        "SELECT count(*), count(maker) FROM facts f LEFT JOIN items i ON f.item = i.item AND maker = 7"
    )
    assert not shop.check("SELECT max(_loaded_version) FROM facts WHERE item = 17")
    assert "it lacks the column client" in shop.plan("SELECT sum(client) FROM facts WHERE item = 17")
    assert "it would save too little" in shop.plan("SELECT sum(amount) FROM facts WHERE item > 17")


def test_an_order_through_a_snowflake(shop):
    joined = "facts f JOIN items i ON i.item = f.item JOIN makers m ON m.maker = i.maker"
    query = f"SELECT day, sum(amount) FROM {joined} WHERE land = 'Land 3' GROUP BY 1 ORDER BY 1"
    shop.declare(f"CREATE SORTED COPY by_land AS SELECT f.amount FROM {joined} ORDER BY m.land, i.maker, f.day", query)
    assert shop.check(query)


@pytest.mark.parametrize(
    ("order", "served", "not_served"),
    [
        ("land, items.maker, shop", ["maker = 7", "shop = 3 AND maker = 7"], ["shop = 3"]),
        ("shop, note, item", ["shop = 3"], ["item = 7"]),
        ("shop, item", ["item = 7", "maker = 7", "item < 50 AND id % 2 = 0"], ["item > 50", "item = 7 OR id = 4"]),
    ],
)
def test_later_keys_of_an_order_serve_filters_that_leave_few_pieces(shop, order, served, not_served):
    joined = "facts LEFT JOIN items USING (item) LEFT JOIN makers USING (maker)"
    query = f"SELECT day, sum(amount), sum(id) FROM {joined} WHERE {{}} GROUP BY 1 ORDER BY 1".format
    shop.declare(
        f"CREATE SORTED COPY by_all AS SELECT id, day, amount FROM {joined} ORDER BY {order}", query(served[0])
    )
    assert [condition for condition in served + not_served if shop.check(query(condition))] == served


LONG = "x" * 62


@pytest.mark.parametrize(
    ("column", "conditions"),
    [
        ("client", ["= 77", "= 0", "= 8999", "IN (1, 4000, 8000)", "BETWEEN 100 AND 300", "< 50", "> 8990"]),
        ("code", [f"= '{LONG}77'", f"= '{LONG}7777'", f"= '{LONG}7'", f"LIKE '{LONG}123%'"]),
        ("weight", ["= 5", "= 0", "= 'nan'", "> 995", "<= 0"]),
    ],
)
def test_an_order_by_a_column_of_the_table(shop, column, conditions):
    queries = [f"SELECT count(*), sum(id) FROM facts WHERE {column} {condition}" for condition in conditions]
    shop.declare(f"CREATE SORTED COPY by_own AS SELECT id FROM facts ORDER BY {column}", queries[0])
    assert [query for query in queries if not shop.check(query)] == []
    shop.check(f"{queries[0]} OR {column} IS NULL")
    assert not shop.check(f"{queries[0]} OR id = 3")


@pytest.mark.parametrize(
    "value",
    [
        "md5({}::TEXT)::UUID",
        "unhex(md5({}::TEXT))",
        "hash({})",
        "({} - 50)::HUGEINT * 10000000000000000000000",
        "(({} - 50) / 7)::FLOAT",
        "(({} - 50) / 4)::DECIMAL(30, 2)",
        "to_timestamp(({} - 50) * 9999)",
        "chr(({} * 500 + 1)::INT)",
    ],
)
def test_keys_of_other_types(shop, value):
    shop.run(f"CREATE TABLE typed AS SELECT id, {value.format('(id % 100)')} AS k FROM facts")
    shop.run("CREATE SORTED COPY by_type AS SELECT id FROM typed ORDER BY k")
    shop.run("OPTIMIZE typed")
    for number in range(0, 100, 9):
        assert shop.check(f"SELECT count(*), sum(id) FROM typed WHERE k = {value.format(f'{number}::BIGINT')}")


def test_a_key_past_the_signed_integers_cannot_be_looked_up(shop):
    shop.run("CREATE OR REPLACE TABLE facts AS SELECT * REPLACE (hash(item) AS item) FROM facts")
    shop.run("CREATE OR REPLACE TABLE items AS SELECT hash(item) AS item, maker FROM items")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        shop.run(BY_MAKER)


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE items SET maker = 7 WHERE item IN (20, 99)",
        "INSERT INTO items VALUES (2005, 7)",
        "INSERT INTO items VALUES (107, 7), (20, 7), (NULL, 7)",
        "DELETE FROM items WHERE item = 107",
        "CREATE OR REPLACE TABLE items AS SELECT i AS item, i // 3 AS maker FROM range(2010) t(i)",
        "ALTER TABLE facts RENAME note TO remark",
        "ALTER TABLE facts DROP client",
        "ALTER TABLE facts ADD extra INT DEFAULT 4",
        load(10**6, 5000),
    ],
    ids=lambda change: change[:34],
)
def test_a_change_that_leaves_the_copy_in_use(shop, change):
    shop.declare(BY_MAKER, OF_MAKER)
    assert shop.check(OF_MAKER)
    shop.run(change)
    assert shop.check(OF_MAKER)


@pytest.mark.parametrize("masks", ["always", "never"])
@pytest.mark.parametrize("order", ["i.maker", "f.item", "f.item, f.amount"])
def test_rows_that_a_transaction_has_changed_count_once(shop, order, masks):
    query = "SELECT count(*), sum(amount) FROM facts WHERE item IN (7, 107, 1207)"
    shop.declare(BY_MAKER.replace("i.maker", order), query)
    shop.run(f"SET masks = {masks}; BEGIN")
    for number in range(3):
        shop.run(f"UPDATE facts SET amount = amount + 1 WHERE shop = {number} AND id // {ROWS_A_FILE} = 1")
        assert shop.check(query)


def test_only_many_changes_of_the_dimension_have_it_built_again(shop):
    shop.declare(BY_MAKER, OF_MAKER)
    shop.run("OPTIMIZE facts")
    built = shop.objects()
    for change in (
        "UPDATE items SET maker = 98 - maker",
        "UPDATE items SET maker = 7 WHERE item < 20",
        "INSERT INTO items SELECT i, i % 90 FROM range(3000, 4000) t(i)",
        "ALTER TABLE items RENAME maker TO other",
        "ALTER TABLE items RENAME other TO maker",
    ):
        shop.run(change)
        shop.run("OPTIMIZE facts")
        assert shop.objects() == built, change
    shop.run("UPDATE items SET maker = item // 100")
    wait_until(lambda: shop.check(OF_MAKER), "the new order")
    assert not shop.objects() & built


def test_a_dimension_that_is_too_large_for_other_key_sets(shop):
    for number in range(4, 6):
        shop.run(load(number * ROWS_A_FILE))
    shop.run("INSERT INTO items SELECT i, i // 20 FROM range(3000, 300000) t(i)")
    shop.run(BY_MAKER)
    shop.run("OPTIMIZE facts")
    shop.run("SET result_reuse = on")
    before = shop.run(OF_MAKER).fetchall()
    shop.run("UPDATE items SET maker = 7 WHERE item = 20")
    assert shop.run(OF_MAKER).fetchall() != before
    assert shop.check(OF_MAKER)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM facts WHERE item = 17",
        "SELECT count(*) FROM items UNION ALL SELECT sum(id) FROM facts WHERE item = 17",
        "SELECT i FROM range(200000) t(i) UNION ALL SELECT id FROM facts WHERE item = 17",
        "SELECT i, repeat('x', 200) || i FROM range(200000) t(i) UNION ALL SELECT id, note FROM facts WHERE item = 17",
        "SELECT id, repeat(code, 2) || id FROM facts UNION ALL SELECT id, note FROM facts WHERE item = 17",
    ],
)
def test_a_query_that_streams_outlives_a_lost_copy(shop, query):
    shop.declare(BY_MAKER, OF_MAKER)
    shop.run(load(10**6, 9000))
    assert shop.is_served(query)
    shop.run("SET derived_files = off")
    expected = sorted(shop.run(query))
    shop.lose(parquet=True)
    assert sorted(shop.run(query)) == expected
    [(note,)] = shop.run("SELECT arg_max(served_by, started_at) FROM sys.queries WHERE sql = %s", [query])
    assert note.startswith("not used")


def test_a_long_result_keeps_a_copy_that_it_has_read_to_the_end(shop):
    shop.declare(BY_MAKER, OF_MAKER)
    query = "SELECT repeat('x', 5000) || row_number() OVER (ORDER BY id) FROM facts, range(150) WHERE item = 17"
    assert sum(len(text) for (text,) in shop.run(query)) > 64 << 20
    [(note,)] = shop.run("SELECT served_by FROM sys.queries WHERE sql = %s", [query])
    assert note == "by_maker"


@pytest.mark.parametrize(("rows", "note"), [(1, "by_maker"), (500, "not used: the result is too large to hold back")])
def test_no_row_leaves_while_a_lost_worker_would_have_a_copy_read_again(shop, rows, note):
    shop.declare(BY_MAKER, OF_MAKER)
    query = f"""SELECT md5(id || '-' || i), md5(i || '-' || id) FROM facts, range(500) t(i)
        WHERE item IN {tuple(range(7, 2000, 100))}
        QUALIFY row_number() OVER (PARTITION BY id ORDER BY i) <= {rows} + 0 * i"""
    assert "SHUFFLE" in shop.plan(query)
    shop.run(query)
    assert shop.run("SELECT served_by FROM sys.queries WHERE sql = %s", [query]).fetchall() == [(note,)]


def test_a_copy_holds_a_char_column(shop):
    shop.run("SET dialect = postgres")
    shop.run("ALTER TABLE facts ADD grade CHAR(4) DEFAULT 'a'")
    query = "SELECT grade, grade || '|', id FROM facts WHERE item = 17 AND grade = 'a' ORDER BY id"
    shop.declare("CREATE SORTED COPY by_item AS SELECT id, grade FROM facts ORDER BY item", query)
    assert shop.check(query)


def test_a_lost_mapping_has_the_copy_built_again(shop):
    shop.declare(BY_MAKER, OF_MAKER)
    built = shop.objects()
    shop.lose(parquet=False)
    wait_until(lambda: shop.check(OF_MAKER), "the new copy")
    assert not shop.objects() & built


def test_a_column_that_is_not_the_one_copied(shop):
    shop.declare(BY_MAKER, OF_MAKER)
    for change in (
        "ALTER TABLE facts ALTER amount TYPE DECIMAL(12, 2)",
        "ALTER TABLE facts ALTER item TYPE BIGINT",
        "ALTER TABLE facts RENAME amount TO old; ALTER TABLE facts ADD amount DECIMAL(9, 2) DEFAULT 1",
        "ALTER TABLE facts RENAME item TO old; ALTER TABLE facts RENAME shop TO item",
    ):
        shop.run(f"BEGIN; {change}")
        assert not shop.check(OF_MAKER)
        shop.run("ROLLBACK")
        assert shop.check(OF_MAKER)


def test_a_copy_is_read_in_a_few_pieces(shop):
    def bytes_read():
        plan = shop.plan("ANALYZE SELECT sum(amount), sum(id) FROM facts WHERE item = 17")
        return sum(map(int, re.findall(r"(\d+) from (?:cache|peers|store)", plan)))

    shop.declare(BY_MAKER, OF_MAKER)
    of_copy = bytes_read()
    shop.run("SET derived_files = off")
    assert 0 < of_copy < bytes_read()


def random_query(rng, table):
    maker, day, client = rng.randrange(100), rng.randrange(28), rng.randrange(9000)
    key = rng.choice(
        [f"maker = {maker}", f"land = 'Land {maker % 20}'", f"item IN ({maker}, {1950 + maker})", f"client = {client}"]
    )
    other = rng.choice(["true", f"day >= DATE '2025-01-01' + {day}", f"shop = {day % 13}", f"id < {day * 10000}"])
    rows = f"FROM {table} LEFT JOIN items USING (item) LEFT JOIN makers USING (maker) WHERE {key} AND {other}"
    return rng.choice(
        [
            f"SELECT count(*) {rows}",
            f"SELECT day, sum(amount), count(DISTINCT shop), min(id) {rows} GROUP BY ROLLUP (1) ORDER BY ALL",
            f"SELECT id, amount {rows} ORDER BY id DESC, amount LIMIT 7",
            f"SELECT id, tags {rows} ORDER BY ALL",
            f"SELECT id // 4, count(*) {rows} GROUP BY 1 HAVING count(*) > 1 ORDER BY 1",
            f"SELECT count(*), sum(amount) FROM facts WHERE id IN (SELECT id {rows})",
        ]
    )


def random_write(rng, versions):
    first = rng.randrange(4 * ROWS_A_FILE)
    some = f"id BETWEEN {first} AND {first + rng.choice([300, 3000, 90000])} AND shop < {rng.choice([1, 13])}"
    return rng.choice(
        [
            f"DELETE FROM facts WHERE {some}",
            f"UPDATE facts SET amount = amount + 1 WHERE {some}",
            f"UPDATE facts SET item = item // 2, client = 77 WHERE {some}",
            f"UPDATE items SET maker = {rng.randrange(100)} WHERE item % 400 = {rng.randrange(400)}",
            load(first, rng.choice([100, 30000])),
            f"RESTORE TABLE facts TO VERSION {rng.choice(versions)}",
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_random_queries_under_random_writes(shop, seed):
    rng = random.Random(seed)
    shop.declare(BY_MAKER, OF_MAKER)
    by_client = "CREATE SORTED COPY by_client AS SELECT id, day, item, shop, amount, tags FROM facts ORDER BY client"
    shop.declare(by_client, "SELECT count(*) FROM facts WHERE client = 1")
    versions = [shop.version()]
    shop.run("CREATE TABLE twin CLONE facts")
    served = []
    for step in range(20):
        shop.run(f"SET masks = {rng.choice(['always'] * 4 + ['never'])}")
        in_transaction = rng.random() < 0.4
        shop.run("BEGIN; " * in_transaction + random_write(rng, versions))
        for _ in range(8):
            shop.run(f"SET result_reuse = {rng.choice(['on', 'off'])}")
            table = rng.choice(["facts", "facts", "twin", f"facts AT (VERSION => {rng.choice(versions)})"])
            served.append(shop.check(random_query(rng, table)))
        if in_transaction:
            shop.run(rng.choice(["COMMIT", "ROLLBACK"]))
        if step == 14:
            shop.run("OPTIMIZE facts")
        versions.append(shop.version())
    assert sum(served) > len(served) / 2
