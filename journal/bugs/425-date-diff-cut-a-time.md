# 425. `date_diff` from a date cut the time off untyped text

- **Found by** the tester of clients, a model.
- **Shown:** `date_diff('hour', day, ?)` with JDBC's `setTimestamp` gave 0 for 12, as did `date_sub`.
- **Cause:** the date chose the overload of two dates.
- **Fix:** text with a time of day is a `TIMESTAMP` there (zoned-text-beside-a-date.patch).
- **Not chosen:** counting its offset, as in bug 398. Node sends midnight with its own, so counts of days would change.
- **Test:** `test_an_offset_counts_where_a_function_takes_a_date_for_a_time` in tests/integration/sessions/test_sent_values.py.
