# 349. A damaged gzip page of Parquet loaded changed values

- **Found by** a developer, a model, while reading the code for bug 165.
- **Shown:** with one bit flipped in a page, the load succeeded and stored other bytes.
- **Cause:** DuckDB's reader skipped gzip's checksum. For gzip and Brotli, it also never checked that the page unpacked
  to its stated size.
- **Fix:** pages of any size in those codecs go through the unpackers of bug 165, which check both
  (duckdb/patches/parquet-with-large-pages.patch).
- **Test:** `test_gzip_s_own_checksum_must_match` in tests/integration/loads/test_large_pages.py.
- **Cost:** a checksum and two more copies of each such page, which were not measured.
