# 2702. A full store kept a lost coordinator's temporary tables

- **Found by** the tester of clients' records, a model.
- **Shown:** one was still there after 782 s.
- **Cause:** the absence is counted in a schema's comment, which a full store refused.
- **Fix:** that comment goes on.
- **Test:** `test_a_lost_coordinator_s_absence_is_counted_in_a_full_store` in tests/integration/store/test_full_store.py.
