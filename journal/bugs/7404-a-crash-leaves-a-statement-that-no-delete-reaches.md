# 7404. After a crash, no `DELETE` reaches a statement that only `sys.queries` has

- **Found by** the tester of clients, a model, as a further case of [7044](7044-a-deleted-statement-stayed-in-a-folder.md).
- **Shown:** a coordinator crashed between 1 and 10 s after a statement. Its successor showed the statement in
  `sys.queries`, and a `DELETE` from the history took no row and left it there.
- **Cause:** the folder is written each second and the store every 10 s. A deletion makes coordinators forget only the
  statements that it has found in the store.
- **Open.** No fix was tried. At a deletion, and at a start that follows one, a coordinator could forget those
  statements of its earlier processes that the stored history lacks. That would mend 7262 too, if `sys.queries` waited
  for it.
- **Test:** `test_a_deletion_reaches_a_statement_that_a_crash_has_left_only_in_the_folder` in
  tests/integration/store/test_query_history_under_faults.py is expected to fail.
