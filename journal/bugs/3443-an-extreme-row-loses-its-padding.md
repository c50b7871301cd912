# 3443. The extreme of rows with a `char(n)` and a `jsonb` loses its padding

- **Found by** the tester of the dialect's fixes, a model, while trying that of bug 3436. 0.3.0 is right.
- **Shown:** `max(ARRAY[ROW(code, doc)])::text` has `a` without its spaces. With an integer for `doc` it has them.
- **Cause:** such rows are compared by a form. For that, the binder turns `max` into `arg_max`, and `greatest`, `mode` or an
  aggregate with `DISTINCT` into an aggregate of a list. None of those was a listed route of padding.
- **Fix:** they are now; see also [bug 3561](3561-a-filtered-extreme-loses-its-padding.md). Rows whose `char` has no one length are refused in the latter kind, as they
  are without a `jsonb`.
- **Failed first:** with only the list functions on forms listed, `array_agg(DISTINCT)` lost the padding in silence, since it
  ends in a plain `list_aggregate`.
- **Test:** uneven_padding.sql and compared_by_form.sql, in tests/dialect/cases.
