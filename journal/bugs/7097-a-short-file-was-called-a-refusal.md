# A table file that was cut short was called a refusal of the store

- **Found by** the tester of stores, a model.
- **Shown:** `58030` with HTTP 416, where the manual says `XX001`.
- **Cause:** `ReadRange` reported a range past the end as an error of input and output.
- **Fix:** it is `XX001` there, since every caller asks only for bytes that it knows of. That covers masks and attachments too. The second look that derived files
  had for this, `CheckSuspected`, is gone.
- **Cost:** none.
- **Test:** `test_a_file_that_is_cut_short_is_called_damaged` in tests/integration/store/test_faults_of_real_stores.py. The store's contract now expects that code too.
