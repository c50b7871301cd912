# 3562. A field of `date_part` that depends on the present time gives an integer (open)

- **Found by** the tester of the last fixes, a model, while trying that of bug 3156. 0.3.0 has it too.
- **Shown:** `date_part(CASE WHEN current_date > ... THEN 'month' END, t) / 2` is 1 for March, not 1.5. Seconds lose their
  fraction. With a literal date in the condition it is right.
- **Cause,** from the code: `FieldOf` refuses only a field that reads a column or is volatile. This one does neither, but seems
  to have no value when it is bound, and so keeps DuckDB's meaning.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/access/test_neighbours_of_late_fixes.py.
