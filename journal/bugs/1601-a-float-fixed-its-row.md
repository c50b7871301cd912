# 1601. An equality on a float counted as fixing its row

- **Found** by reading, before any release had it. `count(DISTINCT client) ... JOIN shops ... WHERE floor_area = 1` counted
  a client once for each shop of that area.
- **Cause:** a looked-up column that cannot be a key is served by a class for each row of its table. That stand-in is
  finer than the column, which suits reading it. It was also taken for what the equality fixes, where only a coarser one is safe.
- **Fix:** one test, `CanLookUp`, says whether a column has classes of its own, and only such a column fixes any.
- **Test:** `test_a_value_that_is_no_key_fixes_no_row_of_its_table`.
