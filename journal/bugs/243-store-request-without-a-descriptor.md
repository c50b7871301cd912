# 243. Without a descriptor, a request to the store got "out of memory"

- **Found by** a tester of the operator's tools, a model, beside bug 224.
- **Shown:** Loads and cold reads got a bare `53200` while their node had no descriptor to spare.
- **Cause:** A new libcurl multi handle opens a descriptor. Its failure was thrown as `std::bad_alloc`, past the retries.
- **Fix:** It is a failed attempt, like a connection that cannot be opened.
- **Test:** `test_a_read_of_the_store_waits_for_a_descriptor` in tests/integration/failures/test_no_descriptors.py. Its first form
  passed without the fix, since the worker read through the connections that it had kept.
