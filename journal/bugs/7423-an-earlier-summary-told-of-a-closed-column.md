# 7423. At an earlier version, a summary told of a column that its reader may not read

- **Found by** the tester of the fixes of rights, a model.
- **Shown:** under `as_of`, the cost in `EXPLAIN` gave the number of values of a dropped column whose name a granted one
  had taken. 0.5.0 has it too.
- **Cause:** a summary was judged only by today's columns of those names.
- **Fix:** a state serves her only if the looked-up tables, as she sees them at the version that she reads, have those
  columns and no policy that binds her.
- **Test:** `test_an_earlier_state_does_not_serve_her_if_its_looked_up_column_is_closed` in
  tests/integration/access/test_derived_rights.py.
