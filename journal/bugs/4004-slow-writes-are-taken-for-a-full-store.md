# 4004. A store that is slow only to write is taken for a full one

- **Found by** the tester of the record, a model.
- **Shown:** each PUT took 6 s, and reads were quick. The first commit got `40003` after 10 s, where 2 minutes are promised, and the
  replicas deleted the reserve. 0.3.0 has it too.
- **Cause,** by reading: a store counts as slow only once a late answer has come. Until then, a slot that waits for one looks like a
  slot that is refused.
- **Open.** No fix was tried, for lack of time. The reserve should go only for a write that the store has answered with a refusal.
- **Test,** expected to fail: `test_a_store_that_is_slow_to_write_is_not_taken_for_full` in tests/integration/store/test_full_store.py.
