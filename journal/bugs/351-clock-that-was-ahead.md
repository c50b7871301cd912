# 351. After a clock had been ahead, reads by time missed commits

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** one host's clock was a day ahead for 3 s. For the next day, `AT (TIMESTAMP => ...)` and `RESTORE` left out
  all later commits.
- **Cause:** the log's time never goes back, so those commits were dated tomorrow.
- **Fix:** the catalog notes when the clock comes back into a stretch that it had jumped over, and which commits were
  dated before it caught up. A time that one of them may have preceded is ambiguous, and gets `22023`. What logged
  commands did is unchanged.
- **Rejected:** dating them anew. Nothing tells which clock was right: one that is set back after a long stop looks the
  same. Passing the time only at commits would help only an idle database. Refusing after any step back would refuse
  times that were answered rightly.
- **Limit:** steps of under 2 minutes are not noticed, so dates can be that far off.
- **Test:** `RetentionTest.RefusesTheTimesThatAClockWhichWasAheadHasMadeAmbiguous` in
  tests/unit/catalog/retention_test.cpp.
