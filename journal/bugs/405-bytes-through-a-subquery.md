# 405. Bytes that passed through a subquery were read as text

- **Found by** the tester of clients, a model. It is the rest of bug 286.
- **Shown:** `MERGE ... USING (VALUES ($1, $2))` stored `C:Ab` for the bytes `C:\x41b`.
- **Cause:** the parameter was text there, and the cast of a column of text reads escapes.
- **Fix:** a parameter whose text reaches such a cast unchanged is a `BLOB`, unless the statement also needs it as text or
  returns it (src/sql/parameters/text_read_as_bytes.cpp).
- **Found on the way:** a `BLOB` parameter read `a\x00b` as C does, with three digits to the escape. It now takes DuckDB's
  spelling, which programs that sent bytes through `VALUES` had to use.
- **Test:** `test_bytes_pass_through_a_subquery` and the next in tests/integration/sessions/test_parameters_together.py.
