# 236. `CREATE OR REPLACE TABLE` took back options that were set while it ran

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** A retention of 365 days was acknowledged during a rebuild, and afterwards it was 3 s again.
- **Cause:** The replacement copied the options from its snapshot, and the commit compared only columns.
- **Fix:** The catalog compares the replaced table's options at the writer's version and now, and answers `40001`. A
  single statement then starts over. A clone of a temporary table is checked too; other clones keep no old option.
- **Cost:** It conflicts also if the statement states the option that changed.
- **Test:** tests/integration/writes/test_replacements.py.
