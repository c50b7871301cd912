# 205. A described `PIVOT` with `= ANY($1)` never ran

- **Found by** the tester of the fixes to clients and nodes, a model.
- **Shown:** `0A000` at each execution, if it had several aggregates and one without a name used the parameter.
- **Cause:** Describe rewrites that comparison, and the pivot's column was named after the rewritten text.
- **Fix:** such aggregates get their names first, as result columns do.
- **Test:** `test_a_pivot_with_any_runs_as_described` in tests/integration/sessions/test_sent_values.py.
