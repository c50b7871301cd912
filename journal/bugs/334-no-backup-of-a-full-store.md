# 334. A store that took no writes could not be backed up

- **Found by** the tester of the operator's tools, a model.
- **Shown:** `backup` failed with "could not open its lease", though queries ran. Also, a backup or restore that was
  killed after its last PUT got "the target is not empty" when it was run again.
- **Cause:** a pin waits for a lease, which takes a slot. Neither command knew its own finished copy.
- **Fix:** after 10 s without a lease, the backup goes on without one, and pins its version if it gets one later. IDs are
  not used twice, so a file that is collected meanwhile can only fail it. A restore was also made to accept its own
  finished copy; that was undone (bug 384).
- **Second fix:** a restore accepts its finished copy only after reading all of it. The target must have the claim, the
  marker, a checkpoint that loads, every table file intact, and no key that a restore does not write, such as a seal or a
  witness. It writes nothing there, and refuses any other target as before.
- **Still refused:** a backup to a place that has a finished one, now with that one's version. It may be meant as a new
  backup, and a nightly job must not report success for last night's. What an interrupted run left there stays.
- **Test:** `test_a_store_that_takes_no_writes_is_backed_up` in tests/integration/store/test_backup.py.
  `test_a_restore_that_was_killed_after_its_last_write_can_be_run_again` damages and deletes each kind of object in turn.
