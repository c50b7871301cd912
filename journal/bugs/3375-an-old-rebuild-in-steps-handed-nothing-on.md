# A rebuild that 0.3.0 did in several commits handed no place on

- **Found by** the tester of the fixes to access, a model.
- **Shown:** after the upgrade, a stranger under its spare name closed its past, as in bug 2971.
- **Cause:** an old checkpoint's names do not say who gave them, and only an `ADMIN` can hand a place on.
- **Fix:** the history says which renames were an administrator's. Others stay in doubt, so that more tables count, and never fewer.
- **Test:** the sample `collected` in tests/stored_formats/test_stored_policies.py.
