# 4020. Describe computed a function in `FROM` from its samples

- **Found by** the tester of clients, a model.
- **Shown:** with a driver that describes first, `FROM jsonb_array_elements($1::jsonb)` always failed with "needs an array, not 1".
  And `generate_series(0, $1, $2 - 1)` took `$1` for a time.
- **Cause:** parameters get their types by binding samples, and the binder computes a table function's constant arguments. The series
  refused a numeric sample only after a sample of a time had made it an interval.
- **Fix:** while samples are bound, an argument that cannot be computed is a NULL of its type (`zzz-samples-give-only-types-in-from.patch`).
  The series looks for a numeric first. So does what gives its values their type, which else kept the numeric sample and
  described `bigint` for `integer`. In a select list, that had described an instant. An integer that `extract` has cast is still taken.
- **Test:** `test_a_function_in_from_is_described_without_values` in tests/differential/test_sent_by_drivers.py.
