# A quoted number took its neighbour's zeros

- **Found by** the tester of the dialect, a model.
- **Shown:** `coalesce(amount, '0') || ' EUR'` gave `0.00 EUR`.
- **Cause:** a quoted number kept a type of its own only if it had more digits than its neighbour.
- **Fix:** beside a numeric it is the constant that it would be without quotes.
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Cost:** none.
