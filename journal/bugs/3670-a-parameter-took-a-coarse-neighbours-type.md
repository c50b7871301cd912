# 3670. An untyped argument took the type of a coarser neighbour

- **Found by** the tester of drivers, a model.
- **Shown:** `power(r, $1)` read it as a `real`, and `round($1, i)` as an integer. `jsonb_extract_path($1, 'a')` asked for a
  float. 0.3.0 has them too.
- **Cause:** the first sample that the function accepted won.
- **Fix:** a `real` yields to a `double` if the result is one. The other two functions have only PostgreSQL's type.
- **Cost:** `round($1, column)` is refused, as it is for any numeric. It worked for whole values.
- **Test:** `test_untyped_parameters` in tests/differential/test_sent_by_drivers.py.
