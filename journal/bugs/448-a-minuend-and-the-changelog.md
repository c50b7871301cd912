# 448. The changelog left out that a minuend keeps its cast's type

- **Found by** the tester of the parameters' fixes, a model. It came from the fix of bug 409.
- **Shown:** with `day = $1::date AND ts < $1 AND $1 - ts < ...`, all three uses are now the date, where 6ad3da6 kept
  the time in the last two.
- **Fix:** that is what the fix meant and the manual says, so the changelog has the step. No program changed.
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py holds the behaviour.
