# 3813. A swap that was undone closed the past

- **Found by** the tester of the fixes to access, a model.
- **Shown:** a protected table was swapped in by mistake, and out again. After the next `CREATE OR REPLACE` or `UNDROP`, the earlier past got
  `42501`. No release had it.
- **Cause:** by the rule of bug 3560, a name's last protected holder counted for ever.
- **Fix:** dropped holders stop counting once an earlier one, or its heir, has got the name back. That also opens the tables before that one.
- **Test:** in tests/integration/access/test_exchanged_names.py.
