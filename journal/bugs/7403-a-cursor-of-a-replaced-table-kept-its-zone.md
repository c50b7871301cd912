# A cursor kept its old zone if its table was replaced

- **Found by** the tester of clients, a model.
- **Shown:** after `SET TimeZone`, it gave the old zone's days if its table's name had come to mean one without instants.
- **Cause:** the check of 7070 bound the text against today's table.
- **Fix:** that of [7400](7400-a-set-made-a-cursor-check-its-rights.md).
- **Test:** tests/integration/sessions/test_kept_modes.py.
