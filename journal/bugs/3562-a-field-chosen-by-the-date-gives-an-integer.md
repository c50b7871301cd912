# 3562. A field of `date_part` that depends on the present time gives an integer

- **Found by** the tester of the last fixes, a model, while trying that of bug 3156. 0.3.0 has it too.
- **Shown:** `date_part(CASE WHEN current_date > ... THEN 'month' END, t) / 2` is 1 for March, not 1.5. Seconds lose their
  fraction. With a literal date in the condition it is right.
- **Cause:** the refusal and the reading of the field each had their own idea of a constant. This field fell between them, and so
  kept DuckDB's meaning. A NULL field gave an integer too.
- **Fix:** `RequireConstant` refuses all that can differ between rows or executions, as the dialect's promise allows for a rare
  form. Constants, parameters and settings work. A NULL field gives a float.
- **Elsewhere:** `round` had the same gap ([bug 3158](3158-an-integer-rounded-by-a-column.md)).
- **Test:** the last statements of tests/dialect/cases/times.sql, and tests/integration/access/test_neighbours_of_late_fixes.py.
