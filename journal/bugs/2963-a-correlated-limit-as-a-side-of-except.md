# A correlated `LIMIT` as a side of `EXCEPT` gets `XX000`

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** 3 of 2,034 random subqueries in branches. 0.3.0 answers them.
- **Cause:** the fix of bug 2076 sorts a flattened limit by its row number, and so moved the list of columns that it keeps
  from its filter to that sort. The optimiser then pulled `number <= 2` through the sort and above the set operation, where it
  took the number for the first column. If that was a `BIGINT`, there was no error, but a wrong answer. No release has that.
- **Fix:** no filter is pulled through a sort that drops columns (`written-order-of-correlated-rows.patch`).
- **Wrong guess:** that the row number stayed among the side's columns.
- **Test:** in tests/integration/sessions/test_jobs_and_late_rows.py, and the wrong answer in tests/answers/subqueries.sql.
