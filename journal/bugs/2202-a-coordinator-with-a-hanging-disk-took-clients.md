# 2202. A coordinator whose disk hung kept taking clients

- **Found** by the tester of the core, a model: an `INSERT` had no answer in 45 s, beside a sound coordinator.
- **Cause:** the probe counted only once it returned, and only with `EIO` or `EROFS`.
- **Fix:** 10 s of silence count as a failure, and so does every error but those of a full disk, a removed folder or a lack
  of resources. The upkeep of tables moves to the coordinators that can write.
- **Test:** `test_a_coordinator_whose_disk_hangs_sends_clients_to_another` in
  tests/integration/cluster/test_failing_hosts.py.
- **Cost:** one more thread.
