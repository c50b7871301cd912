# 2740. `WHERE` typed a parameter before the columns did

- **Found by** the tester of loads and the dialect, a model.
- **Shown:** `SELECT qty / $1 FROM sales WHERE price >= $1` gave 3.5 for an untyped 2, where PostgreSQL gives 3.
- **Cause:** DuckDB binds conditions first. An earlier use could only widen the type, and only for a list of pairs.
- **Fix:** uses are numbered in PostgreSQL's order of clauses. A first binding types each by itself, and the earliest gives
  the parameter its type (`TypeByFirstUses`). The list is gone.
- **What failed:** binding first without the conditions. DuckDB also takes `GROUP BY`, `LIMIT` and `FILTER` early, and outer
  columns late.
- **Limit:** if a use cannot be bound by itself, only those that DuckDB came to before it count.
- **Cost:** one more binding when such a statement is first seen. A fraction for a parameter that the columns make an
  integer is refused, as in PostgreSQL.
- **Test:** `test_columns_type_a_parameter_after_from_and_before_conditions` in tests/differential/test_parameters.py.
