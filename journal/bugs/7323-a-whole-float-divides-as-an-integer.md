# A whole float from asyncpg divides as an integer

- **Found by** the tester of the fixes to SQL, a model.
- **Shown:** `SELECT $1 / $2` with 1.0 and 4.0 gives 0, and `exp(-$1 * age / 30)` with 1.0 divides integers. PostgreSQL refuses both. Release 0.5.0 did not give these values.
- **Cause:** since the fix of 7067, an untyped parameter acts as it is written, also under a sign and beside another. By our reading, asyncpg sends 1.0 just as it sends 1.
- **Open.** No fix was tried. Undoing that part would bring back the fraction in `qty / -$1` with a true integer. Refusing a division that only such parameters make an
  integer one would end both.
- **Test:** `test_a_whole_float_of_asyncpg_does_not_divide_as_an_integer` in tests/clients/test_python.py is expected to fail.
