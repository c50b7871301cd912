# A `time` equalled a `timetz` of any offset

- **Found by** the tester of clients, a model.
- **Shown:** `time '10:00' = timetz '10:00+05'` was true.
- **Cause:** the two types had one rank, so the left one won.
- **Fix:** `timetz` ranks higher (`zoned-time-outranks-time.patch`).
- **Test:** tests/dialect/cases/clauses.sql.
- **Not changed:** a `timetz` that is read from text with a date takes today's offset.
