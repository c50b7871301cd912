# `REVOKE ... ON ALL TABLES` missed a table that its transaction had dropped

- **Found by** the tester of the fixes to access, a model.
- **Shown:** the user still read its past, and the table after `UNDROP`. 0.3.0 has it too.
- **Cause:** live tables were listed as the transaction saw them, and dropped ones as they were committed.
- **Fix:** `RevokeOnDropped` counts those that the transaction drops.
- **Test:** in tests/integration/access/test_rebuilds_and_drops.py.
