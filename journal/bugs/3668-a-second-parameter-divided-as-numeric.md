# 3668. A second untyped parameter made a division of integers a numeric one

- **Found by** the tester of drivers, a model.
- **Shown:** `cents * $1 / $2` gave 379.81 for 379, and an `UPDATE` stored 380. 0.3.0 has it too.
- **Cause:** `$1` may have a fraction, so its sample is a numeric, and `$2` took that type.
- **Fix:** such a parameter gets the type that it has if the others are whole, and may have a fraction too. Of 1,455 random
  expressions, 16 differed from PostgreSQL before the fix, and none after it.
- **Cost:** its statement is bound twice more when its types are first inferred.
- **Test:** `test_untyped_parameters` in tests/differential/test_sent_by_drivers.py.
