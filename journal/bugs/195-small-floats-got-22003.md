# 195. Small floats in the text got `22003`

- **Found by** the tester of the fixes to clients and nodes, a model.
- **Shown:** `bigint_column > 1e-30`, as psycopg2 writes a float.
- **Cause:** That of bug 193.
- **Fix:** That of bug 193.
- **Test:** `test_a_float_in_the_text_stays_a_float` in tests/integration/sessions/test_sent_values.py.
