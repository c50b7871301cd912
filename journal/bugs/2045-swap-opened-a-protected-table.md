# 2045. A table that was renamed into a protected one's place opened all its rows

- **Found by** the tester of the manual's caveats, a model.
- **Shown:** after a rebuild as dbt does it, a reader with a grant on the schema saw every row.
- **Cause:** a schema's grant covers a name at once, and policies belong to a table.
- **Fix:** the commit gets `55000` (`catalog/state/protected_names.cpp`), unless it says `DISABLE ROW LEVEL SECURITY`
  for either table. A rename is refused after an earlier commit has freed the name, too.
- **Test:** `test_a_swap_does_not_open_a_table` and the next in tests/integration/access/test_policy_lineage.py.
- **Not taken:** refusing `CREATE TABLE` after an earlier commit has freed the name. Scripts commonly drop, create and
  protect a table in three commits, and reuse a staging name whose last table was protected.
- **Cost:** a dbt model with row security needs a hook that protects it in its transaction.
