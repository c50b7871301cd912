# 3664. A declared JSON parameter was read as its neighbour's array

- **Found by** the tester of drivers, a model.
- **Shown:** `jsonb_build_object('tags', tags, 'items', $1)` stored an array of strings. A `json` that filled a `jsonb` first
  lost its spelling in a second column. 0.3.0 has both too.
- **Cause:** JSON yields to a nested use, and bug 3662 saw one where there was none.
- **Fix:** that of bug 3662, also for rows. A parameter that is stored in two types does not yield.
- **Test:** `test_a_declared_type_holds_beside_a_column` in tests/differential/test_sent_by_drivers.py.
