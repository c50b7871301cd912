# 7122. A write commits after the table that its policy reads has changed

- **Found by** the tester of the record of requests, a model.
- **Shown:** after her row in `who_sees` was deleted, a user's open transaction still changed that store's rows, and
  committed.
- **Cause:** a commit checks only the reads of the tables that it changes.
- **Open:** nothing was built. Sending the policy's tables as reads is one line, but they are noted whole. Every bound
  write would then get `40001` from any commit to them, and one whose policy reads a table that is being loaded could
  never commit. The fix needs the subquery's conditions, or a comparison of its rows at the commit.
- **Test:** `test_a_write_does_not_commit_once_its_policys_table_has_lost_her_row` in
  tests/integration/access/test_revocations.py, which is expected to fail.
