# 155. A cold scan flooded a slow store, and failed

- **Found by** the tester of suspected bugs, a model.
- **Shown:** `57P03` after 30 s, on a store that served 8 reads a second.
- **Cause:** 128 reads were under way whatever happened, and each had its own 30 s.
- **Fix:** `ReadWindow` halves the reads under way at each throttling or timeout, down to two, and grows with answers.
  Nothing is hedged meanwhile. A wait for a turn counts only while the store serves nobody. The scan took 93 s, where 75
  are needed, and sent 2,326 requests.
- **Test:** `test_a_cold_scan_backs_off_from_a_store_that_throttles` in tests/integration/limits/test_waits.py.
- **Cost:** on such a store, a small cold query waits behind a large one's reads.
