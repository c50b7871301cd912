# 370. Only the clock's last jump was known, and for ever

- **Found by** the tester of the repeats' fixes, a model. It came from the fix of bug 351.
- **Shown:** a second step hid the first, so reads by time missed commits again. And after any stop, one step back
  refused all times since.
- **Fix:** the catalog keeps 32 jumps with both their ends, and the clock must come back between those.
- **Missed:** a clock that stays ahead for longer than it is ahead comes back after that stretch. That is bug 419.
- **Test:** `RetentionTest.RefusesTheTimesThatAClockWhichWasAheadHasMadeAmbiguous` and the next, in
  tests/unit/catalog/retention_test.cpp.
