"""Workers reorder hot row groups by the keys that queries filter on. No answer and no write may notice."""

import duckdb
import pytest

from tests.support.cluster import wait_until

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
    cluster = make_cluster(workers=1)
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
        # A note of its order is the entry of a file whose name starts with "o".
        return len(list(cluster.nodes("worker")[0].dir.rglob("*-*-*-6f*"))) >= FILES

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
