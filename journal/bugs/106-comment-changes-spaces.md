# 106. A block comment changed the spaces in strings

- **Found by** the tester of clients, a model.
- **Shown:** U+00A0 was stored as a plain space after `/* today's */`.
- **Cause:** the pass that replaces Unicode spaces knew neither block comments, `E''` strings, nor `_` in a dollar tag.
- **Fix:** duckdb/patches/written-values-stay-exact.patch has a scanner that knows them all.
- **Test:** `test_spaces_in_strings_stay` in tests/integration/sessions/test_sent_values.py.
