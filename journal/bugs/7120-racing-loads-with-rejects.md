# Racing loads with a table of rejects got 40001

- **Found by** the tester with a record of requests under faults, a model.
- **Shown:** three jobs ran one `ONLY_NEW` load, and 3 to 5 of about 50 statements gave up after eight tries.
- **Cause:** an overtaken statement had other commits wait only if it changed a single table.
- **Fix:** `HoldTables` holds all that it changes, in the order of their IDs, and begins anew if a later try changes a further one. Transactions that clear their reads use it too.
- **Cost:** commits to the table of rejects may now wait as well.
- **Test:** `test_jobs_with_a_table_of_rejects_all_commit` in tests/integration/loads/test_racing_loads.py.
