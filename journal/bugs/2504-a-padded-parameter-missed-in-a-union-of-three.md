# 2504. A padded parameter missed its row in a union of three

- **Found by** a tester of these fixes, a model. It is the rest of bug 2024.
- **Shown:** `MERGE ... USING (SELECT $1 UNION ALL SELECT $2 UNION ALL SELECT $3)` doubled a `char(n)` key if the padded
  `varchar` came third.
- **Cause:** only a value that ended in a space got its type, so the first two united to `text`.
- **Fix:** if one needs its type, all get theirs.
- **Test:** `test_one_padded_varchar_gives_all_their_type` in tests/differential/test_declared_parameters.py.
