# 3831. An untyped parameter that first meets a `char` is still a literal elsewhere

- **Found by** a tester of the fixes of SQL, a model, while trying that of bug 3741. 0.3.0 differs from PostgreSQL too.
- **Shown:** with `'ab'`, `c = $1 OR v = $1` misses a `varchar` that holds `'ab '`. With `'ab '`,
  `SET c = coalesce($1, c), x = coalesce($1, x)` stores the space in `x`. To PostgreSQL both parameters are `bpchar`.
- **Cause:** `TypeSpacedTexts` gives it one type only if its own value ends with a space, and its first use is a comparison.
- **Open.** No fix has been tried.
- **Test:** the two with `READ_AS_LITERAL` in tests/differential/test_sent_by_drivers.py, which are expected to fail.
