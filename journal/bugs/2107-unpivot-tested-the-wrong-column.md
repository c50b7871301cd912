# 2107. UNPIVOT tested the wrong column for NULL

- **Found** by the tester who tried other systems' public bug reports, a model: a value column that was named like another
  column kept and dropped the wrong rows.
- **Cause:** the test named the value column. With a list of aliases it even took the name of the first column.
- **Fix:** `unpivot-tests-its-own-values.patch` tests by position.
- **Test:** "UNPIVOT drops the NULLs of its own values, whatever the columns are called" in `tests/answers/pivots.sql`, which
  fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
