"""Usage: VARVE_BINARY=... python -m tests.stored_formats.fed ARCHIVE

Saves a database of release 0.4.0 whose tables loaded an object, and were then rebuilt or restored. The log also has a
load that this release allowed and later ones would refuse, and one that it refused at its commit.
"""

import sys

import psycopg
import pytest

from tests.stored_formats.make import save
from tests.stored_formats.renamed import LOAD, deliver
from tests.support.sessions import commit

SCHEMAS = ["checkpointed", "logged"]
RESTORE = "RESTORE TABLE {0} TO VERSION {1}"
# What happens to each table after its load. All then have the object's one row, and only `reloaded` has its record.
WAYS = {
    "swapped": ["CREATE TABLE {0}_new AS FROM {0}", "DROP TABLE {0}; ALTER TABLE {0}_new RENAME TO {0}"],
    "aside": ["ALTER TABLE {0} RENAME TO {0}_old", "CREATE TABLE {0} AS FROM {0}_old"],
    "put_back": [RESTORE, "INSERT INTO {0} VALUES (1)"],
    "reloaded": [RESTORE, "INSERT INTO {0} VALUES (0)", LOAD, "DELETE FROM {0} WHERE n = 0"],
}


def feed(db, schema):
    db.execute(f"CREATE TABLE IF NOT EXISTS public.counted (n INT); CREATE SCHEMA {schema}")
    db.execute(f"SET search_path = {schema}, public")
    for name, statements in WAYS.items():
        empty = commit(db, f"CREATE TABLE {name} (n INT)")
        for statement in [LOAD, *statements]:
            db.execute(statement.format(name, empty))
    for name in ("emptied", "raced"):
        db.execute(f"CREATE TABLE {name} (n INT); {LOAD.format(name)}")
        db.execute(f"CREATE OR REPLACE TABLE {name} (n INT)")
    db.execute(f"BEGIN; {LOAD.format('raced')}")
    with psycopg.connect(db.info.dsn, password=db.info.password, autocommit=True) as other:
        other.execute(f"INSERT INTO {schema}.raced VALUES (1)")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        db.execute("COMMIT")


if __name__ == "__main__":
    before, after = (lambda db, schema=schema: feed(db, schema) for schema in SCHEMAS)
    save(sys.argv[1], before, after, prepare=deliver, copy_from="s3://landing")
