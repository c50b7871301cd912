# 1080. A large result kept the threads for short scans

- **Found by** `test_clients_that_stop_reading_fill_their_buffers_on_the_threads_for_long_scans`, now and then on a busy machine.
- **Cause:** only a batch showed how much a scan sends, and a turn that nobody waits for lasts 200 ms. Five readers that
  came 0.6 s apart began about 60 row groups as short, where the test allows 40.
- **Fix:** a turn knows its output so far, and a short one ends when that makes its scan long.
- **What failed:** ending the turn once output is parked. That happens only at 14 MB, and left the figure at 59.
- **Test:** `AShortTurnEndsOnceItsOutputIsLarge`.
