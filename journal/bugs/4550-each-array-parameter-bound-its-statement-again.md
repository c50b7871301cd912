# 4550. Each untyped array of texts bound its statement again

- **Found by** the tester of the fixes to SQL, a model. The fix of [4193](4193-an-array-lost-its-first-type.md) caused it, and no release had it.
- **Shown:** in a table with a `char(n)`, `SET tags = CASE WHEN id = $1 THEN $2 ...` for 400 rows took 8 s for 0.04 s.
- **Cause:** the statement was copied, and without a cast also bound, for each such parameter.
- **Fix:** one copy has a labelled mark for every use, and the operands of one expression share theirs.
- **Test:** `test_thousands_of_untyped_arrays_get_their_kinds_together` in tests/differential/test_declared_parameters.py.
