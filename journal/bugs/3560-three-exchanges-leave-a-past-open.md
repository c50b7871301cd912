# 3560. Three exchanges of names leave a past open (open)

- **Found by** the tester of the last fixes, a model, in one of 373 sequences of renames, while trying the fix of bug 3510.
- **Shown:** the same two tables exchanged names three times by way of one passing name, and each rename committed alone.
  `staging` was dropped. A later policy on `sales` left all rows of the first version readable. With one exchange, one transaction
  for each, or a new passing name each time, that read gets `42501`. 0.3.0 leaks in all four cases.
- **Cause,** from the code: the older table returns to the passing name, so `Successions::Regain` erases its place `sales`, which
  only the next commit would fill.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/access/test_neighbours_of_late_fixes.py.
