# A message is first read in the earlier dialect

- **Found by** the tester of the operator's tools, a model.
- **Shown:** in `duckdb`, `SET dialect = postgres; CREATE TABLE t (n numeric)` gets `0A000` as one message, which is how
  `varve sql -c` sends it, and works as two. 0.3.0 does the same. Seventeen scripts in each direction gave no wrong answer.
- **Cause:** by reading, `ParseAll` reads the whole message in the session's dialect, and already checks the columns' types.
- **Fix:** none was tried yet.
- **Test:** expected to fail in tests/dialect/test_choice.py.
