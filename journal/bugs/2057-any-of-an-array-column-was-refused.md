# 2057. A policy on `ANY` of an array column was refused

- **Found by** the tester of grants and policies, a model.
- **Shown:** `current_user = ANY (readers)` got `0A000`, with advice about subqueries.
- **Cause:** DuckDB parses it as a subquery, which was correlated.
- **Fix:** outside a policy's subqueries, it becomes a test of each element, with the same NULLs.
- **Test:** `test_a_policy_compares_with_an_array_of_its_row` in tests/integration/access/test_policy_meaning.py.
- **What failed:** doing so inside a correlated `EXISTS` too. DuckDB binds such a lambda in the outer query alone.
