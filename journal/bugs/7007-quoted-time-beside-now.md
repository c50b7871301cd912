# A kept plan gave a quoted time in a list with `now()` another type

- **Found by** the tester of kernels, a model.
- **Shown:** `taken_at IN ('2026-03-01 10:00+02', now())` found the row of 10:00 in place of that of 08:00. It was new in 0.5.0.
- **Cause:** an open condition is bound with a column in the place of the clock. The items of `IN` that read no column get
  one type, so the quoted time lost the clock's type and took the operand's.
- **Fix:** a condition with the clock is bound a second time, with the statement's time as a value. It stays open only if both
  come to the same comparisons. That covers every rule of binding that treats a column unlike a value. A call that cannot be
  folded would only have swapped those rules for the ones about volatile calls.
- **Cost:** one more binding for each new text of such a condition. A query with such a list is planned each time.
- **Test:** `test_the_clock_gives_its_type_to_the_quoted_times_of_its_list` in tests/integration/reuse/test_kept_plans.py.
