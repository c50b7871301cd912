# 36. Collection deleted the files under a cursor `WITH HOLD`

- **Found by** the testers of writes, of clients and of recorded requests, models.
- **Shown:** `FETCH` got `58P01` once the rows that the cursor's own transaction wrote had left the table.
- **Cause:** the cursor pins the version before the commit, which lacks those files. Pinning the commit would not do: it
  lacks the files that the transaction replaced.
- **Fix:** such a cursor computes its rows at `DECLARE`, and keeps them in the coordinator's query memory, which spills.
- **Test:** `test_a_held_cursor_outlives_the_files_of_its_transaction` in tests/integration/sessions/test_one_snapshot.py.
- **Cost:** that `DECLARE` takes as long as the whole query. Other cursors stream as before.
