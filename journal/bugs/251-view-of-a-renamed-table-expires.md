# 251. A view's past expires before that of its renamed table

- **Found by** the tester of transactions and the past, a model.
- **Shown:** `72000` for a replaced view, if its table's retention had been raised, and the table renamed before the
  view was replaced.
- **Cause:** the fix of bug 100 looks a view's sources up at its last version alone, when the name is free.
- **Fix:** every table or view counts that had a source's name at any version of the view that is still kept.
- **Cost:** each round looks once at all holders of each such name.
- **Test:** the last three cases of `test_a_view_keeps_its_past_as_long_as_its_tables_do` in
  tests/integration/queries/test_view_meaning.py.
