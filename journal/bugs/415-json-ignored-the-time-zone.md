# 415. Instants from JSON ignored `TimeZone`

- **Found by** the tester of clients, a model.
- **Shown:** `from_json` and casts of JSON read text without an offset as UTC, and text with a zone's name as NULL.
- **Cause:** they used DuckDB's casts without a connection, which lack ICU's.
- **Fix:** `TIMESTAMPTZ` and `TIMETZ` use the connection's (json-times-in-the-session-zone.patch).
- **Not changed:** JSON is written with instants in UTC, and their offset.
- **Test:** `test_an_instant_in_json_is_read_like_its_text` and the next in tests/integration/queries/test_json_meaning.py.
