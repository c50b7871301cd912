# 1050. A number computed from a quotient can be rounded earlier than in PostgreSQL

- **Found by** a model, while testing 970.
- **Shown:** `avg(n / 7.0)` of 7, 14 and 28 is 2.3333333333333333, where PostgreSQL has 20 places. Quotients, variances
  and roots of such values are alike, as are those of a bare `numeric` that was written with many zeros at its end.
- **Cause:** PostgreSQL gives a result no fewer places than its operands have, and each value has its own: `7 / 7.0` has
  20, `14 / 7.0` has 16, and a stored 1 has none. Here all were `numeric(38, 20)`, whose last zeros were taken to be idle.
- **Fix:** within a statement, the plan [computes the places](../row-places.md) beside the value. A table
  [stores them](../row-places.md#in-tables).
- **Tests:** test_row_places.py and test_stored_places.py in tests/dialect.
