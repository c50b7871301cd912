# Matching `ROLLUP` keys took quadratic time

- **Found by** the tester of the fixes to SQL, a model. No release has it.
- **Shown:** two `CASE`s of 1,000 branches under a `ROLLUP` took over 15 s, and 0.2 s before.
- **Cause:** the first fix of bug 2936 copied the whole key for each part of each column that had its type.
- **Fix:** that of bug 3340, which compares only parts of the same kind. The tester confirmed it.
- **Test:** `test_long_keys_of_a_rollup_are_matched_in_linear_work` in tests/integration/limits/test_costly_statements.py. It was
  written later, and was not run against the faulty build.
