# The same words passed for the same condition

- **Found by** the tester of the fixes to access, a model.
- **Shown:** after a look-up table's columns swapped names, the past before a rebuild showed rows that are hidden today.
- **Cause:** `MeaningOf` left out what the words had been bound to.
- **First try:** comparing all of `found` closed the past after every plain rebuild with a subquery, and was undone.
- **Fix:** `OpenSameRows` compares what the words stand for today: the table's own columns by the links of bug 2972, each
  source's columns, the roles and the time zone. When a condition is made, it notes what it cannot depend on: the zone, or
  columns that it does not name. All else counts. The order of policies, and those for writes, no longer do.
- **Of the same kind:** the same words in another time zone, over columns that an alias list takes by position, and after the
  successor's own columns had swapped names.
- **Left:** another spelling counts as another condition, which docs/security.md now says.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
