# 4003. A commit that is larger than the reserve stops a full store's log

- **Found by** the tester of the record, a model.
- **Shown:** a transaction wrote 300 files of 200 columns, the store filled, and it committed. Its slot of 4.6 MB was tried for ever,
  and `DROP` got `40003` until room was added. 0.3.0 has it too.
- **Cause:** a write with files was always let into a full store, and a proposer never gives a slot up.
- **Fix:** such a write gets `53100` if it has over 512 KB of metadata, or once the reserve's first share is used.
- **Still open** if that commit is sent before the log says that the store is full. The proposer would have to give its slot up and
  propose other bytes under the same number, while the first may still land. That changes the commit protocol, and was not tried.
- **Test:** `test_a_drop_frees_a_store_after_a_commit_that_is_larger_than_the_reserve` in tests/integration/store/test_full_store.py.
  Its second case is expected to fail.
- **In 0.5.0** this was called a limit, and the test asserted the fault. Nothing showed that no fix exists, so it is a known issue again.
