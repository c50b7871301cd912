# 208. A filter on a joined table's constant column read past its memory

- **Found by** a model, with AddressSanitizer.
- **Shown:** a heap overflow in `ValueIndex`, for `WHERE region = 7` on a joined table of 16,384 rows or more whose
  `region` is 7 or NULL. The answers were right, since that index is never consulted. No worker of 6ad3da6 ended in
  eight such queries on 1 and 10 million rows, so only the sanitizer has shown it.
- **Cause:** a column of one value stores no codes. The index was built all the same, and took a width of 0 for 8 bytes.
- **Fix:** such a column gets no index. The two other callers of the vector loops already leave it out.
- **Test:** `SuitsOnlyAColumnThatStoresCodes` in tests/unit/exec/value_index_test.cpp.

