# 2241. `CREATE OR REPLACE ... CLONE` dropped the table's retention

- **Found by** the tester of the operator's tools, a model.
- **Shown:** 30 days became the source's default, so the later past was collected early.
- **Cause:** a clone took all its source's options, though `OR REPLACE` promises to keep those that are not stated.
- **Fix:** each option that the replaced table had set comes first. The commit conflicts if they have changed meanwhile.
- **Test:** `test_a_replacing_clone_keeps_the_options_that_were_set` in
  tests/integration/versions/test_what_comes_back.py.
- **Wrong guess:** that this should hold for `cluster_by` too. The files come in their source's order, so that one stays
  if it is declared.
