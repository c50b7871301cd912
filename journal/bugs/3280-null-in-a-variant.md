# 3280. A NULL in a Parquet `VARIANT` ended the coordinator

- **Found by** the tester of clients and outside tools, a model.
- **Shown:** with a file that Spark 4.1 wrote on its defaults.
- **Cause:** DuckDB decoded the bytes of a shredded object's row that has none. It also trusted every size and offset, and
  read the width of the keys' offsets from the wrong bits, which matters from 256 bytes of keys on.
- **Fix:** the patch `parquet-variants-keep-their-values` mends both, and walks each value's bytes before they are decoded.
- **Not taken:** refusing such columns, which 0.3.0 loaded as JSON.
- **Cost:** a value that is nested over 200 deep is refused.
- **Test:** `test_null_among_shredded_objects` and the next two, in tests/integration/loads/test_files_of_other_writers.py.
