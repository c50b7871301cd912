# 273. A parameter that was used twice had two values

- **Found by** the tester of clients, a model.
- **Shown:** in `$1::timestamptz IS NULL OR t >= $1`, the second use dropped the offset.
- **Cause:** when its uses disagreed, it became a literal in quotes, which each read by itself.
- **Fix:** an instant stays one in its later uses, as in PostgreSQL. For dates, see bug 310.
- **Test:** `test_a_parameter_that_is_used_twice_is_one_time` in tests/integration/sessions/test_sent_values.py.
