# 143. A timeout on `sys.queries` ended the coordinator

- **Found by** the tester of overload, a model.
- **Shown:** SIGSEGV in about one of 100 such statements.
- **Cause:** the allocator threw at any allocation of a stopped statement. Protobuf counts a new element of a list
  before it makes it.
- **Fix:** the rule is stated once, at `Bears` in src/base/memory/tally.h. An allocation of up to 8 KB may wait but is
  not refused, unless DuckDB makes it. The build renames `operator new` in DuckDB's archive, so the allocator can tell.
  The loop over the query log looks for a stop itself.
- **Test:** `test_timeouts_on_reads_of_the_query_log_end_no_node` in tests/integration/limits/test_costly_statements.py.
- **Rejected:** guarding each use of protobuf, which the next caller would forget; and never refusing small allocations,
  which would leave DuckDB's trees unbounded.
- **Still by convention:** a string over 8 KB must enter a repeated field by a move. All present uses under a statement
  do.
