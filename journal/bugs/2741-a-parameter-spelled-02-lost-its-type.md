# 2741. A parameter that was spelled `02` lost its type

- **Found by** the tester of loads and the dialect, a model.
- **Shown:** `SET amount = $1 / 4 WHERE amount > $1` stored 0.00 for `02`, and 0.50 for `2`. A date with a time did the like.
- **Cause:** to spare a code's zeros or a time of day (bug 310), each use read such a value as a literal, in any statement.
- **Fix:** that is left only where a write's column gave the type and another use needs more, which PostgreSQL refuses, and
  for a date with a single use, which has no other to disagree with.
- **Wrong guess:** that a single use needs nothing. `generate_series(date, $1, ...)` then cut its time.
- **Cost:** `day <= $1 AND seen <= $1` now cuts the time for both, as PostgreSQL does.
- **Test:** `test_a_values_spelling_does_not_change_its_type` and the next, in tests/differential/test_parameters.py.
