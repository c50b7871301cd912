# 315. A repeat on a new connection left out its changes to temporary tables

- **Found by** the developer of repeats, a model, while fixing bug 314.
- **Shown:** a job that was run again made its staging table anew, but the repeat of the request that added to it or
  emptied it did neither, with only a notice. The next request then stored too few rows, or the same ones again.
- **Cause:** a repeat kept only the temporary tables that it created.
- **Fix:** that of bug 314. Each table is judged by itself. A stand-in takes the name of one whose write failed, counted
  otherwise, or read rows that are in doubt.
- **Wrong guess:** that any other count is a doubt. A new connection's `DELETE FROM staging` finds no rows where the
  first found the last batch.
- **Test:** `test_a_job_that_is_run_again_has_the_temporary_tables_of_its_first_run` and the next, in
  tests/integration/sessions/test_request_ids.py.
