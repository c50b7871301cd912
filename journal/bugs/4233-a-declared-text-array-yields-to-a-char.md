# 4233. A declared `text[]` loses its trailing spaces beside a `char(n)`: open

- **Found by** the tester of the fixes to SQL, a model. The fix of [4230](4230-a-described-array-missed-its-char-rows.md) caused it.
- **Shown:** `c >= ALL($1)` with `{"ab "}` is true for `ab`. It is false in PostgreSQL and 0.3.0. `= ANY` and `<> ALL` now ignore the spaces
  over 10,000 elements too, as they already did in shorter arrays.
- **Cause:** `TypeUnspelledTexts` makes the elements a `varchar`, which yields to a `char(n)`. It does not know what was declared.
- **Tried:** only reading the code. Time ran out before a fix could be built. The fix of 4230 stays, since that bug deleted rows that were to be kept.
- **Left to try:** describe an untyped array that first meets a `char(n)` as `bpchar[]`, then restore the branch that ebea6bde took out.
  `KindOfElements` can tell which those are. `RequireDescribedTypes` compares a binary value's described type with `Signature::Parameter::oid`,
  so a change to `Engine::Describe` alone would refuse binary arrays.
- **Test:** three cases of `test_a_declared_text_array_keeps_its_spaces_beside_a_char` in tests/differential/test_declared_parameters.py are expected to fail.
