# 3832. Constants of text in a `ROLLUP` key are matched otherwise than in PostgreSQL

- **Found by** a tester of the fixes of SQL, a model, while trying that of bug 3438.
- **Shown:** under `GROUP BY w, ROLLUP (coalesce(w, 'x'::text))`, `coalesce(w, 'x')` keeps its value in the totals.
  `concat(w, 1)` is NULL in those of `concat(w, '1')`, where 0.3.0 is right.
- **Cause:** by reading, `WithoutConstants` keeps every cast to text, also that of a constant. And `TraitsOfConstants` does not
  keep the type of a constant that a function such as `concat` takes as it is.
- **Fix:** `concat` and `format` keep their constants' types.
- **The cast to text** is refused with `0A000`, by the last rule of bug 3438. Beside a `char(n)` it changes the answer (bug 3345), and
  the binder cannot tell that type from `text`.
- **What failed:** ignoring the cast outside comparisons. It also decides the type of `CASE`, `least` and `ARRAY[...]` beside a `varchar`.
- **Test:** two statements in tests/dialect/cases/group_keys.sql.
