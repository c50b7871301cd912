# 7057. Wide tables take the coordinator past its flag, and no limit stops them

- **Found by** the tester of scale, a model.
- **Shown:** 4,000 clones of a table of 300 columns took a coordinator of 256 MB to 426 MB, and it refused small queries.
- **Cause:** `definition_bytes` counts a definition as it is saved, while a column takes about 300 bytes in memory. `ListTables` then copies all
  definitions, which compaction does every 5 s.
- **Open.** No fix was tried. A true count alone is not enough: the limit is half of the flag, and one listing doubles that.
- **Test:** `test_wide_tables_stay_within_the_flag` in tests/integration/limits/test_large_catalogs.py is expected to fail.
