# 10. Damage to a spill file changed an answer

- **Found by** the tester of the core under stress, a model.
- **Shown:** with one bit flipped in each of DuckDB's temporary files, a window's sums changed in 8 answers of 8.
- **Cause:** DuckDB does not check those files.
- **Fix:** no patch was needed. Every instance gets a file system that remembers an XXH3 for each piece that is written
  at an offset, which only spilling does, and checks it when the piece is read. That is before DuckDB decompresses a
  block or believes its stated size. Damage gives `XX001`.
- **Cost:** a map entry for each spilled block. The time was within the noise; see
  [bug 9](009-table-files-had-no-checksum.md).
- **Test:** `test_a_spill_changes_no_answer` in tests/integration/failures/test_damaged_scratch.py.
