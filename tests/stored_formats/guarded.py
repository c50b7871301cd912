"""Usage: python -m tests.stored_formats.guarded ARCHIVE

Saves a database with policies as 0.3.0 stored them: as text alone, and with no record of which column continues which.
Each history has a schema of its own, once in a checkpoint and once in the log after it. Ann is meant to see shop 1.
"""

import sys

from tests.stored_formats.make import save
from tests.support.policy_model import swap
from tests.support.sessions import commit

PLACES = ["checkpointed", "logged"]
KEPT = "WITH (retention = '3650d')"
REBUILD = "CREATE OR REPLACE TABLE sales AS FROM sales"
SWAP = swap("sales", "shop", "origin")
OWN = "CREATE POLICY own ON sales USING (shop IN (SELECT shop FROM access))"
HISTORIES = {
    "rebuilt": [OWN, REBUILD, SWAP, REBUILD],
    "swapped_at_once": [OWN, f"{SWAP}; {REBUILD}"],
    "restored": [SWAP, REBUILD, "RESTORE TABLE sales TO VERSION {first}", OWN],
    "dropped": [
        OWN,
        "DROP TABLE sales",
        "ALTER TABLE access RENAME TO rights",
        "CREATE TABLE access AS SELECT 2 AS shop",
    ],
    "keyword": ['CREATE POLICY own ON sales USING ("user" = user)'],
    "time": ["CREATE POLICY own ON sales USING (sold < '2026-07-01')"],
    "regclass": ["CREATE POLICY own ON sales USING (shop = 1 OR has_table_privilege('access', 'TRUNCATE'))"],
    "role": [
        "CREATE ROLE gone; CREATE POLICY own ON sales USING (true)",
        "CREATE POLICY one ON sales AS RESTRICTIVE TO gone USING (shop = 1)",
        "DROP ROLE gone",
    ],
}


def fill(db, place):
    for name, statements in HISTORIES.items():
        db.execute(f"CREATE SCHEMA {place}_{name}; GRANT READ ON SCHEMA {place}_{name} TO ann")
        db.execute(f"SET search_path = {place}_{name}")
        db.execute(f"""CREATE TABLE access {KEPT} AS SELECT 1 AS shop; CREATE TABLE sales {KEPT} AS
            FROM (VALUES (1, 2, 10, 'ann', timestamptz '2026-06-30 20:00+00'), (2, 1, 20, 'bob', '2026-07-01 03:00+00'))
              v(shop, origin, amount, "user", sold)""")
        first = commit(db, "ALTER TABLE sales ENABLE ROW LEVEL SECURITY; GRANT WRITE ON sales TO ann")
        db.execute(f"CREATE TABLE first AS SELECT {first} AS version")
        for statement in statements:
            db.execute(statement.format(first=first))
    db.execute("RESET search_path")


def checkpointed(db):
    db.execute("CREATE TABLE counted (n INTEGER); CREATE USER ann PASSWORD 'p'; CREATE USER bob PASSWORD 'p'")
    db.execute("ALTER USER bob NOLOGIN")
    fill(db, "checkpointed")


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda db: fill(db, "logged"))
