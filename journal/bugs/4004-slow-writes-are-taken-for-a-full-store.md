# 4004. A store that is slow only to write is taken for a full one

- **Found by** the tester of the record, a model.
- **Shown:** each PUT took 6 s, and reads were quick. The first commit got `40003` after 10 s, where 2 minutes are promised, and the
  replicas deleted the reserve. 0.3.0 has it too.
- **Cause,** by reading: a store counts as slow only once a late answer has come. Until then, a slot that waits for one looks like a
  slot that is refused.
  And none comes in time, since a write's first try is given up after 5 s.
- **Tried:** 8 s for each try of a conditional write. The commit then passed, after 12 s, but four objects of the reserve had gone. It was
  dropped: it helps only between 5 and 8 s, and a write that is simply lost would be repeated 3 s later.
- **Not built:** releasing the reserve only for a write that the store has refused. The store's client does not tell a refusal from
  silence, repeats a seal by itself, and a full store may just close the connection.
- **Still open.**
- **Test,** expected to fail: `test_a_store_that_is_slow_to_write_is_not_taken_for_full` in tests/integration/store/test_full_store.py.
- **Fixed in 0.5.0,** by [the store's own word and expiry without the log](../the-stores-own-word.md). Its test passes.
