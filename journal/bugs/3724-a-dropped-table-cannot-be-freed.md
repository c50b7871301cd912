# 3724. Nothing freed a dropped table sooner

- **Found by** the fixer of policies, a model, beside bug 3461. 0.3.0 has it too.
- **Shown:** `UNDROP`, a retention of 0 and `DROP`, as the manual advises, left the past readable and its files in the store.
- **Cause:** `UNDROP` makes a new table over the same files, and the dropped one kept its own retention.
- **Fix:** a retention that is set for an undropped table replaces that of the table which it was. It does not once another has had
  the name in between, or the table has been renamed, since a recovered copy must not erase the past of the name.
- **Test:** `test_a_dropped_table_is_freed_by_undrop_and_a_shorter_retention` in tests/integration/store/test_leftovers.py.
- **A model changed with it.** In the random histories of policies, a retention of 0 may now expire those versions too, by the same rule.
