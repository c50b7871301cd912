# 322. An untyped operand beside a time was ambiguous

- **Found by** the tester of clients, a model.
- **Shown:** `ts - $1` got `42725`. A comparison with PostgreSQL showed the same for `ts - '2026-01-01'`, an interval's sums
  and differences and `time + $1`, and `22P02` for a date in `day - $1`.
- **Cause:** two forms of the operator fitted equally well.
- **Fix:** PostgreSQL's rule: the operand is of the other's kind if there is such a form, and otherwise an interval.
  `day - $1` took a number of days, and still does and is described so; a value that is a date is then read as one.
- **Test:** `test_an_operand_beside_a_time_is_typed_as_in_postgresql` and the next in
  tests/integration/sessions/test_sent_values.py, and `exactValues` in tests/clients/node_checks.js.
