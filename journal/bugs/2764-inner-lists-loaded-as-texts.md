# 2764. A Parquet file's inner lists were loaded as texts

- **Found by** the tester of loads and clients, a model. It is the load's half of bug 2742.
- **Shown:** a list of lists filled a `text[]` with `"[a, b]"`.
- **Cause:** such texts cast back to the same lists, so nothing seemed lost.
- **Fix:** a list with more dimensions than its column is a misfit.
- **Test:** `test_inner_lists_do_not_become_texts` in tests/integration/loads/test_odd_names_and_values.py.
