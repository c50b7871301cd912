"""Usage: VARVE_BINARY=... python -m tests.stored_formats.scopes ARCHIVE

Saves a view and a policy whose names 0.3.0 found in a nearer table than PostgreSQL would, and a view of spellings
that have PostgreSQL's meaning since.
"""

import sys

from tests.stored_formats.make import save

SEEN = "SELECT 1 FROM who_sees WHERE store_id = sales.store_id AND name = {}"
STATEMENTS = f"""
CREATE TABLE counted (n INTEGER);
CREATE TABLE who_sees ("STORE_ID" int, "NAME" text); INSERT INTO who_sees VALUES (2, 'ann');
CREATE TABLE sales (store_id int); INSERT INTO sales VALUES (1), (2), (3);
CREATE VIEW of_ann AS SELECT store_id FROM sales WHERE EXISTS ({SEEN.format("'ann'")});
CREATE VIEW spelled AS SELECT json_value('{{"a": true}}', '$.a') AS truth, 5::bit::text AS bits;
CREATE USER ann PASSWORD 'p'; GRANT READ ON sales, who_sees TO ann;
ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON sales TO ann USING (EXISTS ({SEEN.format("current_user")}))
"""

if __name__ == "__main__":
    save(sys.argv[1], lambda db: [db.execute(statement) for statement in STATEMENTS.split(";")], lambda db: None)
