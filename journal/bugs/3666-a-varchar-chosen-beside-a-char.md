# 3666. A `varchar` parameter left a `char(n)` beside it padded

- **Found by** the tester of drivers, a model.
- **Shown:** `coalesce($1, code) LIKE 'US'` was false. 0.3.0 has it too.
- **Cause:** a `varchar` without a trailing space was read like a literal, which has no say in a common type.
- **Fix:** it keeps its type where it is one of several choices, if the statement may have a `char`.
- **Cost:** such a statement keeps no plan.
- **Test:** `test_a_declared_type_holds_beside_a_column` in tests/differential/test_sent_by_drivers.py.
