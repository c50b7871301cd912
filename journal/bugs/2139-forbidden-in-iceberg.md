# 2139. An Iceberg export wrote what the format forbids

- **Found by** the tester of outside formats, a model. PyIceberg read 24:00 as midnight, and could not open a table with
  a column `a.b` beside a struct `a`.
- **Cause:** only types were mapped. DuckDB also gives every wide decimal 16 bytes.
- **Fix:** such names get `0A000`, and infinity a notice. On 24:00 the export starts over with its times as text, as it
  does for a large `HUGEINT`. With the patch `parquet-decimals-take-the-fewest-bytes`, exports have the format's widths.
- **Test:** `test_an_export_refuses_what_the_format_forbids` in tests/iceberg/test_iceberg_format.py.
