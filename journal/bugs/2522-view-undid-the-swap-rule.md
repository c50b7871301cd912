# 2522. A view in between undid the rule for swaps

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** a view took a protected table's name, and an open table then took the view's. `DISABLE` and `ENABLE` in one
  transaction passed too.
- **Cause:** [2045](2045-swap-opened-a-protected-table.md) asked only about the name's last holder.
- **Fix:** it passes over views, and `ENABLE` takes a `DISABLE` back. A view may still take the name, since its reader
  needs a grant on its tables.
- **Test:** `test_a_swap_does_not_open_a_table` in tests/integration/access/test_policy_lineage.py.
