# 3461. A retention that the rebuild itself set missed the past

- **Found by** the tester of the fixes to nodes, a model.
- **Shown:** with the longer retention in the transaction of `CREATE OR REPLACE`, earlier versions expired as in bug 3311.
- **Cause:** that fix saw only changes of a table that had been committed before.
- **Fix:** a new table's retention of its own counts too, if it is longer. The default does not.
- **The rest:** a retention was lost if its transaction undropped the table and dropped it again. Nor did one reach the past
  before a swap by renames, or before a drop and a new table.
- **Its fix:** such a passing table counts too. A retention is also noted on the earlier holders of the table's name that the
  writer administers, and keeps each once it is dropped. One that is still live goes by its own, and one of 0 is being erased.
  A table that is created under a free name passes nothing back until its retention is changed.
- **Rejected:** noting that on the earlier table itself. A short retention of the next staging table would have taken back what
  the published one gave.
- **Cost:** a checkpoint has one more field for a name's holder.
- **Test:** that of bug 3460.
- **A model changed with it.** The random histories of policies let a replaced table expire by rebuilding it and lengthening its
  retention in one transaction, which is this bug. Five of them then waited in vain. They now lengthen it in the next step, and
  still require that the table expires. Their seeds and assertions are as before, though the seeds now give other histories.
