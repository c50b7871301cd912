# 443. A valid TSV with many stack traces was refused

- **Found by** the tester of the loader's fixes, a model. It came from the fix of bug 429.
- **Shown:** 3,000 quoted traces, also in Varve's own export, got `22P04`.
- **Cause:** each value by itself looked like rows with one flaw, and the flaws were never added up.
- **Fix:** a third such value shows a writer of CSV. So three flawed runs between stray quotes in one file are joined
  again.
- **Test:** `test_many_stack_traces_are_no_runs_of_flawed_rows` in tests/integration/loads/test_load_exactly.py.
