# 446. A coordinator that had the store back served stale reads for 8 s more

- **Found by** the tester of the store's fixes, a model. It is a rest of bug 15.
- **Shown:** the old replicas stayed cut off, and their coordinator's link to the store came back just before the
  take-over. Both releases serve stale reads for longer.
- **Cause:** it has one listing under way, whose timeout had doubled to 16 s, while the new replicas wait for 5 s.
- **Fix:** coordinators no longer list anything. The replicas' [read lease](../read-lease.md) ends before the take-over does.
- **Test:** `test_replicas_that_are_cut_off_from_everything_stop` in tests/integration/store/test_take_over.py.
