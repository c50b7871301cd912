# `nullif` and `lag` left a quoted first argument text

- **Found by** the tester of the dialect, a model.
- **Shown:** `nullif('10', 0)` was `"10"` in JSON.
- **Cause:** both took their type from the first argument as it was written.
- **Fix:** both read it beside the other argument first.
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Cost:** none.
