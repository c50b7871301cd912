# 96. A user without `ADMIN` took others' grants off a dropped table

- **Found by** the tester of reuse and rights, a model.
- **Shown:** after `UNDROP`, the table's administrator got `42501`.
- **Cause:** a revocation reached every dropped table of the name, and only the live one's grants were checked.
- **Fix:** it reaches a dropped table only with `ADMIN` on that.
- **Test:** `test_only_its_administrator_revokes_on_a_dropped_table` in tests/integration/access/test_past_rights.py.
