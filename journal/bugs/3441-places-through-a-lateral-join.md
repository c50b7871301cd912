# 3441. Places get `XX000` in a lateral subquery over a join

- **Found by** the tester of the dialect's fixes, a model, in 11,076 random queries. 0.3.0 has it too.
- **Shown:** the text or quotient of a bare `numeric` from `LATERAL (SELECT x FROM (a LEFT JOIN b ...) WHERE ... LIMIT 1)` gets
  "Failed to bind column reference". A `numeric(8, 2)` works. With `optimizer = off`, a `bpchar` fails in nested ones.
- **Cause:** the filter of a correlated `LIMIT` lists the columns that it passes on by position. Places and padding both travel in
  added columns, which it left out.
- **Fix:** `PassedColumns` brings those lists up to date. The first fix did so only for places.
- **Test:** `test_places_pass_through_a_lateral_subquery_with_a_join` and `test_padding_passes_through_nested_lateral_limits`.
