# An export that was loaded back passes for a repeat

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** a table had loaded its own export, and is rebuilt from it. `ONLY_NEW` then doubles all rows.
- **Cause:** the earlier record has the export among its objects.
- **Fix:** that of bug 2952. The export came after the objects whose rows it has.
- **What failed:** going by an object's newest entry. A restore or a mark makes that later than its rows, so the oldest counts.
- **Test:** `test_an_export_that_the_earlier_table_loaded_back_is_no_repeat` in
  tests/integration/loads/test_rebuilds_and_nested_values.py.
