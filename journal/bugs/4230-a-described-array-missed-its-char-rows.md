# 4230. An array that was declared as it had been described missed its `char(n)` rows

- **Found by** the tester of the fixes to SQL, a model. The fix of [4192](4192-a-long-array-missed-its-char-rows.md) caused it, and no release had it.
- **Shown:** through JDBC, `DELETE ... WHERE code <> ALL($1)` with padded values took 3 rows for PostgreSQL's 1.
- **Cause:** that fix let a declared `text[]` keep its spaces beside a `char(n)`, as in PostgreSQL. But Varve describes that parameter as `text[]`, not
  `bpchar[]`, and the driver declares what it was told.
- **Fix:** that part is undone. The elements of a declared `text[]` are read like literals, as a declared `text` is.
- **Test:** `test_an_array_that_is_declared_as_it_was_described_finds_its_chars` in tests/differential/test_declared_parameters.py.
- **Cost:** beside a `char(n)`, their trailing spaces count only under a written `$1::text[]`. In PostgreSQL they always do.
  The fix of [4233](4233-a-declared-text-array-yields-to-a-char.md) has since replaced this one.
