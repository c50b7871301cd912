# 2112. A UUID's version above nine was a character's code

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** `'0'` was subtracted from a hexadecimal digit.
- **Fix:** `uuid-version-is-a-hex-digit.patch`.
- **Test:** "a UUID's version is a hexadecimal digit" in `tests/answers/spellings.sql`, which fails on 0.3.0.
- **Cost:** none.
