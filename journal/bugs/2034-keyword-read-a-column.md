# 2034. A column named `user` opened a policy

- **Found by** the tester of grants and policies, a model.
- **Shown:** under `USING ("user" = user)` a bound user read and deleted everyone's rows. `SELECT user` gave the column.
- **Cause:** DuckDB parses eleven such words as columns, and makes a call only if no column fits.
- **Fix:** in `postgres`, the last step of reading a statement makes a call of each bare word
  (`sql/dialect/value_keywords.cpp`). Views of 0.3.0 keep their reading. A policy of 0.3.0, or in `duckdb`, that has
  such a word beside a column of its name gets `42702`.
- **Test:** `test_a_keyword_is_no_column` and the next two in tests/integration/access/test_policy_meaning.py.
- **Wrong guess:** giving stored policies the new reading. That turns a working `USING (user = current_user)` into
  `true`, so neither reading is safe.
- **Cost:** in `postgres`, a column named `user` must be quoted or qualified, as in PostgreSQL.
