# A parameter beside a date and a time gets the other type

- **Found by** the tester of the fixes to repeats and parameters, a model.
- **Shown:** `$1 BETWEEN day AND ts`, and `GROUP BY day < $1 ORDER BY max(ts) < $1`, give other rows than in PostgreSQL.
  0.3.0 has it too.
- **Cause:** PostgreSQL types it by the lower bound, and by `ORDER BY` before `GROUP BY`. Varve gave it the type of both
  bounds, and counted `BETWEEN` as one use, for which a date's value may still be read as a time.
- **Fix:** the lower bound types it (`zz-between-types-by-its-lower-bound.patch`), and `BETWEEN` is two uses. That also mends a
  `timestamp` below a `timestamptz`, and a `real` below a `double precision`. Exact numbers keep the wider type, which changes no
  answer and takes more values. The clauses have PostgreSQL's order in src/sql/parameters/use_order.cpp.
- **Test:** `test_a_parameter_has_the_type_that_postgresql_gives_it`.
