# 3741. An untyped parameter was a `char` in one use and a text in another

- **Found by** a tester, a model, as a lead. The fixer of files, a model, repeated it.
- **Shown:** with trailing spaces, `$1 BETWEEN c AND x` and `v = $1 OR c = $1` took other rows than PostgreSQL, also in a
  `DELETE`.
- **Cause:** each use read it like a literal, which adapts to its neighbour.
- **Fix:** if its first use is a comparison, that decides for all. Only a bound plan knows a `char(n)`, so the statement is
  bound once more with a mark in that place.
- **Cost:** such a statement keeps no plan if the value ends with a space.
- **Limit:** after any other first use, each use still reads a literal.
- **Test:** `test_the_first_use_of_a_text_decides_whether_its_spaces_count` in tests/differential/test_sent_by_drivers.py.
