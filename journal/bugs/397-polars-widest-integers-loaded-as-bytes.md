# 397. Polars' integers of 128 bits loaded as bytes

- **Found by** the tester of connectors, a model, as a lead.
- **Shown:** an `Int128` column became a `BLOB` in a new table.
- **Cause:** Polars stores 16 plain bytes, and only Arrow's schema in the footer says that they are a number.
- **Fix:** such a leaf is a `HUGEINT` or `UHUGEINT` (src/load/sources/parquet_footer.cpp). A `BLOB` column still gets the bytes, so
  that tables made by earlier loads go on taking such files.
- **Test:** `test_polars_widest_integers_are_numbers` in tests/integration/loads/test_load_values.py, with the schema that
  Polars 1.44 wrote.
