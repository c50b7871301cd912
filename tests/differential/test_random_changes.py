"""Random MERGE, UPDATE ... FROM and DELETE ... USING, with subqueries wherever one may stand, against PostgreSQL.

VARVE_SEED picks other ones.
"""

import os
import random

import psycopg
import pytest

SEED = int(os.environ.get("VARVE_SEED", "1"))
STATEMENTS = 60
TABLES = """
    CREATE TABLE t (id int, v int); INSERT INTO t VALUES (1, 10), (2, 20), (3, NULL), (4, 40), (4, 41), (NULL, 5);
    CREATE TABLE s (id int, v int); INSERT INTO s VALUES (1, 11), (3, 30), (4, 40), (7, 70), (8, NULL), (NULL, 5);
    CREATE TABLE u (id int, v int); INSERT INTO u VALUES (1, 2), (1, 11), (4, 40), (7, 20), (NULL, 30), (2, NULL)"""
# In each, id is unique, so that no row is joined twice.
SOURCES = [
    "s",
    "(SELECT * FROM s WHERE v IN (SELECT v FROM u) OR id > 6) s",
    "(SELECT id, (SELECT max(u.v) FROM u WHERE u.id = x.id) AS v FROM s x) s",
    "(SELECT id, sum(v)::int AS v FROM u GROUP BY id) s",
    "(VALUES (1, 10), (2, (SELECT min(v) FROM u)), (9, NULL)) s(id, v)",
    "(SELECT 4 AS id, 40 AS v) s",
    "(SELECT * FROM s WHERE false) s",
    "s LEFT JOIN (SELECT max(v) AS top FROM u) m ON m.top > s.v",
    "(SELECT id + 1 AS id, max(v) AS v FROM t GROUP BY 1) s",
]


class Statements:
    def __init__(self, chance):
        self.chance, self.pick = chance, chance.choice

    def column(self, sides):
        return f"{self.pick(sides)}.{self.pick(['id', 'v'])}"

    def value(self, sides):
        one, other = self.column(sides), self.column(sides)
        return self.pick(
            [
                one,
                f"{one} + {other}",
                f"(SELECT {self.pick(['min', 'max'])}(v) FROM u)",
                f"(SELECT max(u.v) FROM u WHERE u.id <= {one})",
                f"(SELECT count(*)::int + {other} FROM u WHERE u.v > {one})",
                f"coalesce({one}, (SELECT min(x.v) FROM t x WHERE x.id <> {other}))",
                f"CASE WHEN EXISTS (SELECT 1 FROM u WHERE u.id = {one}) THEN {other} ELSE 0 END",
            ]
        )

    def condition(self, sides, depth=0):
        one, other, no = self.column(sides), self.column(sides), self.pick(["", "NOT"])
        if depth < 2 and self.chance.random() < 0.3:
            return f"({self.condition(sides, depth + 1)} {self.pick(['AND', 'OR'])} {self.condition(sides, depth + 1)})"
        return self.pick(
            [
                f"{self.value(sides)} {self.pick(['<', '>=', '<>', 'IS DISTINCT FROM'])} {self.value(sides)}",
                f"abs({one} - {other}) < (SELECT min(v) FROM u)",
                f"{no} EXISTS (SELECT 1 FROM u WHERE u.id = {one} AND u.v <= {other})",
                f"{one} {no} IN (SELECT v FROM u WHERE u.id <= {other})",
                f"{one} + {other} > {self.pick(['ANY', 'ALL'])} (SELECT v FROM u WHERE v < 30)",
            ]
        )

    def join(self):
        keys = self.pick(["t.id = s.id", "t.id = s.id + (SELECT min(id) FROM u)", "s.id IN (SELECT t.id)"])
        return f"{keys} AND {self.condition('ts')}" if self.chance.random() < 0.8 else keys

    def merge(self):
        def change(sides):
            return self.pick(["DELETE", "DO NOTHING", *[f"UPDATE SET v = {self.value(sides)}"] * 2])

        kinds = [
            ("MATCHED", "ts", change),
            ("NOT MATCHED BY SOURCE", "t", change),
            ("NOT MATCHED", "s", lambda sides: f"INSERT VALUES (s.id, {self.value(sides)})"),
        ]
        clauses = []
        for match, sides, action in self.chance.sample(kinds, self.chance.randint(1, 3)):
            conditions = self.pick([[""], [f"AND {self.condition(sides)}"], [f"AND {self.condition(sides)}", ""]])
            clauses += [f"WHEN {match} {condition} THEN {action(sides)}" for condition in conditions]
        return f"MERGE INTO t USING {self.pick(SOURCES)} ON {self.join()} {' '.join(clauses)}"

    def update(self):
        return f"UPDATE t SET v = {self.value('ts')} FROM {self.pick(SOURCES)} WHERE {self.join()}"

    def delete(self):
        return f"DELETE FROM t USING {self.pick(SOURCES)} WHERE {self.join()}"


@pytest.fixture(scope="module")
def both(cluster, postgres_dsn):
    with cluster.connect() as varve, psycopg.connect(postgres_dsn, autocommit=True) as postgres:
        for db in (varve, postgres):
            db.execute(TABLES)
        yield varve, postgres


def outcome(db, statement):
    try:
        with db.transaction(force_rollback=True):
            return db.execute(statement).statusmessage, db.execute("SELECT * FROM t ORDER BY id, v").fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


@pytest.mark.parametrize("batch", range(3))
@pytest.mark.parametrize("kind", ["merge", "update", "delete"])
def test_a_change_leaves_the_rows_that_postgresql_does(both, kind, batch):
    statements = Statements(random.Random(f"{SEED} {kind} {batch}"))
    compared = 0
    for statement in (getattr(statements, kind)() for _ in range(STATEMENTS)):
        own, theirs = (outcome(db, statement) for db in both)
        # PostgreSQL has no plan for some full joins.
        if isinstance(theirs, str) and theirs.startswith("0A000"):
            continue
        compared += 1
        assert own == theirs, statement
    assert compared > STATEMENTS / 2
