# 157. A sort by few values did not spill

- **Found by** the tester of overload, a model.
- **Shown:** `53200` for 4 million rows on workers of 256 MB.
- **Cause:** equal keys make one partition. Its sort spilled, but its output was one string in memory.
- **Fix:** outputs leave in pieces; see [147](147-large-output.md).
- **Test:** `test_a_sort_by_two_values_spills` in tests/integration/queries/test_large_outputs.py.
