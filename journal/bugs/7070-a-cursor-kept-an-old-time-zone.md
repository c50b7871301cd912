# A cursor kept the time zone from before a SET

- **Found by** the tester who read the journal, a model.
- **Shown:** after `SET TimeZone`, `FETCH` gave the day in the zone of the `DECLARE`, where PostgreSQL follows the new one.
- **Cause:** a query starts with the settings of that moment, and workers compute its rows ahead.
- **Fix:** a portal notes the settings before and after each change within its transaction. If they differ at a fetch, it gets
  `0A000` if its query follows one that has changed. The first way to tell that caused bugs [7400 to 7403](7400-a-set-made-a-cursor-check-its-rights.md).
- **Options:** following the change would take a new run that skips the rows already given, in an order that need not repeat.
  Refusing after any `SET` would break loops that set `app.user` between fetches. The first try missed `pg_settings`, which is
  read only as it runs.
- **Test:** tests/integration/sessions/test_kept_modes.py.
