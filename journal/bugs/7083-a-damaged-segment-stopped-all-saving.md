# 7083. A damaged segment stopped all later saving of the query history

- **Found by** the tester of stores, a model.
- **Shown:** after a flipped bit in a segment's first byte, 50 of 50 later statements were lost, and the error named no
  object.
- **Cause:** that byte was read as a newer format, and only the error for damage made the writer go on elsewhere.
- **Fix:** whatever cannot be decoded is damage, and is named. After any failure, the writer begins a new segment. The
  first failure in a row is logged as a warning.
- **Cost:** a failed batch may be stored twice, so readers skip repeated IDs in such hours.
- **Test:** `test_a_damaged_segment_is_named_and_stops_no_later_save` and
  `test_a_segment_that_the_store_refuses_holds_up_no_later_statement` in
  tests/integration/store/test_query_history_under_faults.py.
