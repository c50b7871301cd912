# 2061. A `char(n)` in an array or a row equalled nothing

- **Found by** the design review, a model.
- **Shown:** `code = ANY(ARRAY(SELECT code ...))` found no row, and a `DELETE` with `<> ALL` emptied its table. Subscripts,
  `unnest`, `@>`, a row's fields and comparisons of rows were alike, and `LIKE ANY` of a computed array missed the padding.
- **Cause:** a value was padded on its way in, and what came out passed for plain text. Lambdas were not entered.
- **Fix:** a `TextShape` says where an array or a row holds a `char`. It is trimmed where it leaves, is compared, is cast to
  `text[]` or is stored. `text_routes.cpp` lists what each function does with such a value, and any other is refused.
- **Not built:** holding the elements trimmed, as a single value is. `ARRAY[code, 'x']` could then not be padded again.
- **Cost:** an unlisted function of such an array is refused, as is `max` of one with several lengths. A table stores the
  elements without padding ([2562](2562-an-array-of-chars-is-newly-refused.md)).
- **What failed:** the mark of a cast to `text[]` also ended the padding of `::bpchar[]`, which recursive queries write.
- **Test:** tests/dialect/cases/nested_chars.sql.
