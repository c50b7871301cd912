# 17. Views of the first release changed their answers

- **Found by** the tester of the operator's tools, a model.
- **Shown:** after the upgrade alone, a view that joins on `(a, b) = (c, d)` counted 2 where it had counted 3, and one
  with `AT TIME ZONE 'PST'` was an hour off.
- **Cause:** only the parser's spellings and `date_trunc` of a bare literal were put back for such a view.
- **Fix:** src/sql/dialect/old_views.cpp rewrites it when it is read. Rows in comparisons, `IN`, `BETWEEN`, `IS NULL` and
  `nullif` are structs again. The 26 three-letter zones that ICU took for regions, and `GMT+2`, mean what they did, also
  from a column or at the end of a time's text. `date_trunc` gives a `DATE` for any constant part. Nineteen views with
  such spellings were made by 3b23f25 and read by both programs.
- **What still differs, on purpose:** results that the changelog lists as wrong are right in old views too. So a `sum`
  of `UHUGEINT`, `ceil` of a `BIGINT` and `round_even` of a decimal are exact and no longer `DOUBLE`, `lag` keeps a wider
  default, and `(1, NULL) NOT IN (SELECT 2, 'x')` is true. `VARIANT` and two-digit years are errors.
- **Wrong guess:** a `CASE` over the zones in the syntax tree would have copied its operand 28 times for each nested
  cast. The choice is now made when types are known, and only for text.
- **Test:** tests/unit/sql/old_views_test.cpp.
