# A table that left its name before the upgrade is unknown to `ONLY_NEW`

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** its successor loads the same objects again.
- **Cause:** nothing seeds `EarlierTables` from what earlier releases logged.
- **Fix:** the first lease of this release does, from the names that the kept tables have had. No logged command changes.
- **Wrong guess:** that `old_view_sources` tells of that lease. It tells of the first since 0.1.0, so checkpoints got a flag.
- **Limit:** 0.3.0 deleted a dropped table's record after its retention, so nothing is known of such a table.
- **Test:** `test_a_table_that_left_its_name_before_the_upgrade_is_an_earlier_table` in
  tests/stored_formats/test_old_requests.py, on a sample that 0.3.0's program stored.
