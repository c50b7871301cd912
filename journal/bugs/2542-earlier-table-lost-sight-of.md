# 2542. No doubts came from a table behind a view, or past its retention

- **Found by** the tester of the fixes to loads, a model. `ONLY_NEW` doubled a rebuilt table's rows.
- **Cause:** only the name's very last holder was asked, and a collected table's record is gone.
- **Fix:** the record stays with the name, whatever becomes of its table (bug 2621).
- **Cost:** dropping a table still makes room for loads, but may not free the record's memory. The last record of each name in
  use is kept, up to 4 million objects, and the newest others up to 250,000. Each is kept whole, at 32 bytes an object.
- **Tests:** the case with a view in `test_a_table_that_took_a_name_and_has_rows_must_be_told_what_it_has`, in
  tests/integration/loads/test_only_new.py, and `test_doubts_outlive_a_dropped_table` in
  tests/integration/loads/test_expired_records.py.
