# 3801. The fault run chosen-3 failed under AddressSanitizer

- **Found** by a failed run of CI: there was no breach, but no query had read the chosen copy. On crowded cores, one of two
  runs failed for such counts, and the other had 11 reads of the copy, after 160 s.
- **Cause:** that of 2161, which was left in place for this sanitizer. With no faults, its sort takes 5 to 11 s from the choice,
  and the copy 5 s more. Amid the run's clients, the sort outlasted the time between the faults that end it, and began five
  times. The faults are at most 2 s apart. So the test asked a slowed program for a speed that nothing promises.
- **Wrong guesses:** that the samples had made `item` the table's order, so that no copy was wanted. Either order gets a copy
  by the other key.
- **Fix:** the faults rest after each round under either sanitizer. The seed, the faults, their 240 s and all minimums are as
  before, and nothing that is read during a rest counts. The ordinary build gets no rest, so it still shows that a layout is
  built amid faults.
- **A second cause** showed under ThreadSanitizer on those cores, where two of four runs counted too few reads of the copy. The
  client that counts them looked 10 s back, but only every 20 to 40 s. It now sees all reads of chosen files, which still
  count by when they began.
- **Measured:** on eight cores that three runs shared, 8 of 8 runs under AddressSanitizer passed, with 17 to 47 reads of the copy amid the
  faults, where 5 are needed. So did 8 of 8 ordinary ones, with 49 to 143.
- **Cost:** a passing run under AddressSanitizer may have fewer faults, 14 to 16 here, since it no longer waits for the sort
  through a second round. It has every kind once, as before.
- **Left as it is:** a sort goes on after its coordinator has lost its lease, and fails only at its commit. That costs time.
- **Since 0.5.0** the sort [commits in pieces](../sorting-in-pieces.md), on all workers. The test is unchanged.
