# 387. A dictionary whose commonest entry is long no longer loaded

- **Found by** the tester of the answers' and loads' fixes, a model. It came from the fix of bug 165.
- **Shown:** DuckDB's file of 1 MB got `53200` on a coordinator of 512 MB.
- **Cause:** an entry of a dictionary that stays in its file is copied for each row, and chunks were sized by the
  average entry.
- **Fix:** that of bug 386: a dictionary that fits is held, and its rows share each entry.
- **Test:** `test_a_dictionary_that_fits_is_held_and_shares_its_long_entry` in tests/integration/loads/test_large_pages.py.
