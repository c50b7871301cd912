# The same words passed for the same condition

- **Found by** the tester of the fixes to access, a model.
- **Shown:** after a look-up table's columns swapped names, the past before a rebuild showed rows that are hidden today.
- **Cause:** `MeaningOf` left out what the words had been bound to.
- **Fix:** none yet. Comparing `found` too closed the past after every plain rebuild with a subquery in its policy, so that
  was undone. Only the names in it that a tie has changed should count.
- **Test:** expected to fail in tests/integration/access/test_rebuilds_and_drops.py.
