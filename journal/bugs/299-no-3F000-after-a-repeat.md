# 299. A session was not told that its repeat's temporary table was gone

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** after its coordinator's pause of 10 minutes, a `DELETE` emptied the lasting table of that name.
- **Cause:** only a first commit, or a later statement, noted that the session's schema had been committed.
- **Fix:** so does a repeat that keeps its temporary tables.
- **Test:** `test_a_session_is_told_when_the_temporary_table_of_its_repeat_is_gone` in
  tests/integration/failures/test_absent_coordinator.py. It waits out the ten minutes, since no statement can drop such a schema.
