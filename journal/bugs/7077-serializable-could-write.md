# A SERIALIZABLE transaction could write

- **Found by** the tester of leads, a model.
- **Shown:** after `SET TRANSACTION READ WRITE`, two such transactions committed write skew.
- **Cause:** the parser checked the pair of modes within one statement, and turned the level into `repeatable read`.
- **Fix:** the settings keep `serializable`. `Settings::CheckModes` runs after each change of a mode, at login, for stored
  defaults, and again before each write. `ROLLBACK TO` keeps the level, and so now keeps `READ ONLY` with it.
- **Test:** tests/integration/sessions/test_kept_modes.py.
