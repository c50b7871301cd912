# 2781. A paused worker kept erased rows for six hours

- **Found by** a reader of the code, a model, as a lead.
- **Shown:** a worker was paused while a file was collected, and then went on. Its disk still had the file's rows.
- **Cause:** the news of a deletion is sent once, and only a start or the sixth hour began an audit of the cache.
- **Fix:** the coordinator counts what it has sent each worker. After a gap or a failed call it says so, until the worker
  answers, and that one then audits its cache.
- **Limit:** if the coordinators restart before the worker is back, the six hours remain.
- **Cost:** one more audit for a worker that joins later, or when another coordinator takes the sending over.
- **Test:** `test_erased_rows_leave_the_cache_of_a_worker_that_missed_their_collection` in
  tests/integration/store/test_leftovers.py.
