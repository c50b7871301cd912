# The upgrade's steps left cases out

- **Found by** the tester of the operator's tools, a model, who followed them on databases that 0.3.0 had made.
- **Shown:** afterwards a policy with `has_table_privilege('t', ...)` got `42P09`, and a view of `repeat('ab', 3)` got `42703`.
  A summary of `sum(coalesce(amount, 0)::numeric(12, 2))` no longer served its query. A restrictive policy of a dropped
  role still got `42501` after its condition had been given again.
- **Cause:** the changelog listed only the cases that the fixes' own tests have.
- **Fix:** the steps name these too. The program is unchanged, so such objects fail or go unused until they are made again.
- **Test:** tests/stored_formats/test_upgrade_steps.py follows those steps on a database of 0.3.0.
