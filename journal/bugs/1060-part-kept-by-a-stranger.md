# 1060. A derived file was never collected while another table had its sources

- **Found by** the independent check, seed 101: two objects were left 120 s after the end.
- **Shown:** a clone that has no use of a sorted copy kept two files that the copy's table had replaced. A clone has none if it is
  older than the declaration, or was dropped for a while. The part over those files served nobody, was not in `sys.derived`, and
  stayed.
- **Cause:** a part of replaced files stayed for past versions until one of its sources was collected, whoever held them.
- **Fix:** it stays while the kept versions of the tables that claim it have all its sources.
- **Test:** `test_a_table_that_cannot_read_the_files_does_not_keep_them` in tests/integration/derived/test_upkeep.py.
