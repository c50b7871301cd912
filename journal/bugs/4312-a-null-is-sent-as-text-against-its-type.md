# 4312. A NULL that has a type is sent as text (open)

- **Found by** the tester of the late fixes, a model, while trying that of [4023](4023-a-null-column-was-an-integer.md).
- **Shown:** `n + NULL` of a `numeric` and `a[NULL]` of an `int[]` arrive as `text`. 0.3.0 sends the first as an `integer`, which is wrong too.
  The NULL column of a view of 0.3.0 is listed as `integer`, and sent as `text`.
- **Cause,** inferred: the binder makes a bare NULL of such an expression, which `WithNullAsText` cannot tell from a written one.
- **Fix:** none has landed.
- **Test:** none.
