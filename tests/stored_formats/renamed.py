"""Usage: VARVE_BINARY=... python -m tests.stored_formats.renamed ARCHIVE

Saves a database whose tables left their names after they had loaded an object. Each NAME's row is now in NAME_old.
"""

import sys

from tests.stored_formats.make import save
from tests.support.bucket import Bucket

LOAD = "COPY {} FROM 's3://landing/renamed/*' (ONLY_NEW)"
WAYS = {
    "renamed": "ALTER TABLE {0} RENAME TO {0}_old",
    "dropped": "CREATE TABLE {0}_old AS FROM {0}; DROP TABLE {0}",
    "rebuilt": "ALTER TABLE {0} RENAME TO {0}_old; CREATE TABLE {0} AS FROM {0}_old",
}
NAMES = [f"{time}_{way}" for time in ("checkpointed", "logged") for way in WAYS]


def deliver(cluster):
    Bucket(cluster, "landing").request("PUT", "renamed/first.csv", body=b"n\n1\n")


def leave_names(db, time):
    db.execute("CREATE TABLE IF NOT EXISTS counted (n INTEGER)")
    for way, statements in WAYS.items():
        for statement in ["CREATE TABLE {} (n INTEGER) WITH (retention = '3650d')", LOAD, statements]:
            db.execute(statement.format(f"{time}_{way}"))


if __name__ == "__main__":
    save(
        sys.argv[1],
        lambda db: leave_names(db, "checkpointed"),
        lambda db: leave_names(db, "logged"),
        prepare=deliver,
        copy_from="s3://landing",
    )
