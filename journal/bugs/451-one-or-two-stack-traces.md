# 451. A valid TSV with one or two stack traces is refused

- **Found by** a tester of the last fixes, a model. It is the rest of bug 443.
- **Shown:** `22P04` for a file that 6ad3da6 loaded.
- **Cause:** only a third value that looks like flawed rows shows a writer of CSV.
- **Open:** the same doubt stops the silent loss of bug 429, which is worse.
- **Test:** a case of `test_many_stack_traces_are_no_runs_of_flawed_rows` in tests/integration/loads/test_load_exactly.py,
  which is expected to fail.
