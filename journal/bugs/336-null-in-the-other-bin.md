# 336. `is_histogram_other_bin` gave false for NULL

- **Found by** the tester of the answers' fixes, a model.
- **Shown:** a constant NULL gave NULL, and one in a column false.
- **Cause:** the function compared with `IS NOT DISTINCT FROM`, but the binder folds NULL arguments.
- **Fix:** NULL gives NULL (unset-histogram-bin.patch).
- **Test:** "NULL is in no bin of a histogram" in tests/answers/nested.sql.
