# 3743. Old lists no longer fitted the tables that 0.3.0 had made of them

- **Found by** a tester, a model, as a lead. The fixer of files, a model, repeated it.
- **Shown:** a list of structs with one field did not fill a column of that field's type with its values. It was never
  released.
- **Cause:** since the fix of bug 3282, the reader gives the structs.
- **Fix:** in the old layout, a column that can hold only the field gets it.
- **Test:** `test_an_old_list_still_fills_the_table_that_0_3_0_made_of_it` in
  tests/integration/loads/test_files_of_other_writers.py.
