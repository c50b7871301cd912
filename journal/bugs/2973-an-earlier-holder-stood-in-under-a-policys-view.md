# A reader's table that once had the name stood in under a policy's view

- **Found by** the tester of the fixes to access, a model.
- **Shown:** after the real table was dropped, she renamed hers back and chose her rows. 0.3.0 has it too.
- **Cause:** `Tables::Bind` took the name's age from the table's own earlier binding, though others had held it since.
- **Fix:** only the name's last holder continues it. So an `UNDROP` after a stranger has come and gone needs the view made
  again.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
