# 3831. An untyped parameter that first meets a `char` is still a literal elsewhere

- **Found by** a tester of the fixes of SQL, a model, while trying that of bug 3741. 0.3.0 differs from PostgreSQL too.
- **Shown:** with `'ab'`, `c = $1 OR v = $1` misses a `varchar` that holds `'ab '`. With `'ab '`,
  `SET c = coalesce($1, c), x = coalesce($1, x)` stores the space in `x`. To PostgreSQL both parameters are `bpchar`.
- **Cause:** `TypeSpacedTexts` gives it one type only if its own value ends with a space, and its first use is a comparison.
- **Fix:** the first use is now asked for any value if the statement may hold a `char`, and may also be a choice, a cast, a call or a
  side of a set operation (`kind_of_text.cpp`). For a choice or a cast, the plan is asked for its type as `pg_typeof` would be.
  Of 1,944 statements (36 first uses, 18 later ones, 3 values), 197 differed from PostgreSQL before, and none does now.
- **Found on the way:** `v IN ('ab'::char(4), 'z')` ignored a `varchar`'s spaces, though PostgreSQL makes such a list `varchar`.
  And an error of DuckDB's own in the marked binding was not caught, so the client got it. Both are mended.
- **Cost:** a statement with a `char` and an untyped text in several uses is bound once more for each such parameter. It keeps no plan
  if that is a `bpchar`, or is among the values of a choice. Like a declared `bpchar`, it then gets `0A000` where its padding would have
  to pass `EXCEPT ALL` or a recursion.
- **Test:** `test_any_first_use_of_a_text_decides_for_the_others` and its neighbours in tests/differential/test_sent_by_drivers.py.
