"""Usage: python -m tests.stored_formats.collected ARCHIVE

As swapped.py, with histories of which 0.3.0's tables and names alone do not tell enough.
"""

import sys
import time

from tests.stored_formats.make import save
from tests.stored_formats.swapped import HISTORIES, RENAMES, checkpointed

*PROTECT, DROP, UNDROP = HISTORIES["undropped"]
BRIEF, LASTING = (f"ALTER TABLE access SET (retention = '{retention}')" for retention in ("3s", "3650d"))
OWN_HISTORIES = {
    "undropped": [*PROTECT, BRIEF, DROP, UNDROP, LASTING],
    "stranger": [*RENAMES.split(";"), *HISTORIES["stranger"][1:]],
}


def fill(db):
    checkpointed(db, OWN_HISTORIES)
    time.sleep(8)  # Until the dropped table is collected.


if __name__ == "__main__":
    save(sys.argv[1], fill, lambda db: None, gc_interval="100ms")
