# 308. A store that throttled got a cold scan's first reads twice

- **Found by** a developer, a model, when `test_a_cold_scan_backs_off_from_a_store_that_throttles` failed once on a busy
  machine.
- **Shown:** 398 refusals for 150 files, against the test's limit of twice as many as were served. Most runs had about
  200.
- **Cause:** whether a read may be hedged was settled when it began, before the first refusal. If the store was slow to
  refuse, all were sent again.
- **Fix:** a read asks again when its hedge is due, and at most eight and an eighth of the reads have one. A refused
  read's place goes to no other.
- **What failed:** with the last of those alone the worst of 28 runs had 284 refusals; with the bound on hedges alone,
  313 of 48; with both, 346 of 176. With all three, none of 80 had over 200. Each batch ran 14 or 16 at once on a busy
  machine.
- **Cost:** fewer hedges when many reads are slow at once; not measured.
- **Test:** that one, unchanged, in tests/integration/limits/test_waits.py.
