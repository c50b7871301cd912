# 3720. A policy's error quoted a hidden row

- **Found by** the fixer of policies, a model, beside bug 3006.
- **Shown:** under `USING (note::jsonb IS NOT NULL)`, a bound user got `22P02` with the text of a row that was no JSON. So it was
  with `to_date`, `to_number`, casts to arrays, and the functions of the catalog.
- **Cause:** a policy's terms run under DuckDB's `TRY`, which takes three types of error. Varve's own functions throw a fourth.
- **Fix:** `TRY` goes by the class of the SQLSTATE, and takes DuckDB's other errors of a value too
  (`zzz-try-takes-any-error-of-a-value.patch`). A cancellation, a lack of memory or a fault still ends the statement.
- **Rejected:** taking all but a list of errors. One that the list lacked would silently drop rows.
- **Test:** `test_a_row_on_which_a_policy_fails_is_hidden` in tests/integration/access/test_hidden_rows.py.
