# 2156. Erased rows stayed in the cache of a worker that missed their collection

- **Found** by the tester of workers, a model: 200 erased values were still on a restarted worker's disk.
- **Cause:** news of a deletion is sent once, and a start took up all that it found.
- **Fix:** a worker compares its cached files with the store's listing at its start and every six hours. That needs no
  coordinator, and covers every way to miss the news.
- **Test:** `test_erased_rows_leave_the_cache_of_a_worker_that_missed_their_collection` in
  tests/integration/store/test_leftovers.py.
- **Cost:** each time, at most one listing for each cached file, and at most one for each 1,000 objects. A worker that
  misses the news and does not restart keeps the rows for up to six hours.
