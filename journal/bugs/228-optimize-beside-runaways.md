# 228. Runaway queries made `OPTIMIZE` fail with `53200`

- **Found by** `bench.hard_limit`, once it counted failed writes.
- **Shown:** 4 of 140 writes in 8 minutes, and 2 of 68 in another run, on workers of 256 MB.
- **Cause:** a full worker stops the scan that holds most. A rewrite holds more than each of several runaways, and the
  stop counted as that worker's failure. After one on each worker the statement failed, with the last one's message. In
  the second run that was the sick worker's both times, which probably also explains an earlier run's `58030`.
- **Fix:** a worker says whether a scan was crowded out: others held an eighth of the memory, and the scan never held
  more than a write's three quarters. For a write that is no failure. It waits for room and is tried again, for 5 minutes.
- **That was not enough:** in 30 minutes, 1 of 188 writes still failed, after 23 s. By reading, it had also missed on each
  worker while others held little there. So once a write has been crowded out, no lack of memory ends it within the 5 minutes.
- **Nor was that:** 1 of 208 failed in 15 minutes. A log of each stop showed rewrites of 120 to 170 MB stopped while other
  statements held under 20 MB, so they did not count as crowded out. The rest was nobody's: 35 to 65 MB of overhead, and
  the cache's share, which was meant to yield to writes and never did. The last error was the sick worker's again.
- **The last fix:** the cache yields seven eighths of its share while files are written. And a scan that the node stopped
  within a write's three quarters was crowded out, whoever held the rest.
- **Measured**, with both: `python -m bench.hard_limit` passed its 30 minutes twice, with seeds 1 and 3. 304 and 288 writes
  committed and none failed, beside 237 and 242 faults, and no node passed 1.08 times its flag. 12% and 4% of the
  dashboards were refused, on a busy machine. Neither change was measured alone.
- **Not chosen:** sparing writes, which would stop innocent queries in their place; and the same patience for queries,
  with which runaways would keep each other alive.
- **Cost:** a write that is too large, beside others that hold much for good, fails after 5 minutes instead of one or two.
- **Test:** tests/unit/schedule/failing_scan_test.cpp, `WhatCountsForNobodyCanCrowdAStatementOut`,
  `YieldsItsOwnMemoryOnlyWhileItIsLent`, and `test_nodes_stay_near_their_flags_beside_runaways_writes_and_faults`,
  which expects no other write to fail.
- **Again** at 69f44c5, with seed 5: it passed, with 300 writes. A run before it is void, since its program was rebuilt in
  its last minute, and no worker could start.
