# 2027. A binary array lost its lower bound

- **Found by** the tester of clients, a model.
- **Shown:** `($1)[1]` of `[0:1]={10,20}` was 10.
- **Cause:** `SplitBinaryArray` dropped the first index.
- **Fix:** it refuses any but 1, as the text form does. A binary `COPY` uses the same function.
- **Test:** `test_an_array_that_does_not_start_at_1_is_refused` in tests/differential/test_declared_parameters.py.
