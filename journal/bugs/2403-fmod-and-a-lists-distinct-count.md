# 2403. fmod and a list's distinct count were inexact

- **Found** by the tester who tried other systems' public bug reports, a model, as a lead: `fmod(1e16, 3)` was 0, and
  `list_approx_count_distinct(range(100))` 98.
- **Cause:** one macro went through a rounded quotient, and the other past the rule that makes the aggregate exact.
- **Fix:** `two-macros-are-exact.patch`.
- **Test:** "fmod and a list's distinct count are exact" in `tests/answers/exact_numbers.sql`.
- **Cost:** `fmod` of a `REAL` is now a `DOUBLE`.
