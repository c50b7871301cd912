"""Usage: python -m tests.stored_formats.spared ARCHIVE

As swapped.py, but for 0.4.0, which let swaps through spare names and knew no families.
"""

import sys

import psycopg
import pytest

from tests.stored_formats.guarded import KEPT, OWN
from tests.stored_formats.make import save
from tests.stored_formats.swapped import ENABLE, RENAMES, checkpointed, fill
from tests.support.policy_model import swap

REBUILT = [f"{ENABLE}; {OWN}", f"{RENAMES}; {ENABLE}; {OWN}", "DROP TABLE old"]
HISTORIES = {
    "alike": [*REBUILT, *REBUILT[1:]],
    "spare": [*REBUILT, RENAMES.replace("sales", "access"), "DROP TABLE old"],
    "opened": [*REBUILT, "ALTER TABLE sales DISABLE ROW LEVEL SECURITY"],
    "renamed": [
        *REBUILT,
        swap("sales", "shop", "amount"),
        *REBUILT[1:],
    ],
    # The name `sales` stands for the staging name of bug 3962.
    "staged": [
        f"ALTER TABLE sales RENAME TO shown; CREATE TABLE sales {KEPT} AS SELECT 0 AS amount",
        f"CREATE TABLE new {KEPT} AS FROM shown",
        "DROP TABLE shown; ALTER TABLE new RENAME TO shown",
        "ALTER TABLE shown ENABLE ROW LEVEL SECURITY",
        "DROP TABLE shown",
    ],
}


def logged(db):
    fill(db, "logged", HISTORIES)
    db.execute("SET search_path = logged_alike")
    db.execute("ALTER TABLE access DISABLE ROW LEVEL SECURITY")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):  # The log has this write all the same.
        db.execute("ALTER TABLE access RENAME TO old")
    db.execute("RESET search_path; INSERT INTO counted VALUES (1)")


if __name__ == "__main__":
    save(sys.argv[1], lambda db: checkpointed(db, HISTORIES), logged)
