# A held cursor was refused for good after a SET LOCAL

- **Found by** the tester of clients, a model.
- **Shown:** after `DECLARE WITH HOLD` of `SELECT *`, `SET LOCAL TimeZone` and `COMMIT`, each `FETCH` got `0A000`. No release had this.
- **Cause:** any instant counted as a use of the zone.
- **Fix:** that of [7400](7400-a-set-made-a-cursor-check-its-rights.md). A held cursor that does compute by the zone is still refused
  then, since PostgreSQL computes its rows at the commit, while the `SET LOCAL` holds.
- **Test:** tests/integration/sessions/test_kept_modes.py.
