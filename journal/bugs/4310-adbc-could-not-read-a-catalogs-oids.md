# 4310. ADBC could not read a catalog's OIDs

- **Found by** the tester of the last fixes, a model.
- **Shown:** `SELECT oid, typname FROM pg_type` failed with "Expected field with 4 bytes but found 8". No release had this.
- **Cause:** the fix of 4021 described such a column as `oid`, but left it an `int8` in every `COPY`. ADBC describes a query, and
  then reads it by a binary `COPY`.
- **Fix:** a binary `COPY` has the described types.
- **Test:** `test_a_binary_copy_has_the_described_types` in tests/dialect/test_sent_types.py.
