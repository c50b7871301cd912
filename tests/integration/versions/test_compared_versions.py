"""EXCEPT of two versions reads only the files that differ, and gives what reading all of them would."""

import random
import re
from collections import Counter

import pytest

from tests.support.sessions import answer, commit, version
from tests.support.summaries import explain

CREATE = """CREATE OR REPLACE TABLE sales WITH (file_rows = 100, auto_compact = false)
    AS SELECT i::INT AS id, (i % 7)::INT AS shop, 'note ' || i % 3 AS note FROM range(1000) t(i)"""
SIDES = [
    "SELECT * FROM {}",
    "SELECT shop FROM {}",
    "SELECT shop + 1, upper(note), _loaded_version FROM {} WHERE id > 250 AND note LIKE '%1'",
    "SELECT note FROM {} WHERE shop IN (1, 5) OR id % 2 = 0",
    "SELECT 1 FROM {}",
]


def expected(db, left, operator, right):
    rows, others = Counter(answer(db, left)), Counter(answer(db, right))
    return rows - others if operator == "EXCEPT ALL" else Counter(rows.keys() - others.keys())


@pytest.mark.parametrize("dialect", ["duckdb", "postgres"])
def test_it_reads_only_what_differs(cluster, dialect):
    with cluster.connect(options="-c masks=always") as db:
        before = commit(db, CREATE)
        db.execute(f"UPDATE sales SET shop = 9 WHERE id = 5; SET dialect = {dialect}")
        query = f"SELECT * FROM sales AT (VERSION => {before}) EXCEPT ALL SELECT * FROM sales"
        assert answer(db, query) == [(5, 5, "note 2")]
        plan = explain(db, query)
        assert re.findall(r"(\d+) of \d+ files", plan) == ["1", "1"], plan


@pytest.mark.parametrize("seed", range(2))
def test_random_versions_and_clones(cluster, seed):
    choose = random.Random(seed)
    with cluster.connect() as db:
        db.execute(f"{CREATE}; CREATE OR REPLACE TABLE fix CLONE sales")
        db.execute("CREATE SUMMARY by_shop AS SELECT count(*) FROM sales GROUP BY shop")
        db.execute("OPTIMIZE sales")
        sources = ["sales", "fix"]
        for _ in range(25):
            table, few = choose.choice(sources[:2]), f"id % 333 = {choose.randrange(20)}"
            sources.append(f"{table} AT (VERSION => {version(db)})")
            db.execute(f"SET masks = {choose.choice(['always', 'always', 'never'])}")
            changes = [
                f"UPDATE {table} SET shop = shop + 1 WHERE {few}",
                f"DELETE FROM {table} WHERE {few}",
                f"INSERT INTO {table} SELECT * FROM {table} WHERE {few}",
                f"ALTER TABLE {table} DROP note; ALTER TABLE {table} ADD note TEXT DEFAULT '{choose.randrange(2)}'",
            ]
            db.execute(choose.choices(changes, [4, 4, 4, 1])[0])
            # The same texts come again after later changes, so kept plans and results are tried too.
            for pair in [sources[:2], choose.sample(sources, 2)]:
                for side in SIDES:
                    operator = choose.choice(["EXCEPT ALL", "EXCEPT"])
                    left, right = (side.format(source) for source in pair)
                    right += choose.choice(["", "", "", " AND shop > 2" if "WHERE" in side else " WHERE shop > 2"])
                    found = Counter(answer(db, f"{left} {operator} {right}"))
                    assert found == expected(db, left, operator, right), (left, operator, right)
