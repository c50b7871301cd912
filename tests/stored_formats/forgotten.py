"""Usage: VARVE_BINARY=... python -m tests.stored_formats.forgotten ARCHIVE

Saves a database in which `counted` has loaded an object, and has forgotten it since.
"""

import sys

from tests.stored_formats.make import save
from tests.support.bucket import Bucket

CONTENT = b"n\n1\n"
LOAD = "COPY counted FROM 's3://landing/forgotten/*' (ONLY_NEW, FORGET_DELETED)"


def main():
    buckets = []

    def deliver(cluster):
        buckets.append(Bucket(cluster, "landing"))
        buckets[0].request("PUT", "forgotten/first.csv", body=CONTENT)

    def forget(db):
        buckets[0].delete("forgotten/first.csv")
        db.execute(LOAD)

    save(
        sys.argv[1],
        lambda db: db.execute(f"CREATE TABLE counted (n INTEGER); {LOAD}"),
        forget,
        prepare=deliver,
        copy_from="s3://landing",
    )


if __name__ == "__main__":
    main()
