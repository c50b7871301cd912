# 2541. A seed row made a replacement keep the old record

- **Found by** the tester of the fixes to loads, a model. A full reload then loaded nothing. It was never released.
- **Cause:** a wrong guess in the fix of bug 2124: that a query's `INSERT` into a replacement brings the old rows.
- **Fix:** it hands nothing on. The objects are in doubt, and `ONLY_NEW` asks.
- **Test:** the case with one transaction in `test_a_table_that_took_a_name_and_has_rows_must_be_told_what_it_has`, in
  tests/integration/loads/test_only_new.py.
