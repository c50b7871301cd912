# 7031. A sorted copy ranked a table that its reader may not read

- **Found by** the tester of access, a model.
- **Shown:** her rows came in the order of a hidden salary in 200 of 200 pairs, also from a copy that Varve had chosen.
  0.4.0 has it too.
- **Cause:** a copy served whoever could read its own columns.
- **Fix:** [the rule of derived files' rights](../derived-rights.md).
- **Test:** as for bug 7030, and those beside it for later keys, clones and replaced tables.
