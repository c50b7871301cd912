# 1351. Some uses of a quotient are refused, because its places are not followed

- **Found by** a model that read [the rewrite for places](../row-places.md), which brought these refusals.
- **Shown:** a quotient, average or text of a number whose places vary gets `0A000` if it came through `EXCEPT ALL`,
  `INTERSECT ALL`, a correlated `WITH`, a recursive `UNION` or a declared `numeric[]`. So does one from an array such as
  `{1.50,5}` that was stored, filtered, or unnested in `FROM`.
- **Cause:** places are added after subqueries are decorrelated, and those steps have no way to pass them on. For an array, those
  three steps pass on one count.
- **Way out:** `round(x, 10)` or `trim_scale(x)` first, as the error says.
- **Mended so far:** [bug 2093](2093-a-quotient-is-refused-after-a-subquery.md) took subqueries and aggregates. Arrays, rows and
  JSON came later: the places of an array or row are a value of its shape, which takes the same steps (`inner_routes.h`). So
  `(array_agg(x ORDER BY day))[1] / 3`, `array_to_string`, `md5(t::text)` and `to_jsonb(t)::text` are answered.
- **Found on the way:** `jsonb_each_text` dropped zeros in silence, and an array's cast to its own type got `XX000`.
- **Wrong guess:** DuckDB's rewrite of a lateral `unnest` was blamed for [bug 3100](3100-a-sort-beside-jsonb-gave-garbage.md). It
  drops columns by position, so it now checks them first, but no wrong answer of it was seen.
- **Not tried:** following places before decorrelation, where a companion would be one more correlated column.
- **The rest is not mended, and is now a documented limit** in docs/sql.md. The forms are rare, the dialect's promise allows a
  refusal, and the error names a remedy.
- **Test:** `test_where_they_are_not_the_error_names_a_remedy_that_works` in tests/dialect/test_row_places.py. Its two `WITH`
  queries were expected to fail before. tests/dialect/cases/inner_places.sql has what is mended.
