# 225. After an upgrade, `up` failed on a saved duration without a unit

- **Found by** a tester of the operator's tools, a model.
- **Shown:** `up` said only "Run with --help for more information".
- **Cause:** The fix of bug 174 refused the bare number that 0.1.0 had saved, and `up` quoted only the node's last line.
- **Fix:** A saved bare number keeps its meaning of seconds, and `up` quotes the line that names a refused flag.
- **Test:** `test_saved_flags_of_an_earlier_release_work_or_are_named` in tests/integration/failures/test_lost_folders.py.
