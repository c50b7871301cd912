# A cursor kept the time zone from before a SET

- **Found by** the tester who read the journal, a model.
- **Shown:** after `SET TimeZone`, `FETCH` gave the day in the zone of the `DECLARE`, where PostgreSQL follows the new one.
- **Cause:** a query starts with the settings of that moment, and workers compute its rows ahead.
- **Fix:** a portal notes the settings before and after each change within its transaction. If they differ at a fetch, the query
  is bound again to see what it reads (`SettingsRead`), and the fetch gets `0A000` if that has changed.
- **Options:** following the change would take a new run that skips the rows already given, in an order that need not repeat.
  Refusing after any `SET` would break loops that set `app.user` between fetches. The first try missed `pg_settings`, which is
  read only as it runs. **Cost:** one bind at the first fetch after a change. The check errs towards refusal for any query with an
  instant, and for a user's own setting over a table with policies.
- **Test:** tests/integration/sessions/test_kept_modes.py.
