# 2026. A widened column kept its default as the old type had cut it

- **Found by** the tester of changes, a model.
- **Shown:** after `real DEFAULT 0.1` became `float8`, new rows had 0.10000000149011612. A longer `varchar` kept the cut
  spaces off.
- **Cause:** a default was stored only as a value of its column's type.
- **Fix:** it is stored as the widest type of its kind would hold it, and fitted when it is used. That needs no new
  field.
- **Limit:** an earlier release kept only a `real`'s shortest digits, which are what a widening now gives.
- **Test:** `test_a_widened_column_has_its_default_as_it_was_written` in
  tests/integration/writes/test_column_defaults.py.
