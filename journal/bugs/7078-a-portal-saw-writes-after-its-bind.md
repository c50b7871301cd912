# An open portal saw writes that followed its Bind

- **Found by** the tester of leads, a model.
- **Shown:** outside `BEGIN`, or unnamed under `READ COMMITTED`, a portal gave 0 rows for the 3 at its opening.
- **Cause:** the snapshot was taken only for named portals inside `BEGIN`.
- **Fix:** it is taken whenever a BindComplete leaves before its portal has run. Both exceptions are gone.
- **Cost:** none for a Bind that comes with its Execute.
- **Test:** `test_a_portal_sees_no_write_that_follows_its_bind`.
