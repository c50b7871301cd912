"""Usage: VARVE_BINARY=... python -m tests.stored_formats.nulls ARCHIVE

Saves a view that subtracts a bare NULL from a time, which gave a time in 0.4.0.
"""

import sys
import time

from tests.stored_formats.make import save

STATEMENTS = """
CREATE TABLE counted (n INTEGER);
CREATE VIEW recent AS SELECT now() > now() - NULL AS is_recent, coalesce(day - NULL, day) AS day
FROM (SELECT date '2026-01-01' AS day) t
"""

if __name__ == "__main__":
    # The pause lets the replicas finish deleting the old log, which the archive would else race with.
    save(sys.argv[1], lambda db: [db.execute(each) for each in STATEMENTS.split(";")], lambda db: time.sleep(3))
