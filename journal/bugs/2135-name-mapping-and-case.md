# 2135. A name mapping missed a column that differs in case

- **Found by** the tester of outside formats, a model. `SKU` beside `sku` was loaded as NULL.
- **Cause:** DuckDB's reader adds a suffix to such a name.
- **Fix:** names and IDs come from the footer's own elements.
- **Test:** `test_a_name_mapping_tells_letter_case_apart` in tests/iceberg/test_iceberg_format.py.
