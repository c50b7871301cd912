# 2824. Wider arguments showed six small differences

- **Found by** the fixer of the dialect, a model.
- **Shown:** `extract(julian ...)` had eight places, `\W` missed a line break under the flag `n`, `pg_size_pretty`
  lacked `PB`, `to_regclass('12')` was NULL, and `pg_encoding_to_char(3)` empty. A column made from `coalesce` of
  `numeric(8, 2)[]` columns did not round later values.
- **Cause:** the comparison with PostgreSQL avoided such arguments, let exact numbers be off by 1e-12, and took any
  error for a refusal.
- **Fix:** `pg_encoding_to_char` refuses, and the others agree. The comparison now has bare numerics, `char(n)`, extreme
  numbers, ordered sets, series of times and the catalog's functions, over several rows. An error that only one server
  gives must be listed in known_errors.py. It still takes all integer types for one, and gives `right` no least integer,
  which overflows in PostgreSQL.
- **Test:** tests/dialect/cases/rare_spellings.sql and typed_arrays.sql, and tests/differential/test_every_function.py.
