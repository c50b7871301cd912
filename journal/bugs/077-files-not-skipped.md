# 77. Files that the manual says are skipped were read

- **Found by** the tester of answers, a model.
- **Shown:** all 20 files for a top-N of text, a join to two keys, or a bound from a small table.
- **Cause:** thresholds were searched only among integers, only a filtered side pruned, and a scalar subquery only if it
  ran apart.
- **Fix:** other types take their thresholds from the files' bounds. An unfiltered side prunes if it has clearly fewer
  keys, and a one-row side is computed ahead if it bounds a clustered column. Those cost one more small step.
- **Test:** `test_files_are_skipped_by_any_type_of_key` in tests/integration/queries/test_plan_properties.py.
