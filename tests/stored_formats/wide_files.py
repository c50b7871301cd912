"""Usage: python -m tests.stored_formats.wide_files ARCHIVE

Saves a database whose files are large enough to be read chunk by chunk. One is live, and only the past has the others.
"""

import sys

from tests.stored_formats.make import save

COLUMNS = ", ".join(f"s AS s{number}" for number in range(60))
ROWS = f"SELECT {COLUMNS} FROM (SELECT md5(range::TEXT) AS s FROM range(200))"


def checkpointed(db):
    for name in ("live", "emptied", "dropped"):
        db.execute(f"CREATE TABLE {name} WITH (auto_compact = false, retention = '3650d') AS {ROWS}")
    db.execute("TRUNCATE emptied")
    db.execute("DROP TABLE dropped")
    db.execute("CREATE TABLE counted (n INTEGER)")


if __name__ == "__main__":
    save(sys.argv[1], checkpointed, lambda _: None)
