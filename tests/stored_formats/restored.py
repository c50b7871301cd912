"""Usage: VARVE_BINARY=... python -m tests.stored_formats.restored ARCHIVE

Saves a database whose tables were each restored to before they loaded or marked an object.
"""

import sys

from tests.stored_formats.make import save
from tests.stored_formats.renamed import LOAD, deliver
from tests.support.sessions import commit

MARK = LOAD.replace("ONLY_NEW", "MARK_LOADED")
# Each table's one row, and the statements that were undone. The object's row is 1.
UNDONE = {
    "loaded": (0, [LOAD, "CREATE TABLE kept AS FROM {}"]),
    "marked": (1, [MARK]),
    "replaced": (0, [LOAD, "CREATE OR REPLACE TABLE {} (n INTEGER)"]),
}


def restore_each(db):
    db.execute("CREATE TABLE counted (n INTEGER)")
    for name, (row, statements) in UNDONE.items():
        good = commit(db, f"CREATE TABLE {name} WITH (retention = '3650d') AS SELECT {row} AS n")
        for statement in statements:
            db.execute(statement.format(name))
        db.execute(f"RESTORE TABLE {name} TO VERSION {good}")


if __name__ == "__main__":
    save(sys.argv[1], restore_each, lambda db: None, prepare=deliver, copy_from="s3://landing")
