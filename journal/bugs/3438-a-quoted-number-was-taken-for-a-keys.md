# A quoted number was taken for the number in a `ROLLUP` key

- **Found by** the tester of the fixes to the dialect, a model. No release has it.
- **Shown:** for a `bigint`, `n + '1'` was NULL wherever the key `n + 1` was. In PostgreSQL the two constants differ in type.
- **Cause:** the last fix of bug 2936 goes by the types that Varve binds literals with, and those two get the same.
- **Fix:** a quoted number is compared as it was written.
- **Left:** as in 0.3.0, `n + '1'` is not taken for an `integer`'s key `n + 1`, nor `f + 1.0` for a float's `f + 1`.
  They keep their values in that key's totals.
- **Test:** the last statements of tests/dialect/cases/group_keys.sql, of which one is expected to fail.
