# 1180. An undropped table lost the derived files that it had not declared

- **Shown:** drop a clone, wait for a collection, and `UNDROP` it. Its queries read rows, though its source still had a summary
  of the same files. What Varve had chosen for any table was lost alike. No answer was wrong, and no release had it.
- **Cause:** a collection released a dropped table's claims, and only declarations are kept with the table.
- **Fix:** claims last until the table expires. Parts still go as soon as no live table claims them, and are then built again.
- **Test:** `test_an_undropped_clone_has_its_files_again` in tests/integration/derived/test_upkeep.py.
