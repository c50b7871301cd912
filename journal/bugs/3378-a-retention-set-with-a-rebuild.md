# A retention that is set with a rebuild misses the earlier past

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `72000` after the old retention, if the longer one is set in the transaction of `CREATE OR REPLACE`. After
  `WITH (retention = ...)` there, a later `SET` of the same value does not help.
- **Cause:** not traced. The fix of bug 3311 misses these forms.
- **Fix and test:** those of bug 3461, which is the same.
