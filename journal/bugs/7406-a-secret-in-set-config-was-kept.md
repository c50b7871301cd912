# A secret that was given to set_config stayed in the history

- **Found by** the tester of clients, a model.
- **Shown:** `SELECT set_config('app.jwt_secret', '...', false)` failed, and was recorded whole.
- **Cause:** `TextWithoutSecret` knew only `SET` and `ALTER`.
- **Fix:** if a `set_config` names such a setting, or computes its name, the record lacks all of the statement's constants but
  the settings' names. A refused `SET` behind a comment is now recognised too, which has no test. **Cost:** one search of each statement's text.
- **Test:** tests/integration/sessions/test_recorded_statements.py.
