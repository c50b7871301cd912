# 270. The repeat of a JDBC batch doubled all but its first part

- **Found by** the tester of clients, a model.
- **Shown:** 1,745 rows for 1,000, with autocommit on.
- **Cause:** the driver sends a Sync after about 255 statements. The first part used the ID up, and the others had none.
- **Fix:** nothing tells such a part from a new write. So a write gets `25P01` if it directly follows the repeat of 100 or
  more outside `BEGIN`. Any other statement, such as `RESET request_id`, ends that.
- **Left:** such a batch is several transactions, so its client must find out itself how far the first try came.
- **Checked** by an independent tester, a model, who finds the rule too broad: it also refuses an unrelated write that
  follows such a repeat. A JDBC batch may mix any statements, so it was left; the message says how to go on.
- **Test:** `test_the_rest_of_a_batch_that_its_driver_split_is_not_written_again` in tests/integration/sessions/test_request_ids.py.
