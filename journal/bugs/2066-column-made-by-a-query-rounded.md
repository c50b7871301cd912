# An array column made by a query rounded later values

- **Found by** the tester of the dialect, a model.
- **Shown:** after `CREATE TABLE t AS SELECT ARRAY[0.0, 0.5]`, storing 0.04 kept 0.0. `min` of a `timestamp(0)` kept its
  precision, and a quoted default was rounded.
- **Cause:** `ChooseColumnScales` looked only at a column's outermost type, and only at decimals. A quoted default
  skipped the dialect's cast.
- **Fix:** it looks at arrays' elements too. Numerics without a declared scale get `numeric(38, 20)` there, times
  without a declared precision all six places, and NULL text. Quoted defaults take the path of all others.
- **Test:** tests/dialect/cases/inferred_types.sql.
- **Cost:** such an array holds numbers under 1e18, and its text has lost its places. Tables that exist keep their
  types.
