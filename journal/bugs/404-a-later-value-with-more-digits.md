# 404. A later value was refused for having more whole digits than the first

- **Found by** the tester of clients, a model.
- **Shown:** `VALUES ($1::numeric), ($2)` got `22003` for 9.99 and 19.99.
- **Cause:** text beside a decimal got a type of its own only if it had more places.
- **Fix:** also if it has more whole digits, and 38 hold both (written-values-widen-a-decimal.patch).
- **Not changed:** beside an integer type, text must fit that type, as in PostgreSQL.
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py.
