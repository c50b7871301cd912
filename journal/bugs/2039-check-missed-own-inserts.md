# 2039. `WITH CHECK` missed the transaction's own inserts

- **Found by** the tester of grants and policies, a model.
- **Shown:** a line of an order that the transaction had just closed was committed, and one of an order that it had just
  made was refused. Two transactions both passed `id NOT IN (SELECT id FROM t)`.
- **Cause:** `INSERT ... VALUES` was taken to read nothing, so held rows were not staged first. A write's reads of its
  own table were narrowed to its own conditions.
- **Fix:** held rows are staged unless every subquery reads a plain table of which none are held. Each table that a
  policy reads counts as read whole at the commit.
- **Test:** `test_a_check_sees_the_transactions_own_inserts` and the next in
  tests/integration/access/test_policy_meaning.py.
- **Cost:** a file for each such insert that follows one into a table which its policy reads.
