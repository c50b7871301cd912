# 7082. On a versioned MinIO bucket, a `DELETE` from the query history left the statement

- **Found by** the tester of stores, a model.
- **Shown:** the 50th deletion took one of two matching statements.
- **Cause:** the listing of [7081](7081-a-listing-left-out-segments.md), whose empty answer was taken for an empty
  segment.
- **Fix:** a deletion goes by the index too, and a segment that is absent is an error.
- **Cost:** none beyond that of 7081.
- **Test:** `test_no_answer_rests_on_a_listing` in tests/integration/store/test_query_history_under_faults.py.
