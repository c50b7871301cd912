# 2232. One NaN made a `numeric[]` parameter floats

- **Found by** the tester of clients, a model.
- **Shown:** `DELETE ... WHERE id = ANY($1)` with an ID past 2^53 and a NaN took that ID's neighbour too.
- **Cause:** NaN is read as a float, and the other elements were cast to that type.
- **Fix:** an array that mixes NaN or infinity with exact numbers gets `0A000`.
- **Not built:** allowing short numbers. A column with more digits would still be compared with them as a float.
- **Test:** `test_one_nan_does_not_make_an_array_of_numerics_floats` in tests/differential/test_declared_parameters.py.
