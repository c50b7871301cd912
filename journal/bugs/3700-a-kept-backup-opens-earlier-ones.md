# 3700. A kept backup opens earlier ones

- **Found by** the fixer of bug 3560, a model, in the rule of that fix.
- **Shown:** each rebuild kept the last table as `old`. Then `sales` got a policy and was dropped. A user who could read all of `old` also
  read its earlier tables. 0.3.0 has it too. The rule before that fix refused this read, but left the published name's own past open.
- **Cause:** while the name that is read is in use, only the present holders of a table's other names count.
- **Tried:** counting the policies of all tables that were renamed to those names. That closed the read, and also the past of a published
  table in 21 of the model's 60 histories, as in bug 3371. Counting only the successors under the name that the table came from did so in
  8 of 150. Both were undone: with other names, this is a rebuild through a staging name that a protected stranger used later (bug 3516).
- **Fix:** a refusal is the lesser harm, so what followed a dropped table by renames and swaps counts again, as before bug 3560
  (`Successors::SwappedIn`). That brings back a guess at which names are spare, but only to close more than the other points do.
- **Cost:** as before, tables with different rights that exchange names through a shared one can close each other's past for good. The
  model allows that refusal. The rule is now longer than the one that it replaced.
- **Compared** with the earlier rule in 35,770 reads of random histories, one was open that it had closed: a table that returned to its
  name passed for its own successor. That is mended too.
- **Left,** by reading: a successor that a new table followed can stop counting once it has expired (bug 3963).
- **Test:** in tests/integration/access/test_spare_names.py.
