# 3600. A new user of a restored database saw another's statements

- **Found by** the tester of faults, a model.
- **Shown:** on a coordinator's old folder, `sys.queries` gave her the SQL of a user who was created after the backup. 0.3.0
  has it too.
- **Cause:** a record was matched by its user's ID alone, and a restore takes that counter back.
- **Fix:** a kept record has its database's ID, and one of another database is shown only to administrators. A record without
  an ID, as those of 0.3.0, must also match by name.
- **Cost:** a user's earlier statements show only once the restarted coordinator has read that ID.
- **Test:** `test_a_new_user_of_a_restored_database_sees_nobody_elses_queries` in tests/integration/store/test_backup.py.
