# 2200. A sorted copy stalled warm reads while the store was away

- **Found** by the tester of the core, a model: each warm query waited 30 s, and the sound copy was then dropped.
- **Cause:** planning read the copy's order from the store with all retries, and any error that named an object counted as
  damage.
- **Fix:** `AttachmentReader` reads in the background. Planning waits 3 s for it, and not at all while a read is overdue.
  Only a missing object or wrong bytes are damage. A short object and a refusal have the same code, so after that code a
  listing decides.
- **Test:** `test_a_warm_query_does_not_wait_for_a_sorted_copys_order` and `test_a_refused_read_is_no_damage_to_a_summary`
  in tests/integration/store/test_reads_beside_a_troubled_store.py.
- **Cost:** on a store that takes over 3 s, the first query does without the copy.
