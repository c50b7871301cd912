# 1050. A number computed from a quotient can be rounded earlier than in PostgreSQL (open)

- **Found by** a model, while testing 970.
- **Shown:** `avg(n / 7.0)` of 7, 14 and 28 is 2.3333333333333333, where PostgreSQL has 20 places. Quotients, variances
  and roots of such values are alike, as are those of a bare `numeric` that was written with many zeros at its end.
- **Cause:** PostgreSQL gives a result no fewer places than its operands have, and each value has its own: `7 / 7.0` has
  20, `14 / 7.0` has 16, and a stored 1 has none. Here all are `numeric(38, 20)`, whose last zeros are taken to be idle.
- **Open:** no rule can tell the places from the value or the type, so none was built. Counting all 20 would be wrong
  for `14 / 7.0` and for nearly every bare `numeric`. Recomputing them from a quotient's operands, as its text does,
  stops at a subquery, an aggregate or a table. A fix needs a type that stores each value's places.
- **Test:** `test_a_whole_quotient_passes_on_its_places` in tests/dialect/test_variances.py, which is expected to fail.
