# 4350. A test took starting replicas for idle

- **Found by** a full run of the tests on a busy machine.
- **Shown:** `test_idle_replicas_list_nothing` saw listings of `meta/reserve-11` to `meta/reserve-15`.
- **Cause:** it began to count after the first commit, while the new database still wrote its reserve. A replica that finds one
  of those objects taken lists it. The reserve had just grown from 2 MB to 5 MB, so that lasted longer.
- **Fix:** the test waits for the whole reserve, and for nine renewals. It then allows no listing in nine more, as before.
- **Test:** that one, in tests/integration/store/test_take_over.py.
