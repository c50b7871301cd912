# 7084. A missing segment shortened the query history in silence

- **Found by** the tester of stores, a model.
- **Shown:** a table had 1 reader in the history where there had been 21.
- **Cause:** only a listing said which segments exist.
- **Fix:** a segment that [the index](../query-history-index.md) has and the store lacks gives `XX001` with its key. One
  that was reported as damaged may be deleted, as before.
- **Cost:** an operator who gives up a lost segment must store the text `lost` in its place.
- **Test:** `test_a_missing_segment_is_named_until_it_is_back_or_given_up` in
  tests/integration/store/test_query_history_under_faults.py.
