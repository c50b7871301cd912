# 530. A prepared `INSERT` kept its column's old type

- **Found by** a reader of the parameters' rule, a model.
- **Shown:** after `ALTER ... TYPE DOUBLE` of a `REAL`, asyncpg's cached `INSERT` still sent a `float4`, and lost digits.
- **Cause:** only a statement's result was held against its description, not its parameters.
- **Fix:** a binary value whose described type is no longer the parameter's gets `0A000`, at which drivers prepare again.
- **Test:** `test_asyncpg_prepares_an_insert_again_when_its_column_changes_type` in tests/clients/test_python.py.
