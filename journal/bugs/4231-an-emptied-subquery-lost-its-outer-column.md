# 4231. An emptied subquery lost its outer column

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** `(SELECT coalesce('k', (SELECT max(x) FROM t o HAVING count(*) > t.i)))` got `XX000`.
- **Cause:** the fix of bug 4160 put its false condition in the place of `HAVING`, which held the subquery's only outer column.
- **Fix:** the false condition is added to the written one.
- **Test:** the statement with `HAVING` on the table `unread` in tests/dialect/cases/padded_choices.sql.
