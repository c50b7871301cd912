# 1351. Some uses of a quotient are refused, because its places are not followed (open)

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
- **A documented limit now:** `EXCEPT ALL`, `INTERSECT ALL` and the `WITH` queries. They are rare, the dialect's promise allows a
  refusal, and the error names a remedy. The tester of the fixes to SQL agreed.
- **Still open:** arrays, since those are the ordinary uses of a `numeric[]` column. Its files would have to store each element's places.
- **Test:** in tests/dialect/test_row_places.py, `test_a_declared_array_keeps_its_places` is expected to fail, and the test before it
  has the limits. tests/dialect/cases/inner_places.sql has what is mended.
