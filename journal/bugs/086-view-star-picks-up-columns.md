# 86. A view's `*` picked up later columns

- **Found by** the tester of writes and versions, a model.
- **Shown:** After `ADD price`, a view of a join showed the new column in place of the other table's, and `DISTINCT *`
  gave duplicates.
- **Cause:** Only the outermost list of names was fixed. Stars, `#2`, alias lists, `NATURAL JOIN` and unqualified names
  were resolved anew at each read.
- **Fix:** Rewriting the text would have needed a case for each of those. Instead a view stores the columns that each
  source had, and its query is shown just those, in that order (src/sql/bind/view_sources.cpp,
  duckdb/patches/view-scopes.patch). A column that is gone keeps its place, and fails the query only if the plan needs
  it.
- **Earlier releases' views** have no such record. When this release opens its first lease, the catalog notes which
  columns each name had when each view was made, as far as retention still tells, and otherwise those it has then
  (src/catalog/tables/old_view_sources.cpp). Rewriting the views was rejected: it makes versions, races with `ALTER`, and
  misses their past. Reading the tables' past at each query would work only until that expires.
- **Cost:** Checkpoints hold those names and types until the last such view is forgotten.
- **Left:** A column that was added before the upgrade, and whose earlier definition had expired, cannot be told from
  the others. Such a view keeps the reading that it had at the upgrade.
- **Test:** tests/integration/queries/test_view_meaning.py and tests/stored_formats/test_stored_views.py.
