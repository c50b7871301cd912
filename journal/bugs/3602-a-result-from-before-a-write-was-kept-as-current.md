# 3602. A result from before a write served the queries after it

- **Found by** the tester of faults, a model.
- **Shown:** a query ran, a write committed, and the same query came again. Every client then got the old result until the
  table changed. It took a scan of over 100,000 files, or `force_exchange`. 0.3.0 has it too.
- **Cause:** such a scan lists its files after its reads are announced. The announced copy held at the new version, and noted
  that in a cell that it shared with the complete reads.
- **Fix:** every copy has its own cell.
- **Test:** tests/unit/sql/table_reads_test.cpp.
