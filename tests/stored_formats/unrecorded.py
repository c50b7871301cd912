"""Usage: VARVE_BINARY=... python -m tests.stored_formats.unrecorded ARCHIVE

Saves a database whose loads have fingerprints but recorded no object, which is how 0.2.0 logged those from the store.
"""

import sys

from tests.stored_formats.make import save

FILES = {"checkpointed": "1\n", "logged": "2\n"}


def load(db, name):
    db.execute("CREATE TABLE IF NOT EXISTS counted (n INTEGER)")
    with db.cursor().copy("COPY counted FROM STDIN (FORMAT csv)") as copy:
        copy.write(FILES[name])


if __name__ == "__main__":
    save(sys.argv[1], lambda db: load(db, "checkpointed"), lambda db: load(db, "logged"))
