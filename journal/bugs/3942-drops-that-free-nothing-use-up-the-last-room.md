# 3942. Drops that free nothing use up a full store's last room

- **Found by** a tester of the late fixes, a model, while trying that of bug 3864 with a real MinIO on a file system of 40 MB.
- **Shown:** six writers filled the store. Small tables with the default retention were dropped one by one. After 94 in one run,
  and 93 in another, the reserve was gone. Dropping a large table with a retention of 0 then got `40003` and freed nothing.
  After only 20, it freed the store in about a second. 0.3.0 was not tried.
- **Cause,** by reading: `Frees` in `full_store.cpp` counts every drop, whether or not retention lets any file go.
- **Open.** No fix was tried.
- **Test,** expected to fail: `test_a_drop_frees_a_store_after_many_drops_that_free_nothing` in
  tests/integration/store/test_full_store.py.
