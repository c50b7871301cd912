# 3442. `concat` joins arrays of whole rows as arrays

- **Found by** the tester of the dialect's fixes, a model. 0.3.0 has it too.
- **Shown:** `concat(a, a)` of `ARRAY[t]` gives one array of two rows, for PostgreSQL's two texts. A NULL gives `{}`, and a bare
  `numeric` loses its zeros.
- **Cause:** probably the operands stay arrays, which DuckDB's `concat` joins. No fix was tried.
- **Fix:** in `postgres`, `concat` makes text of an array of structs, as of any other array.
- **Test:** tests/dialect/cases/inner_places.sql.
