# 384. A restore reported success on a copy that could not start

- **Found by** a tester of the latest fixes, a model. The fix of bug 334 caused it.
- **Shown:** a restored prefix had a damaged checkpoint, or had been used and had lost its log. `restore` to it exited with
  0 and mended nothing.
- **Cause:** the claim, the first marker and the lack of slots were taken for a whole, unused copy.
- **Fix:** that part of 334 is undone. A target with the first marker is refused as not empty, as before.
- **Cost:** a restore that was killed after its last PUT was refused when run again, until the second fix of bug 334.
- **Test:** `test_a_finished_restore_is_not_taken_for_a_new_one` in tests/integration/store/test_backup.py. It replaces the test
  of the undone behaviour.
