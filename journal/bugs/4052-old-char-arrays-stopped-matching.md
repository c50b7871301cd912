# 4052. Arrays of `char(n)` from 0.3.0 stopped matching

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after the upgrade, `regions @> ARRAY[region]` and `regions = ARRAY[...]` were false, and a `DELETE` with
  `NOT EXISTS` took the row. 0.3.0 kept it.
- **Cause:** 0.3.0 stored such a column as a `text[]` with padded elements. Since the fix of
  [2061](2061-char-in-an-array-or-row-equals-nothing.md), only the other side of the comparison lost its padding.
- **Fix:** where arrays are compared and one holds `char`, all are trimmed. PostgreSQL has no operator for a `text[]` and a
  `bpchar[]`, so none of its answers changes. Single values compare as before.
- **Still open:** the column stays a `text[]` ([4210](4210-an-old-char-array-is-a-text-array.md)).
- **Cost:** the `text[]` is copied to be trimmed, and its own trailing spaces do not count beside an array of `char`.
- **Test:** `test_an_old_array_of_chars_matches_one_of_its_values` in tests/dialect/test_text_lengths.py.
