"""Workers reorder hot row groups by the keys that queries filter on. No answer and no write may notice."""

import re

import duckdb
import pytest

from tests.support.cluster import wait_until
from tests.support.disk_cache import BUCKET_RUNS, ROW_ORDER, cached_names

pytestmark = pytest.mark.usefixtures("without_reuse")
FILES = 4
TABLES = [
    "CREATE TABLE shops AS SELECT range::INT AS shop, 'r' || range % 7 AS region FROM range(300)",
    """CREATE TABLE t {} AS SELECT range AS id, nullif(range * 7919 % 301, 300)::INT AS shop,
        range * range % 1000003 AS amount, 'c' || range * 31 % 97 % 5 AS channel, md5(range::TEXT) AS note,
        if(range % 23 = 0, range / 4, NULL) AS rating FROM range(200000)""",
]
QUERIES = [
    "SELECT channel, sum(id), count(rating), max(note) FROM t JOIN shops USING (shop) WHERE region = 'r3' GROUP BY 1",
    "SELECT count(*), sum(amount), sum(rating), min(note), max(shop), min(shop) FROM t WHERE shop = 17",
    "SELECT shop, sum(id), count(DISTINCT channel) FROM t WHERE shop IN (0, 150, 299) AND amount > 5000 GROUP BY 1",
    "SELECT channel, sum(id) FROM t WHERE shop IS NULL OR shop < 2 GROUP BY 1",
    "SELECT region, sum(rating) FROM t LEFT JOIN shops USING (shop) WHERE id BETWEEN 900 AND 70000 GROUP BY 1",
]
WRITES = [
    "DELETE FROM t USING shops WHERE t.shop = shops.shop AND region = 'r3' AND id % 2 = 0",
    "UPDATE t SET amount = amount + id WHERE shop = 17",
]


def test_answers_and_writes_are_the_same_after_reordering(make_cluster):
    cluster = make_cluster(dialect="duckdb", workers=1)
    oracle = duckdb.connect()
    for statement in TABLES:
        cluster.sql(statement.format(f"WITH (file_rows = {200_000 // FILES}, auto_compact = false)"))
        oracle.sql(statement.format(""))

    def check():
        for query in QUERIES:
            ordered = f"{query} ORDER BY ALL"
            assert cluster.sql(ordered) == oracle.sql(ordered).fetchall(), query

    def is_reordered():
        check()
        return len(cached_names(cluster.nodes("worker")[0], ROW_ORDER)) >= FILES

    wait_until(is_reordered, "every file to be reordered")
    check()
    for write in WRITES:
        [(before,)] = cluster.sql("SELECT max(version) FROM sys.history")
        oracle.sql("CREATE OR REPLACE TABLE old AS FROM t")
        cluster.sql(write)
        oracle.sql(write)
        check()
        changes = f"table_changes('t', {before}, {before + 1})"
        changed = cluster.sql(f"SELECT count(*), sum(id) FROM {changes} WHERE _change = 'delete'")
        assert changed == oracle.sql("SELECT count(*), sum(id) FROM (FROM old EXCEPT FROM t)").fetchall()


JOINED_QUERIES = [
    "SELECT count(*), sum(id) FROM t JOIN items USING (item) WHERE kind = 'k3'",
    "SELECT shop, sum(id), max(weight) FROM t JOIN items USING (item) WHERE kind IN ('k0', 'k9') GROUP BY 1",
    "SELECT count(*), sum(id) FROM t JOIN items USING (item) WHERE kind IS NULL",
    "SELECT count(*), sum(id), min(item) FROM t JOIN items USING (item) WHERE kind = 'k5' AND weight < 30 AND shop = 4",
    "SELECT count(*), sum(id) FROM t WHERE item IN (SELECT item FROM items WHERE kind = 'k7')",
    "SELECT count(*), sum(id) FROM t WHERE item IN (SELECT max(item) FROM items GROUP BY weight)",
    "SELECT count(*), sum(id) FROM t WHERE item = KEY(77) OR item IS NULL",
    "SELECT count(*), sum(id) FROM t WHERE item IN (KEY(5), KEY(4990))",
    "SELECT count(*), sum(id) FROM t ANTI JOIN (FROM items WHERE kind = 'k3') USING (item)",
]
CHANGES = [
    "UPDATE items SET kind = 'k3' WHERE weight = 1",
    "DELETE FROM items WHERE weight = 2",
    "INSERT INTO items SELECT KEY(range), 'k3', 3 FROM range(4900, 4950) UNION ALL SELECT NULL, 'k3', 3",
    # As many rows as before pass, but some keys twice.
    "UPDATE items SET item = (SELECT min(item) FROM items WHERE kind = 'k7') WHERE kind = 'k7' AND weight = 4",
    "UPDATE items SET kind = 'k' || weight % 20",
]


