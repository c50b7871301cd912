# A FETCH was refused for a setting that its rows do not read

- **Found by** the tester of clients, a model.
- **Shown:** `SET LOCAL app.progress` failed a cursor over a table with any policy, and `SET TimeZone` one with any instant. No release had this.
- **Cause:** the fix of 7070 guessed what policies read, and took every instant for a use of the zone.
- **Fix:** that of [7400](7400-a-set-made-a-cursor-check-its-rights.md).
- **Test:** tests/integration/sessions/test_kept_modes.py.
