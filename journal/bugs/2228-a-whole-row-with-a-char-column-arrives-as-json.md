# 2228. A whole row with a `char(n)` column arrived as JSON

- **Found by** the tester of clients, a model.
- **Shown:** `SELECT s FROM stores s` gave `{"id":1,"country":"DE"}` for `(1,DE)`. So did `array_agg(s)`.
- **Cause:** a whole row is known by its bare column references, and the `char(n)` had been wrapped in `rpad` by then.
- **Fix:** `IsImpliedColumn` looks through calls that have no place in the statement's text.
- **Test:** the whole rows in tests/dialect/cases/nested_chars.sql.
