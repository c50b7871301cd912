# 451. A valid TSV with one or two stack traces is refused

- **Found by** a tester of the last fixes, a model. It is the rest of bug 443.
- **Shown:** `22P04` for a file that 6ad3da6 loaded.
- **Cause:** only a third value that looks like flawed rows shows a writer of CSV.
- **Left open then:** the same doubt stops the silent loss of bug 429, which is worse.
- **Closed** by [one rule](../csv-quotes.md): such a file has two readings, and its error names `--multiline`, which
  loads it.
- **Test:** tests/integration/loads/test_csv_quotes.py.
