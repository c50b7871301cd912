# The query history of 0.5.0 stays for 30 days after the upgrade, whatever the flag

- **Found by** the tester of the fixes to clients and the history, a model. No release has it.
- **Shown:** under `--query-history 10s`, a statement of 0.5.0 was still shown 25 s after a newer one had gone.
- **Cause:** the fix of 7040 lets no node's flag shorten what others have saved. Segments of 0.5.0 do not say under which flag they were saved, so they get at least the default.
- **Open.** No fix was tried. Taking the first node's flag would bring 7040's loss back for a mistyped one, so the coordinators would have to agree on it first.
- **Test:** `test_it_goes_no_later_than_newer_statements` in tests/stored_formats/test_stored_query_history.py is expected to fail.
