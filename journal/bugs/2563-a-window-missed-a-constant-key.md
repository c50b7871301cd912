# 2563. A window's key missed a constant key of a ROLLUP

- **Found** by the tester of the fix of 2103, a model, which had caused it: the grand total was ranked among the other rows.
- **Cause:** PostgreSQL matches a window's keys with the select list, as it does those of `ORDER BY`. The fix let only the
  select list read a constant key.
- **Fix:** in `zeroed-keys-leave-equal-constants.patch`, a window's key reads its group too.
- **Test:** "a window's key reads a constant key" in `tests/answers/group_keys.sql`.
- **Cost:** none.
