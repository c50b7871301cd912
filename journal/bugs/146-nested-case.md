# 146. A nested `CASE` of 1 KB filled the coordinator

- **Found by** the tester of overload, a model.
- **Shown:** 3 GB and growing, at a flag of 1 GB.
- **Cause:** DuckDB copies the operand for each `WHEN`, and parsing belonged to no statement.
- **Fix:** parsing has an account of memory, so any tree that outgrows the node gets `53200`. An operand of over 5,000
  nodes is computed once and passed to a lambda (weighty-operand-is-computed-once.patch), so this statement is answered,
  in 28 MB.
- **Test:** two tests in tests/integration/limits/test_costly_statements.py.
- **Cost:** the branches of a `CASE` with such an operand are in a lambda, and so cannot hold a subquery.
