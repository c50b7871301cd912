# 4520. A slow `UPDATE` was overtaken twenty times before others waited for it

- **Found** in the record of a failed run of CI, chosen-3 under ThreadSanitizer, on a machine that was about half as fast as usual.
  Four `UPDATE`s of `stock` took 170 to 295 s, where the checker allows 150. Each was right in the end. 0.3.0 has the same rule.
- **Cause:** a statement that can catch up had other commits wait only after twenty lost tries, because catching up was taken to be
  cheap. It is not when a rival replaces a file of a piece that holds most of the work, as that run's `RESTORE` did every few seconds.
  So a statement could cost twenty-one times its work, however long that is.
- **Wrong guess:** that the run had failed only for too few operations, like the three beside it (4521). The cut output showed no more;
  its record did. The coordinators do not log tries, so their number there is inferred from the times.
- **Fix:** catching up counts as cheap only until the tries after the first have taken 10 s. Then the statement holds its table, like
  one that starts over. A hold decides nothing, so no answer can change.
- **Test:** `test_a_slow_update_is_not_overtaken_twenty_times`. Without the fix it had 22 tries, in 67 s. With it, the same statements
  by hand had 7, in 20 s.
- **Cost:** other commits to such a table wait for one try sooner and so more often. There the rival waited 6.4 s once. Beside twelve such
  statements on two cores, appends waited up to 37 s (4530).
- **Tried** by a tester, a model, with cancels, kills, pauses and a paused store: all 1,204 versions agreed with its model, and nothing hung.
