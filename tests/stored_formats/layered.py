"""Usage: python -m tests.stored_formats.layered ARCHIVE

Saves a database with views over a view whose listed types are stale, since its table's struct has gained a field.
"""

import sys

from tests.stored_formats.make import save

STATEMENTS = [
    "CREATE TABLE counted (n INTEGER)",
    "CREATE TABLE t AS SELECT 1 AS id, {'a': 1, 'b': 2} AS s, ['x'] AS tags",
    "CREATE VIEW base AS FROM t",
    "CREATE VIEW middle AS FROM base",
    "CREATE VIEW plain AS SELECT s.a, tags FROM t",
    "CREATE OR REPLACE TABLE t AS SELECT 1 AS id, {'a': 1, 'b': 2, 'c': 3} AS s, ['x'] AS tags",
    "CREATE VIEW by_tag AS SELECT s.a, unnest(tags) AS tag FROM base",
    "CREATE VIEW plain_by_tag AS SELECT a, unnest(tags) AS tag FROM plain",
    "CREATE VIEW flat AS SELECT id, unnest(s) FROM base",
    "CREATE VIEW deep AS SELECT id, s.* FROM middle",
]


def checkpointed(db):
    for statement in STATEMENTS:
        db.execute(statement)


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda _: None)
