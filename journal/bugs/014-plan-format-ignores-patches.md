# 14. The plan format ignored DuckDB's patches

- **Found by** a reader of the code, a model.
- **Shown:** Not on a cluster: builds with different patches had the same `PlanFormat()`, so a rolling upgrade would
  have mixed their behaviours in one answer.
- **Fix:** The build puts a digest of the patches into the format.
- **Test:** tests/integration/queries/test_plan_format.py.
