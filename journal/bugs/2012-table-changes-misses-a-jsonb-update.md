# 2012. `table_changes` missed an update between equal `jsonb` values

- **Found by:** the tester of changes, a model.
- **Seen:** no row for `1.1` to `1.10`.
- **Cause:** its list of types whose equal values may differ lacked `jsonb`. Two further lists answered the same
  question.
- **Fix:** one `HasLookalikes`, from the allow-list of [2008](2008-summary-merges-jsonb-spellings.md).
- **Test:** `test_a_change_to_a_value_that_compares_equal_is_shown` in tests/integration/versions/test_table_changes.py.
- **Cost:** none.
