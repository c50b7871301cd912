"""Usage: VARVE_BINARY=... python -m tests.stored_formats.steps ARCHIVE

Saves policies, a view and a summary of 0.3.0 that the steps in docs/upgrading.md say to make again.
"""

import sys

from tests.stored_formats.make import save

PRIVILEGED = "has_table_privilege('notes', 'SELECT')"
REPEATED = "SELECT * FROM repeat('ab', 3)"
TOTALS = "SELECT shop, sum(coalesce(amount, 0)::numeric(12, 2)) FROM sales GROUP BY 1"
STATEMENTS = f"""
CREATE TABLE counted (n INTEGER);
CREATE TABLE notes AS SELECT 1 AS n; CREATE TABLE plans AS SELECT 2 AS n;
CREATE USER ann PASSWORD 'p'; GRANT READ ON notes, plans TO ann; CREATE ROLE interns; CREATE ROLE trainees;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY privileged ON notes USING ({PRIVILEGED});
ALTER TABLE plans ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON plans USING (true);
CREATE POLICY hidden ON plans AS RESTRICTIVE TO interns USING (false); DROP ROLE interns;
CREATE VIEW repeated AS {REPEATED};
CREATE TABLE sales AS SELECT i % 5 AS shop, 1.5::numeric(12, 2) AS amount FROM generate_series(1, 100000) s(i);
CREATE SUMMARY totals AS {TOTALS}; OPTIMIZE sales
"""

if __name__ == "__main__":
    save(sys.argv[1], lambda db: [db.execute(statement) for statement in STATEMENTS.split(";")], lambda db: None)
