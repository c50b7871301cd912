# The fix of bug 2080 failed an `INSERT` that left out a `varchar(n)[]` column

- **Found by** the tester of that fix, a model.
- **Shown:** `INSERT INTO posts (id) VALUES (1)` got `XX000`.
- **Cause:** the binder replaces a call on a constant NULL by a NULL of the declared result, which is text, before the
  function's own binding can make that an array.
- **Fix:** `Fitted` gives that NULL the array's type.
- **Test:** tests/dialect/cases/inferred_types.sql.
