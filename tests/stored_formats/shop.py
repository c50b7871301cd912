"""Usage: python -m tests.stored_formats.shop ARCHIVE

Saves a database whose views mean something else in PostgreSQL's dialect, with requests, users and a past.
It has all of that twice: in a checkpoint, and in the log after it.
"""

import sys
from datetime import datetime
from decimal import Decimal

from tests.stored_formats.make import save

SCHEMAS = ["checkpointed", "logged"]
KEPT = "WITH (auto_compact = false, retention = '3650d')"
SALES = rf"""CREATE TABLE sales {KEPT} AS
    SELECT id, units, price::DECIMAL(9, 2) AS price, path, day::DATE AS day FROM (VALUES
        (1, 7, 10, 'a\b', '2026-01-15'), (2, NULL, 2.5, 'a%', '2026-02-15'), (3, 2, 0.25, 'ab', NULL)
    ) v(id, units, price, path, day)"""
# Each with the sorted rows that c63fb75 gave.
VIEWS = {
    "halves": ("SELECT units / 2 AS x FROM sales", [(1.0,), (3.5,), (None,)]),
    "floored": ("SELECT units // 2 AS x FROM sales", [(1,), (3,), (None,)]),
    "thirds": ("SELECT price / 3 AS x FROM sales WHERE id = 1", [(10 / 3,)]),
    "filtered": ("SELECT id FROM sales WHERE units / 2 > 3", [(1,)]),
    "means": ("SELECT avg(units) AS units, avg(price) AS price FROM sales", [(4.5, 4.25)]),
    "totals": ("SELECT sum(units) AS units, sum(price) AS price FROM sales", [(Decimal(9), Decimal("12.75"))]),
    "escaped": (r"SELECT id FROM sales WHERE path LIKE 'a\%'", [(1,)]),
    "escaped_any_case": (r"SELECT id FROM sales WHERE path NOT ILIKE 'A\B'", [(2,), (3,)]),
    "best": ("SELECT id FROM sales ORDER BY units DESC LIMIT 1", [(1,)]),
    "ranked": ("SELECT id, rank() OVER (ORDER BY units DESC) AS x FROM sales", [(1, 1), (2, 3), (3, 2)]),
    "listed": ("SELECT array_agg(id ORDER BY units DESC) AS x FROM sales", [([1, 3, 2],)]),
    "matched": ("SELECT count(*) AS x FROM sales WHERE path ~ 'b'", [(2,)]),
    "months": ("SELECT date_trunc('month', day) AS x FROM sales WHERE id = 1", [(datetime(2026, 1, 1),)]),
    "of_view": ("SELECT sum(x) / 2 AS x FROM halves", [(2.25,)]),
    "unnamed": ("SELECT count(*), max(units / 2) FROM sales", [(3, 3.5)]),
}
# Each makes one version, and adds the next power of ten to the ledger.
REQUESTS = {
    "plain": "INSERT INTO ledger (n) VALUES (1)",
    "divided": "INSERT INTO ledger (n) SELECT 5 / 2 * 4",
    "kept": "CREATE OR REPLACE TEMP TABLE kept AS SELECT 100 AS n; INSERT INTO ledger (n) FROM kept",
    "dropped": "CREATE TEMP TABLE s AS SELECT 1000 AS n; INSERT INTO ledger (n) FROM s; DROP TABLE s",
    "staged": "INSERT INTO ledger (n) FROM staged",
    "emptied": "INSERT INTO ledger (n) SELECT 10 * n FROM staged; DELETE FROM staged",
}
STAGE = "CREATE OR REPLACE TEMP TABLE staged AS SELECT 10000 AS n"
WITH_PARAMETERS = ("INSERT INTO ledger (n, share) VALUES (%s, %s)", (1_000_000, "0.5"))


def fill(db, schema):
    db.execute(f"CREATE SCHEMA {schema}")
    db.execute(f"SET search_path = {schema}")
    db.execute(SALES)
    for name, (query, _) in VIEWS.items():
        db.execute(f"CREATE VIEW {name} AS {query}")
    db.execute("UPDATE sales SET units = 9 WHERE id = 2")
    db.execute("UPDATE sales SET units = NULL WHERE id = 2")
    db.execute(f"CREATE TABLE ledger (n INTEGER, share DOUBLE) {KEPT}")
    db.execute(f"SET request_id = '{schema}-stage'; {STAGE}")
    for name, statements in REQUESTS.items():
        db.execute(f"SET request_id = '{schema}-{name}'")
        db.execute(statements)
    db.execute(f"SET request_id = '{schema}-parameters'")
    db.execute(*WITH_PARAMETERS)
    db.execute(f"CREATE ROLE {schema}_analysts; GRANT READ ON SCHEMA {schema} TO {schema}_analysts")
    db.execute(f"CREATE USER {schema}_analyst PASSWORD 'p'; GRANT {schema}_analysts TO {schema}_analyst")
    db.execute("RESET search_path")


def checkpointed(db):
    db.execute("CREATE TABLE counted (n INTEGER)")
    fill(db, "checkpointed")


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda db: fill(db, "logged"))
