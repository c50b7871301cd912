"""Usage: python -m tests.stored_formats.swapped ARCHIVE

Saves a database of 0.3.0, which had no record of which table took the place of which. Each history has a schema of its
own, once in a checkpoint and once in the log after it. Ann is meant to see shop 1.
"""

import sys

from tests.stored_formats.guarded import KEPT, OWN
from tests.stored_formats.make import save
from tests.support.sessions import commit

ENABLE = "ALTER TABLE sales ENABLE ROW LEVEL SECURITY"
RENAMES = f"CREATE TABLE new {KEPT} AS FROM sales; ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales"
HISTORIES = {
    "undropped": [
        "SET dialect = 'duckdb'",
        "CREATE VIEW hers AS SELECT shop FROM access",
        f"{ENABLE}; CREATE POLICY own ON sales USING (shop IN (FROM hers))",
        "RESET dialect",
        "DROP TABLE access",
        "UNDROP TABLE access",
    ],
    "alike": [f"{ENABLE}; {OWN}", f"{RENAMES}; {ENABLE}; {OWN}", "DROP TABLE old"],
    "later": [RENAMES, "DROP TABLE old", RENAMES, "DROP TABLE old", f"{ENABLE}; {OWN}"],
    "stranger": [
        RENAMES,
        "DROP TABLE old",
        "ALTER TABLE access ENABLE ROW LEVEL SECURITY; ALTER TABLE access RENAME TO old",
    ],
}


def fill(db, place, histories=HISTORIES):
    for name, statements in histories.items():
        db.execute(f"CREATE SCHEMA {place}_{name}; GRANT READ ON SCHEMA {place}_{name} TO ann")
        db.execute(f"SET search_path = {place}_{name}")
        db.execute(f"CREATE TABLE access {KEPT} AS SELECT 1 AS shop")
        first = commit(db, f"CREATE TABLE sales {KEPT} AS FROM (VALUES (1, 10), (2, 20)) v(shop, amount)")
        db.execute(f"CREATE VIEW first AS SELECT {first} AS version")
        for statement in statements:
            db.execute(statement)
    db.execute("RESET search_path")


def checkpointed(db, histories=HISTORIES):
    db.execute("CREATE TABLE counted (n INTEGER); CREATE USER ann PASSWORD 'p'")
    fill(db, "checkpointed", histories)


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda db: fill(db, "logged"))
