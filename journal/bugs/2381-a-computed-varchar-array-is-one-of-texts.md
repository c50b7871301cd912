# 2381. A computed array of `varchar` is one of texts

- **Found by** a tester of these fixes, a model. It is the rest of bug 2024.
- **Shown:** `code = ANY($1 || '{}')` with the `varchar[]` `{"ab "}` misses the `char(5)` row.
- **Cause:** the type passes only to elements that are taken straight from the parameter or cast.
- **Fix:** the cast or parameter leaves a mark on the array itself, and the shapes that follow `char(n)` through arrays
  carry it. A `varchar[]` column now records its type too.
- **Test:** `test_a_varchar_array_keeps_its_type_through_a_computation` in tests/differential/test_declared_parameters.py,
  and tests/dialect/cases/typed_arrays.sql.
