# 2804. A reader's table stood in under a policy's view

- **Found** as a lead by an earlier tester or fixer, and repeated by the fixer of access, both models.
- **Shown:** a policy read a view of the dialect `duckdb`. Once that view's table was dropped or renamed, a bound user
  made one of that name, and chose her rows.
- **Cause:** such a view finds its tables by name.
- **Fix:** the catalog notes since when a name has passed only from one holder straight to the next, or back to the
  same, which takes `ADMIN` on the holder. In a policy, a view gets `42P01` for a name that has been free since it was
  made.
- **Rejected:** refusing such views in policies, as upgraded databases default to that dialect.
- **Cost:** a job that drops and creates the look-up table in two transactions must create the view again.
- **Test:** `test_a_readers_table_does_not_stand_in_under_a_policys_view` in
  tests/integration/access/test_taken_names.py.
