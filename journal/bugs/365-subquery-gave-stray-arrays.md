# 365. A correlated subquery's arrays came from stray memory

- **Found by** the developer of answers, a model, while checking the fix of bug 245. It is older.
- **Shown:** `SELECT (SELECT a FROM f WHERE f.id = e.id) FROM e` failed with a list's length that differed from run to run,
  if `a` was a fixed-size array and some rows had no match.
- **Cause:** arrays are gathered as lists and then cast. The lists went to the matching rows' places, and the cast read
  the first rows.
- **Fix:** they are gathered side by side, cast, and then placed (gathered-arrays-own-their-memory.patch).
- **Test:** "a correlated subquery's arrays go to their own rows" in tests/answers/own_rows.sql.
