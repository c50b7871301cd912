# 2911. A stored `array_agg` of `char(n)` was refused in set operations

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `TABLE g EXCEPT TABLE g` got `0A000`, as did `list_sort` and a table made from its elements. 0.3.0
  answered.
- **Cause:** since the fix of bug 2562 the column is a `bpchar[]`, as in PostgreSQL, so later values may have any
  padding. Set operations would tell those apart, and no column could be a `bpchar`.
- **Fix:** a set operation compares trimmed keys, by the rewrite that places already had (`keyed_sets.h`). A `bpchar` column
  stores each value's padding, so `coalesce(code, 'n/a')` makes a column too.
- **What failed:** a correlated subquery then ran once for each padding of one value, and gave two rows. It did so before for
  an unnested element. Such a column is now trimmed before it is passed inwards.
- **Still refused:** `EXCEPT ALL`, `INTERSECT ALL` and `greatest` of such arrays.
- **Cost:** a `bpchar` column is trimmed wherever it is read, so it prunes no files.
- **Test:** tests/dialect/cases/uneven_padding.sql, and the last test of tests/dialect/test_text_lengths.py.
