# 442. Factors past the last try stayed integers

- **Found by** the tester of the parameters' fixes, a model. It is the rest of bug 416.
- **Shown:** an `UPDATE` with 40 arms of `round(cents * $n, $m)` stored 0 in 8 rows, through asyncpg.
- **Cause:** the search by halves spent its 128 tries on `round`'s arguments, and left the rest as it had found them.
- **Fix:** operators' operands are tried first and together. If the tries run out among them, the description gets
  `42P18`.
- **Test:** `test_no_factor_is_left_whole_for_lack_of_tries` in tests/integration/sessions/test_parameters_together.py.
