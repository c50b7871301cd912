"""Usage: python -m tests.stored_formats.depot ARCHIVE

Saves a database with what 0.3.0 added: masks, summaries, a sorted copy, policies, tied views, bare numerics and loaded
objects, with requests and a past. It has all of that twice: in a checkpoint, and in the log after it.
"""

import sys

from tests.stored_formats.make import save
from tests.support.s3 import put_object

SCHEMAS = ["checkpointed", "logged"]
LAKE = "s3://lake/in"
KEPT = "WITH (auto_compact = false, retention = '3650d')"
OBJECTS = {"1.csv": b"n\n1\n", "2.csv": b"n\n20\n"}
SALES = [
    f"CREATE TABLE stores {KEPT} AS SELECT i::INT AS store, 'r' || i % 2 AS region FROM range(8) t(i)",
    f"CREATE TABLE sales (id INT, store INT, units INT, amount NUMERIC(9, 2), details JSONB) {KEPT}",
    """INSERT INTO sales SELECT i, i % 8, i % 5, i * 0.25, ('{"v": ' || (ARRAY['1.1', '1.10'])[i % 2 + 1] || '}')::JSONB
       FROM range(4000) t(i)""",
    "SET masks = always; DELETE FROM sales WHERE id % 100 = 7",
    "CREATE SUMMARY by_region AS SELECT region, count(*), sum(amount) FROM sales JOIN stores USING (store) GROUP BY 1",
    "CREATE SORTED COPY by_units AS SELECT id, units, amount FROM sales ORDER BY units",
    # 0.3.0 built this one wrongly: it has one cell for both spellings.
    "CREATE MATERIALIZED VIEW spellings AS SELECT details ->> 'v' AS v, count(*) AS n FROM sales GROUP BY 1",
    "OPTIMIZE sales",
    "UPDATE sales SET amount = 0 WHERE id = 100",
    "DELETE FROM sales WHERE id IN (200, 300)",
]
NUMBERS = [
    f"CREATE TABLE rates (id INT, rate NUMERIC, code CHAR(4), rates NUMERIC[]) {KEPT}",
    "INSERT INTO rates VALUES (1, 1.50, 'a', '{1.5}'), (2, 2, 'ab', NULL), (3, 0.125, NULL, '{}')",
    f"CREATE TABLE halves {KEPT} AS SELECT id, rate * 2 AS twice FROM rates",
    "CREATE VIEW tied AS SELECT id, rate FROM rates WHERE id / 2 = 1",
    "ALTER TABLE rates RENAME rate TO price",
    "ALTER TABLE rates RENAME TO prices",
]
GUARDS = [
    f"CREATE TABLE who_sees {KEPT} AS SELECT '{{user}}' AS name, 1 AS store",
    f"CREATE TABLE pay {KEPT} AS SELECT i::INT AS store, 10 * i AS pay, DATE '2026-01-01' + i::INT AS day "
    "FROM range(4) t(i)",
    "CREATE ROLE {user}s; CREATE USER {user} PASSWORD 'p'; GRANT {user}s TO {user}",
    "GRANT READ ON pay, who_sees TO {user}s; GRANT SELECT (id, units) ON sales TO {user}",
    "ALTER TABLE pay ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY own ON pay TO {user}s USING (store IN (SELECT store FROM who_sees WHERE name = current_user))",
    "CREATE POLICY late ON pay USING (day >= '2026-01-03')",
    "CREATE POLICY modest ON pay AS RESTRICTIVE TO {user} USING (pay < 300 AND store <> 3)",
    f"CREATE OR REPLACE TABLE pay {KEPT} AS SELECT store, pay * 10 AS pay, day FROM pay",
    "ALTER TABLE pay RENAME store TO shop",
]
# Each makes one version, and adds the next power of ten to the ledger.
REQUESTS = {
    "plain": ["INSERT INTO ledger VALUES (1)"],
    "block": ["BEGIN", "INSERT INTO ledger VALUES (4)", "INSERT INTO ledger VALUES (6)", "COMMIT"],
}
WITH_PARAMETERS = ("INSERT INTO ledger VALUES (%s::float8 * %s)", (12.5, 8))
LOAD = f"COPY feed FROM '{LAKE}/*.csv' (ONLY_NEW)"


def deliver(cluster):
    for name, content in OBJECTS.items():
        put_object(cluster, f"lake/in/{name}", content)


def fill(db, schema):
    db.execute(f"CREATE SCHEMA {schema}")
    db.execute(f"SET search_path = {schema}")
    for statement in [*SALES, *NUMBERS, *(each.format(user=f"{schema}_clerk") for each in GUARDS)]:
        db.execute(statement)
    db.execute(f"CREATE TABLE feed (n INT) {KEPT}; CREATE TABLE ledger (n INT) {KEPT}")
    db.execute(LOAD)
    for name, statements in REQUESTS.items():
        db.execute(f"SET request_id = '{schema}-{name}'")
        for statement in statements:
            db.execute(statement)
    db.execute(f"SET request_id = '{schema}-parameters'")
    db.execute(*WITH_PARAMETERS)
    db.execute("RESET search_path")


def checkpointed(db):
    db.execute("CREATE TABLE counted (n INTEGER)")
    fill(db, "checkpointed")


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda db: fill(db, "logged"), prepare=deliver, copy_from=LAKE)
