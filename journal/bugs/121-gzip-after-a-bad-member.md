# 121. A gzip file lost every row after a damaged member's start

- **Found by** the tester of files, a model.
- **Shown:** `COPY 1000` for a file of 3,000 rows, without a notice.
- **Cause:** `gzread` takes whatever follows a member and lacks the magic number for trailing garbage, and reports a
  clean end.
- **Fix:** `inflate`, member by member, until the file's last byte. Zeros at the end are refused too, since they are
  also what a crash leaves of a last member.
- **Test:** `test_gzip_is_read_to_its_last_byte` in tests/integration/loads/test_load_exactly.py.
