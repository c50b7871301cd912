# 2116. json_tree WITH ORDINALITY was an internal error

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the ordinality's number among all columns was taken for its position among those in use, and the function was
  asked for it as if it were its own.
- **Fix:** `ordinality-among-projected-columns.patch` finds the position, for any lateral function.
- **Test:** "a document's nodes are numbered, whichever columns are used" in `tests/answers/json_keys.sql`, which fails on
  0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
