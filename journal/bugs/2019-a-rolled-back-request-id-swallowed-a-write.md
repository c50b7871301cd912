# 2019. An ID whose `SET` was rolled back swallowed a write

- **Found by** a reader of the journal, a model. It is the rest of bugs 362 and 431.
- **Shown:** a job set its ID in a transaction that was rolled back. The connection's next user committed an equal
  `INSERT` under it, and the job's next try was acknowledged as a repeat.
- **Cause:** the setting outlived the rollback of its `SET`, so that a loop which set it once stayed covered.
- **Fix:** after that rollback, also one to a savepoint, nothing tells the job's next try from a stranger's write. So the
  next write gets `25000`. Bug 2500 settled when that resets the setting.
- **Rejected:** `22023`, which invites a new ID; class 55, which psycopg counts among the errors that loops try again,
  and then without an ID; and a refusal of every write without end, which would ruin a pooled connection.
- **Cost:** a loop that sets its ID only inside its first try must now set it in each.
- **Test:** `test_an_id_whose_set_was_rolled_back_covers_no_other_write` in
  tests/integration/sessions/test_request_ids.py.
