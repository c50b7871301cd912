# 2125. `ONLY_NEW` doubled a table after an upgrade

- **Found by** the tester of loads from the store, a model. It loaded again what 0.2.0 had loaded, unless `MARK_LOADED`
  had run first.
- **Cause:** that release recorded no objects, and no record was taken for no load.
- **Fix:** loads now log their fingerprints inverted, so plain ones are of an earlier release. If such a load read an
  object's content and recorded nothing, `ONLY_NEW` gives `55000`.
- **Limit:** the first release logged no fingerprints, only the last 250,000 are kept, and they stay with a table's ID.
  The log does not tell tables of 0.2.0 from those of 0.3.0, so refusing all old tables would stop feeds that work.
- **Test:** `test_only_new_does_not_load_again_what_an_earlier_release_left_unrecorded` in
  tests/stored_formats/test_old_requests.py.
