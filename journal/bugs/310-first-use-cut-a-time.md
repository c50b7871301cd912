# 310. A parameter that was first used as a date lost its time

- **Found by** the tester of the fixes of SQL, a model. It came from the fix of bug 273.
- **Shown:** `VALUES ($1, $1)` stored midnight in a `TIMESTAMP` after a `DATE`.
- **Cause:** the first use decided among all kinds of time, also where it was the coarser.
- **Fix:** only an instant stays one. In every other pair each use reads the text by itself, as before, which loses
  nothing. So `$1::date IS NULL OR t >= $1` keeps the time, where PostgreSQL cuts it; the script of bug 273 asks for
  that, and no promise does.
- **Test:** `test_a_parameter_that_is_also_a_date_keeps_its_time` in tests/integration/sessions/test_sent_values.py.
