# A new export passes for the growth of a folder

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** a table is rebuilt from a folder that its predecessor had loaded, and into which it had since exported.
  `ONLY_NEW` then doubles the exported rows.
- **Cause:** `RepeatLoadsOf` allows unknown objects under any known pattern.
- **Fix:** any object may be an export, so only time proves that it lacks another's rows. `ONLY_NEW` takes an object of an earlier
  table only if that table had all the present one's objects, unchanged, when it first loaded this one (`Doubts`). Every earlier
  table of the name is asked, and not only the last.
- **Not taken:** knowing Varve's own exports. One to `STDOUT` that a client uploads would pass.
- **Cost:** a reload in several statements gets `55000` once it has taken a new object, or if it goes in another order than the
  first time. Without `ONLY_NEW`, it loads and records the same. See bugs 3400 and 3401 too.
- **Tests:** `test_a_new_export_in_a_folder_that_the_earlier_table_loaded_is_no_repeat` in
  tests/integration/loads/test_rebuilds_and_nested_values.py. The test of grown folders in test_only_new.py expected the guess
  that caused this bug, and now expects the refusal.
- **Checked** by a model that did not write it, by reading. The changed test is right to expect the refusal, but docs/loading.md
  now promises fewer reloads than before.
