"""Usage: python -m tests.stored_formats.audited ARCHIVE

Saves a database with what 0.5.0 added: tags, published clones, stepped summaries, a copy that looks a table up, grants
on folders and a query history. It has all of that twice: in a checkpoint, and in the log after it.
"""

import sys

from tests.stored_formats.make import save
from tests.support.s3 import put_object

SCHEMAS = ["checkpointed", "logged"]
LAKE = "s3://lake"
KEPT = "WITH (auto_compact = false, retention = '3650d')"
BY_AISLE = "SELECT aisle, count(*), sum(units) FROM picks JOIN bins USING (bin) GROUP BY 1"
BY_LOCATION = "SELECT location, sum(units) FROM picks JOIN bins USING (bin) GROUP BY 1"
PICKS = "SELECT i::INT AS id, (i % 480)::INT AS bin, (1 + i % 7)::INT AS units FROM range({}, {}) t(i)"
STEPPED = [
    f"""CREATE TABLE bins {KEPT} AS SELECT i::INT AS bin, (i % 8)::INT AS aisle,
        'Bay ' || chr(65 + (i % 8)::INT) || ' Level ' || 1 + i // 8 % 6 AS location FROM range(480) t(i)""",
    f"CREATE TABLE picks {KEPT} AS {PICKS.format(0, 20_000)}",
    f"CREATE SUMMARY by_aisle AS {BY_AISLE}",
    # The steps of 0.5.0 merge some of these names.
    f"CREATE SUMMARY by_location AS {BY_LOCATION}",
    "CREATE SORTED COPY in_aisles AS SELECT id, units FROM picks JOIN bins USING (bin) ORDER BY aisle",
    "OPTIMIZE picks",
    "CREATE TAG {schema}_built",
    f"INSERT INTO picks {PICKS.format(20_000, 20_500)}",
    "OPTIMIZE picks",
    "SET masks = always; DELETE FROM picks WHERE id % 1000 = 7",
    "UPDATE bins SET aisle = 0 WHERE bin = 1",
    "OPTIMIZE picks",
]
PUBLISHED = [
    f"CREATE TABLE prices {KEPT} AS SELECT i::INT AS id, 10 * i::INT AS price FROM range(1, 5) t(i)",
    "CREATE TAG {schema}_listed RETAIN 36000 DAYS",
    "CREATE TABLE published CLONE prices",
    "UPDATE published SET price = 11 WHERE id = 1",
    "ALTER TABLE published ADD note TEXT DEFAULT 'none'",
    "INSERT INTO prices VALUES (5, 50)",
    "ALTER TABLE prices PUBLISH published",
    "CREATE TABLE pending CLONE prices",
    "DELETE FROM pending WHERE id = 2",
    "CREATE TABLE clashing CLONE prices",
    "UPDATE clashing SET price = 31 WHERE id = 3",
    "UPDATE prices SET price = 32 WHERE id = 3",
    "ALTER TABLE prices RENAME TO listed",
]
GRANTED = [
    f"CREATE TABLE feed (n INT) {KEPT}",
    "CREATE USER {schema}_feeder PASSWORD 'p'",
    "GRANT WRITE ON feed TO {schema}_feeder; GRANT READ ON listed TO {schema}_feeder",
    f"GRANT READ FILES ON LOCATION '{LAKE}/in/' TO {{schema}}_feeder",
    f"GRANT WRITE FILES ON LOCATION '{LAKE}/out/' TO {{schema}}_feeder",
    f"COPY feed FROM '{LAKE}/in/' (ONLY_NEW)",
]
LABELLED = ["SELECT count(*) FROM picks", "SELECT 'to be forgotten'"]


def deliver(cluster):
    put_object(cluster, "lake/in/1.csv", b"n\n1\n")


def fill(db, schema):
    db.execute(f"CREATE SCHEMA {schema}")
    db.execute(f"SET search_path = {schema}")
    for statement in [*STEPPED, *PUBLISHED, *GRANTED]:
        db.execute(statement.format(schema=schema))
    db.execute(f"SET query_tag = '{schema}'")
    for statement in LABELLED:
        db.execute(statement)
    db.execute("RESET ALL")
    db.execute("SELECT count(*) FROM sys.query_history")  # This read makes the coordinator save.


def checkpointed(db):
    db.execute("CREATE TABLE counted (n INTEGER)")
    fill(db, "checkpointed")


if __name__ == "__main__":
    options = {"copy_from": LAKE, "copy_to": LAKE, "query_history": "3650d"}
    save(sys.argv[1], checkpointed, lambda db: fill(db, "logged"), prepare=deliver, **options)
