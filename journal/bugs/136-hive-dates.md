# 136. Hive's dates before 1582 loaded shifted

- **Found by** the tester of suspects, a model.
- **Shown:** 1500-03-01 came as 1500-03-11 from a footer with `writer.date.proleptic = false`.
- **Cause:** only Spark's keys chose the old calendar.
- **Fix:** that key chooses it for dates. Hive's `NanoTimeUtils` numbers an `INT96`'s day in UTC with Jodd's Julian day,
  whatever that key says, so those are rebased in UTC. No file that Hive really wrote was at hand, and that Jodd's
  calendar is the old one is from memory.
- **Test:** `test_hive_keeps_its_old_calendar` in tests/integration/loads/test_load_exactly.py.
