# 2127. One rejected value let `1.000`, meant as a thousand, load as 1

- **Found by** the tester of loads and exports, a model. With `REJECTS_TABLE`, a value such as `n.a.` ended the check
  for thousands.
- **Cause:** the check took any other text with a point as proof of fractions, and counted on that text to fail the load
  if it was no number.
- **Fix:** the check runs after the bad rows have been set aside.
- **Test:** `test_a_rejected_row_does_not_show_that_points_mark_fractions` in
  tests/integration/loads/test_doubtful_input.py.
