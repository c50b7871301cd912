# 3510. An exchange of names leaves a past open

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** `sales` and `staging` twice exchanged names in one transaction, and `staging` was dropped and made anew in others.
  A later policy on `sales` left all rows of the earlier versions readable. 0.3.0 has it too. A build from before the fix of bug
  3370 refused the read.
- **Cause:** the older table returns to `staging`, so `Successions::Regain` takes `sales` for a passing name. It
  erases that place, which the same commit has yet to fill.
- **Fix:** a commit first fills every place, and only then lets its tables regain their names. So the order of their IDs no
  longer matters.
- **Test:** `test_a_policy_closes_the_past_before_an_exchange_of_names`, in tests/integration/access/test_exchanged_names.py.
