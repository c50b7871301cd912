# 7069. `to_char` gave the wrong hour where clocks change within an hour

- **Found by** the tester of plans, a model.
- **Shown:** in `Pacific/Chatham`, `HH24` gave 02 at 03:50.
- **Cause:** the instant was truncated to its hour, and only then made local. That start can lie before the change.
- **Fix:** the time is made local first. The same goes for minutes.
- **Test:** `test_to_char_shows_the_clock_that_has_just_changed` in tests/dialect/test_zones.py. The reference PostgreSQL of the tests has no such zones, so
  its values come from the zone files.
