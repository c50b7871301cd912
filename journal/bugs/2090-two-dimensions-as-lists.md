# Arrays of two dimensions were cast and joined as lists

- **Found by** the tester of reports, a model.
- **Shown:** `array_agg(ARRAY[id, target])::text[]` gave `{"[1, 10]",...}`, and an empty array added an empty row.
- **Cause:** `text[]` meant a list of exactly one dimension, and an empty array had one too.
- **Fix:** a cast to `t[]` keeps its operand's dimensions, and `||` adds no row for an empty or NULL array.
- **Test:** tests/dialect/cases/clauses.sql.
- **Also:** such arrays of different shapes were ordered row by row. Their comparison form, which every sort and comparison
  already asks for, is now their elements and then their lengths (typed_arrays.sql). It is built a row at a time.
- **What failed:** a list that only carries arrays, as for `least` or `list_contains`, was flattened too.
