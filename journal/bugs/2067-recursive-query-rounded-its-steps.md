# A recursive query rounded each step to its start's type

- **Found by** the tester of the dialect, a model.
- **Shown:** a forecast from `sum(cents)` gave 62561 for 62561.25, and after a start of `NULL` the text `007` became
  `7`.
- **Cause:** only a plain `DECIMAL` was widened. A union under `WITH RECURSIVE` that never reads itself also skipped the
  typing of quoted values.
- **Fix:** wide integers, coarse timestamps and NULL are widened too, at any depth, and a quoted step is read beside the
  start. Such a union is an ordinary one (`written-without-rounded-steps.patch`).
- **Test:** tests/dialect/cases/inferred_types.sql and quoted_values.sql.
- **Cost:** a column that gains places holds numbers under 1e18, and gets `22003` beyond.
