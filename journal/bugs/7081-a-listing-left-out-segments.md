# 7081. On a versioned MinIO bucket, the query history left out whole segments

- **Found by** the tester of stores, a model.
- **Shown:** 76 of 2,537 answers lacked a coordinator's statements, with no fault at all.
- **Cause:** a save wrote a new key and deleted the old one, and MinIO's listing can miss both.
- **Fix:** [an index](../query-history-index.md) says which objects count.
- **Cost:** each save writes the index.
- **Test:** `test_no_answer_rests_on_a_listing` in tests/integration/store/test_query_history_under_faults.py.
