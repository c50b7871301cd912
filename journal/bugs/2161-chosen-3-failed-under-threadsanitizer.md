# 2161. The fault run chosen-3 failed under ThreadSanitizer

- **Found** by failed runs of CI on a busy machine: no query read a chosen summary or copy. It repeated at the first try on
  five crowded cores.
- **Cause:** there were two. The hurry of a choice was only in a coordinator's memory. After a restart the sort began at the
  least priority, where a busy host never runs it, and the hurry that came seconds later stopped all builds until that sort
  was done. The second is the test's own. The table's sort takes 1.8 s in an ordinary build, and 26 s and 63 s of CPU under
  ThreadSanitizer, alone on eight cores. It starts again after each fault that ends its coordinator, lease or worker, and
  those came every 20 to 40 s.
- **Fix:** a sort that chosen files wait for hurries, which the compactor reads from the catalog. Under ThreadSanitizer
  alone, the faults rest after each round until the layout is built. The seed, the faults, the 240 s of them and the counts
  are as before, and reads during a rest are not counted. Ordinary builds get no rest. AddressSanitizer
  got it with bug 3801.
- **A wrong guess:** that the first fix would be enough. With it the sort began hurried three times in one run, and a fault
  ended it each time. Then a limit of 240 s on the rests was too short beside a load of 100 on 32 cores, so it is 900 s.
- **Checked** by a tester, a model, who accepted the rests, but found that other work during them still counted towards the
  minimums. It no longer does.
- **Test:** `test_a_sort_that_chosen_files_wait_for_hurries_without_any_traffic`, and `chosen-3`.
- **Cost:** the first sort of a table with chosen files now competes with queries even if the choice spares under three
  quarters. Not timed.
- **Since 0.5.0** the sort [commits in pieces](../sorting-in-pieces.md), on all workers. The test is unchanged.
