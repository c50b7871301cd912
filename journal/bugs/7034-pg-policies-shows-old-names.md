# 7034. `pg_policies` shows a column's old name

- **Found by** the tester of plain use, a model.
- **Shown:** after two renames, `qual` named another column than the one that the policy tests.
- **Cause:** the listing gives the text as it was written.
- **Open:** nothing was built. A condition records which columns it uses, but not where its text names them, and inside
  a subquery a word may mean either table's column. Replacing words would so show a wrong condition at times. The fix
  needs the places from the binder, as views have them for their tables.
- **Test:** `test_the_catalog_shows_a_condition_with_todays_names` in tests/integration/access/test_policy_meaning.py,
  which is expected to fail.
