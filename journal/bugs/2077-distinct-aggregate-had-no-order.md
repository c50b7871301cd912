# A `DISTINCT` aggregate had another order in each group

- **Found by** the tester of a user's work, a model.
- **Shown:** 2,000 customers with the same twelve categories had 2,000 different `string_agg(DISTINCT ...)`.
- **Cause:** PostgreSQL sorts to find the distinct values, and DuckDB hashes.
- **Fix:** an aggregate that shows its order, with `DISTINCT` and no `ORDER BY`, is ordered by its arguments.
- **Test:** tests/dialect/cases/clauses.sql.
- **Cost:** a sort of each group's distinct values, which was not measured.
- **Arguments that cannot be computed twice:** one with a subquery stayed unsorted at first, and a random one was refused. Their
  values are now collected in a list, which is sorted afterwards (`zzz-distinct-lists-are-sorted-late.patch`).
