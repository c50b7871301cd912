# A constant is matched with its `ROLLUP` key otherwise than in PostgreSQL

- **Found by** the tester of the engine's fixes, a model. 0.3.0 has it too.
- **Shown:** a date that is spelled otherwise than its key keeps its value in the total's row. If two columns are the same
  constant and only the second is a key, a window over that constant reads the key.
- **Cause:** not traced.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/dialect/cases/clauses.sql.
