# 7454: two dashes or a quoted name make `PUBLISH` refuse (open)

- **Found by** the tester of publications, a model.
- **How it shows.** A transaction leaves a row in doubt, and has `--` in a statement's last line, or `INSERT ... VALUES` for a table whose name
  needs quotes. `PUBLISH` gets `40001` though an ID tells the rows apart. Release 0.5.0 publishes.
- **Cause.** The history joins statements on one line and does not quote the name, so `UnassignedColumns` cannot trust the text.
  The commit should record its assigned columns.
- **Tried.** Nothing yet.
- **Test.** `test_a_comment_does_not_bring_a_conflict` in test_published_transactions.py is expected to fail.
