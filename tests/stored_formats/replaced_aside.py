"""Usage: VARVE_BINARY=... python -m tests.stored_formats.replaced_aside ARCHIVE

Saves a database whose tables were each renamed to NAME_aside and replaced, and then loaded an object.
"""

import sys
from functools import partial

from tests.stored_formats.make import save
from tests.stored_formats.renamed import LOAD, deliver

NAMES = ["checkpointed", "logged"]


def replace_aside(name, db):
    db.execute("CREATE TABLE IF NOT EXISTS counted (n INTEGER)")
    db.execute(f"CREATE TABLE {name} (n INTEGER) WITH (retention = '3650d')")
    db.execute(f"ALTER TABLE {name} RENAME TO {name}_aside")
    db.execute(f"CREATE OR REPLACE TABLE {name}_aside (n INTEGER)")
    db.execute(LOAD.format(f"{name}_aside"))


if __name__ == "__main__":
    save(sys.argv[1], *(partial(replace_aside, name) for name in NAMES), prepare=deliver, copy_from="s3://landing")
