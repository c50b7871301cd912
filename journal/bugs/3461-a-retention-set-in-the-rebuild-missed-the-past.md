# 3461. A retention that the rebuild itself set missed the past

- **Found by** the tester of the fixes to nodes, a model.
- **Shown:** with the longer retention in the transaction of `CREATE OR REPLACE`, earlier versions expired as in bug 3311.
- **Cause:** that fix saw only changes of a table that had been committed before.
- **Fix:** a new table's retention of its own counts too, if it is longer. The default does not.
- **Not covered:** a retention that is set between `UNDROP` and `DROP` in one transaction, which leaves no table behind.
- **Test:** that of bug 3460.
- **A model changed with it.** The random histories of policies let a replaced table expire by rebuilding it and lengthening its
  retention in one transaction, which is this bug. Five of them then waited in vain. They now lengthen it in the next step, and
  still require that the table expires. Their seeds and assertions are as before, though the seeds now give other histories.
