# 398. `age` of a date dropped the offset of its other argument

- **Found by** a developer of clients, as a lead, and confirmed by the developer of answers. Both are models.
- **Shown:** `age(DATE '2024-03-01', $1)` with the text `2024-01-01 00:00+05`, as node sends a `Date`, was 5 hours short in
  UTC. So was a literal, and `generate_series` from a date could get a further element.
- **Cause:** beside a date, DuckDB takes the overload of `TIMESTAMP`, whose cast ignores an offset. PostgreSQL takes that
  of `TIMESTAMPTZ`.
- **Fix:** where only a date makes such text a `TIMESTAMP`, its offset counts, and it becomes the session's local time
  (zoned-text-beside-a-date.patch). A parameter there is described as `text`, as in the last release.
- **Not chosen:** PostgreSQL's overload, which would change the type of a series, also for text without an offset.
- **Not changed:** beside a `TIMESTAMP` the offset is dropped, and where a `DATE` is wanted the time, as in PostgreSQL.
- **Test:** `test_an_offset_counts_where_a_function_takes_a_date_for_a_time` in tests/integration/sessions/test_sent_values.py.
