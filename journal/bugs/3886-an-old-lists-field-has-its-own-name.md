# 3886. An old list's field has a field of its own name

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** an old list of `{sku: {sku, n}}` was loaded into the column that 0.3.0 makes of it. `sku` got the inner
  struct's text, and `n` NULL. 0.3.0 is right.
- **Cause,** by reading: `IsWantedAsItsField`, of the fix of bug 3743, goes by the name alone.
- **Fix:** the column also gets the field if more of its values find a place of their name and shape that way.
- **Test:** `test_an_old_lists_field_may_have_a_field_of_its_own_name` in
  tests/integration/loads/test_files_of_other_writers.py.
