# 295. An error's message held half a character

- **Found by** the tester of the answers' fixes, a model.
- **Shown:** asyncpg hung on `regexp_matches('a', 'a', 'é')`, or raised an error without a code.
- **Cause:** DuckDB quotes single bytes of its input.
- **Fix:** every error and notice is made valid UTF-8 where it is sent.
- **Test:** `test_a_message_has_no_half_characters` in tests/integration/sessions/test_client_encoding.py.
