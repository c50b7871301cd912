"""Usage: python -m tests.stored_formats.returned ARCHIVE

As collected.py, with a look-up table that was undropped and then replaced, and with a view that names a schema.
"""

import sys
import time

from tests.stored_formats.collected import BRIEF, DROP, PROTECT, UNDROP
from tests.stored_formats.guarded import KEPT
from tests.stored_formats.make import save
from tests.stored_formats.swapped import ENABLE, checkpointed

REPLACE = f"CREATE OR REPLACE TABLE access {KEPT} AS SELECT 1 AS shop"
HISTORIES = {
    "both_gone": [*PROTECT, BRIEF, DROP, UNDROP, REPLACE],
    "second_gone": [*PROTECT, DROP, UNDROP, BRIEF, REPLACE],
    "twice": [*PROTECT, DROP, UNDROP, BRIEF, DROP, UNDROP, REPLACE],
    "at_once": [*PROTECT, DROP, f"{UNDROP}; {REPLACE}"],
    "at_once_gone": [*PROTECT, BRIEF, DROP, f"{UNDROP}; {REPLACE}"],
    "made_again": [*PROTECT, BRIEF, DROP, REPLACE],
    "schema": [
        "CREATE SCHEMA hr; CREATE VIEW in_hr AS SELECT has_schema_privilege('hr', 'CREATE')",
        f"{ENABLE}; CREATE POLICY own ON sales USING (shop = 1 OR (FROM in_hr))",
    ],
}


def fill(db):
    checkpointed(db, HISTORIES)
    time.sleep(8)  # Until the dropped tables are collected.


if __name__ == "__main__":
    save(sys.argv[1], fill, lambda db: None, gc_interval="100ms")
