# 333. Caches served the files of another copy of an earlier release's store

- **Found by** the tester of the operator's tools, a model. It is the rest of bugs 12 and 283.
- **Shown:** a store was refreshed from the one that it had once been copied from, with all nodes stopped. A query then
  gave a row that was nowhere in it, and `OPTIMIZE` committed that.
- **Cause:** caches were tied to `database-id`, which a copy keeps. Copies that went on under an earlier release gave
  different files the same IDs, and no checksums.
- **Fix:** the name is `meta/database-id`, which only this release draws. Copies that share it were made after the
  upgrade, so their old files are the same, and their new ones have random IDs.
- **Not chosen:** dropping old files' entries at each start, which misses a worker that goes on running.
- **Cost:** a backup that an earlier release began cannot be resumed.
- **Test:** `test_a_cache_serves_nothing_of_another_copy_of_an_earlier_release_s_store` in
  tests/stored_formats/test_stored_formats.py.
