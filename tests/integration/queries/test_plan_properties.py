"""What a plan knows about its keys and files stays true when it is rewritten, and is used."""

import re

import pytest

CLUSTER_OPTIONS = {"workers": 3}


def test_equal_groups_before_a_clustered_key(cluster):
    with cluster.connect() as db:
        db.execute("""CREATE TABLE lines WITH (cluster_by = 'id', file_rows = 250000, auto_compact = false) AS
                      SELECT range // 7 AS id, range // 7 + 5000 AS invoice, 1 AS n FROM range(2100000)""")
        for groups in ("id, invoice", "id"):
            whole = f"SELECT 0 AS a, 0 AS b, {groups}, sum(n) FROM lines GROUP BY 1, 2, {groups} HAVING sum(n) = 7"
            assert db.execute(f"SELECT count(*) FROM ({whole})").fetchone() == (300_000,)


def test_a_rollup_reads_only_its_columns_of_a_view(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE broad AS SELECT range % 2 AS a, range % 3 AS b, range AS unread FROM range(6)")
        db.execute("CREATE VIEW paired AS SELECT x.*, y.a AS twin FROM broad x JOIN broad y USING (a)")
        query = "SELECT a, twin, grouping(a, twin), sum(b) FROM paired WHERE a > 0 GROUP BY CUBE (a, twin) ORDER BY 3"
        assert db.execute(query).fetchall() == [(1, 1, 0, 9), (1, None, 1, 9), (None, 1, 2, 9), (None, None, 3, 9)]
        assert "unread" not in str(db.execute(f"EXPLAIN {query}").fetchall())


def test_the_null_group_of_a_rollup_is_merged(cluster):
    with cluster.connect() as db:
        db.execute("CREATE TABLE items AS SELECT range % 40000 AS id FROM range(120000)")
        db.execute("CREATE TABLE orders AS SELECT range AS id FROM range(40000)")
        db.execute("SET force_exchange = shuffle")
        rolled_up = "SELECT i.id AS a, o.id AS b FROM items i JOIN orders o ON i.id = o.id GROUP BY i.id, ROLLUP (o.id)"
        groups = db.execute(f"SELECT b, count(*) FROM ({rolled_up}) GROUP BY b ORDER BY 2 DESC, 1 LIMIT 2")
        assert groups.fetchall() == [(None, 40_000), (0, 1)]
        assert db.execute(f"SELECT count(*) FROM (SELECT DISTINCT b FROM ({rolled_up}))").fetchone() == (40_001,)


@pytest.mark.parametrize("key", ["printf('k%07d', range)", "range / 8::DOUBLE", "range::DECIMAL(38, 2)", "range"])
@pytest.mark.parametrize(
    ("query", "answer"),
    [
        ("SELECT n FROM t ORDER BY k DESC LIMIT 1 OFFSET 1500", 18_499),
        ("SELECT n FROM t ORDER BY k LIMIT 1", 0),
        ("SELECT max(k) IS NOT NULL FROM t", True),
        ("SELECT sum(t.n) FROM t JOIN wanted USING (k)", 19_995),
        ("SELECT sum(n) FROM t WHERE k IN (SELECT k FROM wanted)", 19_995),
        ("SELECT count(*) FROM t WHERE k > (SELECT max(k) FROM wanted)", 9),
        ("SELECT count(*) FROM t WHERE (SELECT min(k) FROM wanted) >= k", 6),
    ],
)
def test_files_are_skipped_by_any_type_of_key(cluster, key, query, answer):
    with cluster.connect() as db:
        db.execute(f"""CREATE OR REPLACE TABLE t WITH (cluster_by = 'k', file_rows = 1000, auto_compact = false) AS
                       SELECT {key} AS k, range AS n FROM range(20000)""")
        db.execute("CREATE OR REPLACE TABLE wanted AS FROM t WHERE n IN (5, 19990)")
        plan = "\n".join(line for (line,) in db.execute("EXPLAIN ANALYZE " + query))
        assert int(re.search(r"(\d+) of 20 files of t\b", plan)[1]) <= 3
        assert db.execute(query).fetchone() == (answer,)


@pytest.mark.parametrize("value", ["coalesce(%s::INT, {})", "CASE WHEN %s::INT IS NULL THEN {} ELSE 1 END"])
def test_files_are_skipped_by_a_subquery_in_a_branch_that_every_row_takes(cluster, value):
    with cluster.connect() as db:
        db.execute("""CREATE OR REPLACE TABLE days WITH (cluster_by = 'd', file_rows = 300000, auto_compact = false) AS
                      SELECT (range // 300000)::INT AS d, hash(range) % 1000000 AS k FROM range(3000000)""")
        db.execute("CREATE OR REPLACE TABLE chosen AS SELECT 3 AS d")
        query = "SELECT count(*), min(d), sum(k) FROM days WHERE d = " + value.format("(SELECT d FROM chosen)")
        for given in (None, 1):
            plan = "\n".join(line for (line,) in db.execute("EXPLAIN ANALYZE " + query, [given]))
            assert int(re.search(r"(\d+) of \d+ files of days\b", plan)[1]) <= 3
        assert db.execute(query, [None], prepare=True).fetchone()[:2] == (300_000, 3)
        db.execute("INSERT INTO chosen VALUES (4)")
        assert db.execute(query, [1], prepare=True).fetchone()[:2] == (300_000, 1)