@pytest.mark.parametrize("key", [r"(\1)::INT", r"((\1)::BIGINT * 104729)", r"('item ' || \1)"])
def test_an_order_by_a_joined_table_survives_its_changes_and_a_handover(make_cluster, key):
    cluster = make_cluster(workers=1)
    oracle = duckdb.connect()

    def keyed(text):
        return re.sub(r"KEY\((\w+)\)", key, text)

    def change(statement):
        cluster.sql(keyed(statement))
        oracle.sql(keyed(statement))

    def check(items="items", expected_items="items"):
        for query in JOINED_QUERIES:
            ordered = keyed(f"{query} ORDER BY ALL")
            expected = oracle.sql(ordered.replace("items", expected_items)).fetchall()
            assert cluster.sql(ordered.replace("items", items)) == expected, query

    def bucket_runs(worker):
        """Scans keep those of row groups in such an order."""
        return cached_names(cluster.nodes("worker")[worker], BUCKET_RUNS)

    change("""CREATE TABLE items AS SELECT KEY(range) AS item, nullif('k' || range * 31 % 20, 'k11') AS kind,
              range * range % 97 AS weight FROM range(4900) WHERE range % 50 != 9""")
    facts = """AS SELECT ('0x' || md5(range::TEXT)[:12])::BIGINT AS id, KEY(n) AS item, range % 7 AS shop
               FROM (SELECT range, nullif(range * 7919 % 5003, 13) AS n FROM range(480000))"""
    cluster.sql(keyed(f"CREATE TABLE t WITH (file_rows = 40000, auto_compact = false) {facts}"))
    oracle.sql(keyed(f"CREATE TABLE t {facts}"))
    wait_until(lambda: check() or len(bucket_runs(0)) >= 12, "every file to be reordered")
    [(version,)] = cluster.sql("SELECT max(version) FROM sys.history")
    oracle.sql("CREATE TABLE old AS FROM items")

    cluster.resize(2)
    wait_until(lambda: bucket_runs(1) & bucket_runs(0), "the handover")
    check()
    first_order = bucket_runs(0) | bucket_runs(1)
    for statement in CHANGES:
        change(statement)
        check()
        check(f"items AT (VERSION => {version})", "old")
    wait_until(lambda: check() or (bucket_runs(0) | bucket_runs(1)) - first_order, "an order by the new kinds")
    check()


def test_repeated_searches_for_a_few_values_find_all_their_rows(make_cluster):
    cluster = make_cluster(workers=1)
    oracle = duckdb.connect()
    rows = """AS SELECT range AS id, nullif(('0x' || md5(range::TEXT)[:5])::INT, 0) AS account,
              if(range % 9 = 0, NULL, md5((range % 150000)::TEXT)) AS token, 'w' || account % 30000 AS word
              FROM range(200000)"""
    cluster.sql(f"CREATE TABLE t WITH (file_rows = 25000, auto_compact = false) {rows}")
    oracle.sql(f"CREATE TABLE t {rows}")
    for account, token, word in oracle.sql("SELECT account, token, word FROM t WHERE id % 19999 = 1").fetchall():
        for condition in (
            f"account = {account}",
            f"account IN ({account}, 5, 777777) OR account IS NULL",
            f"account BETWEEN {account} AND {account + 9}",
            f"token = '{token}'",
            f"token IN ('{token}', 'none', md5('7'))",
            f"token IS NOT DISTINCT FROM '{token}' OR token IS NULL AND id < 50",
            f"word = '{word}'",
            f"word COLLATE NOCASE = '{word.upper()}'",
        ):
            for query in (
                f"SELECT count(*), sum(id) FROM t WHERE {condition}",
                f"FROM t WHERE {condition} ORDER BY id",
            ):
                assert cluster.sql(query) == oracle.sql(query).fetchall(), query
