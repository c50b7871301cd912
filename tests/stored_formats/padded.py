"""Usage: VARVE_BINARY=... python -m tests.stored_formats.padded ARCHIVE

Saves a column of char(n) arrays, which 0.3.0 stored as a text[] with padded elements.
"""

import sys

from tests.stored_formats.make import save

INSERT = "INSERT INTO offers SELECT array_agg(region) FROM shops"
STATEMENTS = f"""
CREATE TABLE counted (n INTEGER);
CREATE TABLE shops (region char(4)); INSERT INTO shops VALUES ('EU');
CREATE TABLE offers (regions char(4)[]); {INSERT}
"""

if __name__ == "__main__":
    save(sys.argv[1], lambda db: [db.execute(statement) for statement in STATEMENTS.split(";")], lambda db: None)
