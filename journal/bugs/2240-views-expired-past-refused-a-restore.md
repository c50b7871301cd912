# 2240. A view's expired past refused a `RESTORE`

- **Found by** the tester of the operator's tools, a model.
- **Shown:** `AT` read the table's last good version, but `RESTORE` to it got `72000` if one of its views had changed
  since, longer ago than the retention.
- **Cause:** while staging, the view's past was looked up as a user's read is, which throws.
- **Fix:** the draft asks for the definitions that are kept, which needs no grant and cannot fail. Without one, the tie
  follows its columns' origins.
- **Test:** `test_a_views_expired_past_does_not_stop_a_restore` in tests/integration/versions/test_what_comes_back.py.
