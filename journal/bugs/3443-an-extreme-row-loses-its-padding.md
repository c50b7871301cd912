# 3443. The extreme of rows with a `char(n)` and a `jsonb` loses its padding (open)

- **Found by** the tester of the dialect's fixes, a model, while trying that of bug 3436. 0.3.0 is right.
- **Shown:** `max(ARRAY[ROW(code, doc)])::text` has `a` without its spaces. With an integer for `doc` it has them.
- **Cause:** unknown, and no fix was tried. Such rows are compared by a form, whose padding that fix began to follow.
- **Test:** tests/dialect/cases/uneven_padding.sql, expected to fail.
