# 772. A binary COPY wrote arrays of arrays as JSON (fixed)

- **Found by** a model, while it fixed bug 570.
- **Cause:** PostgreSQL's format cannot hold a ragged list, so the whole column stayed JSON.
- **Fix:** each value decides. A rectangular one has PostgreSQL's bytes, and a ragged one is text, which PostgreSQL
  refuses. A load tells them apart by the first byte, so files of 0.2.0 and of DuckDB's dialect still load.
- **Of the same kind:** `int[2][2]` was sent as JSON, in results too.
- **Test:** tests/dialect/test_dimensions.py.
