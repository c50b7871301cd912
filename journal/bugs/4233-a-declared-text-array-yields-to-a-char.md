# 4233. A declared `text[]` lost its trailing spaces beside a `char(n)`

- **Found by** the tester of the fixes to SQL, a model. The fix of [4230](4230-a-described-array-missed-its-char-rows.md) caused it.
- **Shown:** `c >= ALL($1)` with `{"ab "}` was true for `ab`. It is false in PostgreSQL and 0.3.0. `= ANY` and `<> ALL` ignored the spaces too.
- **Cause:** every array of texts was described as `text[]`, and JDBC goes on to declare what it was told. So a declared `text[]` had to be read
  like literals, or padded values would have missed their rows.
- **Fix:** the signature has the kind of an untyped array's elements, as in [4193](4193-an-array-lost-its-first-type.md), and describes it as
  `bpchar[]`, `varchar[]` or `text[]`. A declared `text[]` then means what a cast to it means.
- **Wrong guess:** in `coalesce($1, codes)`, the parameter's sample counted as a `text[]`. It is now left out of the choice that gives the type.
- **Checked:** 363 statements against PostgreSQL, each with the array untyped, declared, declared as described, and binary. 129 had other
  rows before, and none has now. An array that is only stored is still described as `text[]`, which stores the same.
- **Not changed:** a single declared `text` is read like a literal, as the manual says.
- **Test:** `test_a_declared_text_array_keeps_its_spaces_beside_a_char` and the one before it, in tests/differential/test_declared_parameters.py.
- **Cost:** a statement that may have a `char(n)` is bound once more if it has untyped arrays of texts without a cast. There, `= ANY` is no list of
  constants, and so prunes no files as one, for a declared `text[]` with a trailing space, or for an array that is declared as the `bpchar[]` that it was described as.
  By reading, a request with an ID that sent such an array untyped and in binary has another digest than in 0.3.0, so its repeat across the upgrade is refused.
