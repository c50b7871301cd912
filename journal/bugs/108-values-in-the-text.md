# 108. Values that drivers wrote into the text lost digits and bytes

- **Found by** the tester of clients, a model.
- **Shown:** `0E-8` made its column of `VALUES` a `DOUBLE`, and ODBC's `'\x00FF5C'` was a byte and four letters.
- **Cause:** DuckDB's reading of both.
- **Fix:** a number with an exponent is exact if a type holds it. A literal that is used as bytes or as a list may have
  PostgreSQL's spelling. `::BLOB` keeps DuckDB's, in which DuckDB prints values.
- **Test:** `test_a_number_with_an_exponent_is_exact` and `test_bytes_and_empty_lists_in_the_text` in
  tests/integration/sessions/test_sent_values.py; psycopg2 and ODBC in tests/clients.
- **Cost:** `1e3` is a `DECIMAL` now, so a product with it can overflow where a `DOUBLE` did not. Views that releases
  stored keep their numbers as they were.
- **Later:** that broke more than it mended; see bug 193.
