# 4192. A long array of padded values missed its `char(n)` rows

- **Found by** the checker of plans, a model, among the neighbours of [2024](2024-a-padded-parameter-missed-its-char-column.md). 0.3.0 has it too.
- **Shown:** `DELETE ... WHERE code <> ALL($1)`, with 10,001 untyped values as that column had given them, also deleted the row that it was to keep.
  `= ALL`, `<> ANY` and `>= ALL` were wrong at any size.
- **Cause:** up to 10,000 elements of `= ANY` become the literals of an `IN`, which yield to a `char(n)`. Any other array stayed text.
- **Fix:** the elements of an untyped array that is not spelled out are a `varchar`, which yields alike. A declared `text[]` keeps its type
  ([4233](4233-a-declared-text-array-yields-to-a-char.md)).
  An untyped array with several uses gets the kind of its first, if that is `ANY` or `ALL`. The rest is [4193](4193-an-array-lost-its-first-type.md).
- **Test:** `test_an_untyped_array_of_any_size_takes_the_type_of_its_column` and the next, in tests/differential/test_declared_parameters.py.
- **Cost:** `= ANY` prunes no files by an array with several uses that first meets a `char(n)`.
