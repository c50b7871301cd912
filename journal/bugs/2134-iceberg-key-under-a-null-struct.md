# 2134. An Iceberg delete took a default under a NULL struct

- **Found by** the tester of outside formats, a model. Live rows were left out.
- **Cause:** a key that a file lacks was projected as a leaf alone, without its structs.
- **Fix:** keys keep their paths, and such a key is taken out of its column's own projection.
- **Test:** `test_a_key_is_null_where_its_struct_is` in tests/iceberg/test_iceberg_format.py.
