# A cast that only the binder added was taken for a `ROLLUP` key

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** under `GROUPING SETS ((ts), (ts::date))`, `to_char(ts, 'YYYY-MM-DD')` read the key `ts::date`.
- **Cause:** the first fix of bug 2936 compared bound expressions with the keys. Those hold casts and calls that nobody wrote.
- **Fix:** they must also agree as they were written, apart from their literals.
- **Test:** tests/dialect/cases/group_keys.sql.
