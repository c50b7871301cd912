# 3443. The extreme of rows with a `char(n)` and a `jsonb` loses its padding

- **Found by** the tester of the dialect's fixes, a model, while trying that of bug 3436. 0.3.0 is right.
- **Shown:** `max(ARRAY[ROW(code, doc)])::text` has `a` without its spaces. With an integer for `doc` it has them.
- **Cause:** unknown, and no fix was tried. Such rows are compared by a form, whose padding that fix began to follow.
- **Fix:** an `arg_min` or `arg_max` by a comparison form counts as a choice, which keeps the padding.
- **Still refused:** `greatest` and `array_agg(DISTINCT)` of such rows.
- **Test:** tests/dialect/cases/uneven_padding.sql.
