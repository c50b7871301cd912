# 7073. The manual no longer listed some refused statements

- **Found by** a tester of an earlier release, a model.
- **Shown:** `PREPARE`, `EXECUTE` and `DROP TABLE a, b` are refused, and were not listed. Two entries were there in words that the tester's search missed:
  the places of `round`, and `GROUP BY` a primary key.
- **Cause:** the list was written by hand, and lacked them.
- **Fix:** [What is missing](../../docs/sql.md#what-is-missing) has them. The statements are still refused.
- **Test:** the last statements of tests/dialect/cases/rare_spellings.sql show the refusals.
