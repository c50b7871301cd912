# `ONLY_NEW` refuses lapsed objects, and guesses nothing

## The problem

A job knows its table by name. After a rebuild or a restore, the table may hold an object's rows without having its record,
and `ONLY_NEW` would then double them. Release 0.4.0 tried to prove that it could not: it dated every row that came by another
way, and read each `INSERT`'s text to see whether it named a table.

That did not converge. The fix of bug [3900](bugs/3900-rows-put-back-after-a-restore.md) caused 4250 and
[4251](bugs/4251-statements-that-copy-nothing-stop-a-feed.md), whose fix caused 4441. And 3900 stayed open, because rows that
come back as literals make the very commits that bugs 3880 and [3941](bugs/3941-a-restore-across-tables-stops-a-feed.md) wanted to pass.
No rule can tell those apart, so only the user can.

## Options

| Option | Doubles rows | Cost |
|---|---|---|
| Go on guessing | Yes: five cases were expected to fail | A new bug for most fixes |
| Compare the object's rows with the table's | Yes, if the copy was changed | It needs the right to read, and refuses rows that truly repeat. Not built |
| Refuse every object that the family recorded and the table did not | No | Every drop and reload, and every restore, would stop a job. Not built |
| The same, except for a new or just restored table | No | A second job, or a write before the reload, needs `RELOAD` once |

The last was chosen. A model of it in Python doubled no row in 1,800 random histories, where 122 of 200 doubled rows without any
rule. In the histories with many restores, 61 of its 2,555 refusals were ones that 0.4.0's tests forbade.

Both exceptions are one fact: the table has just the rows of some version, and the object's first load came later. A new table has
those of version 0. So a record keeps that one version (`rows_as_of`), and a family keeps each lapsed object's first load.

## Choices within it

- **Only what leaves a record is stored again.** The model kept all that a family ever recorded, which would double the memory
  of every feed. The records of a family's live tables are asked directly instead.
- **A set carries its family's names, not its ID.** Families forget old names, and do not know a name that a table had only within
  one transaction. Either would have cut a set off in silence.
- **Making room leaves a gap.** 0.4.0 dropped old records without a trace. A gap takes 8 bytes for each name.
- **A mark is no write.** The model counted it as one. But marking a bad object between a restore and the job's next run is the
  usual repair, and brings no row.
- **A restore to a version under another name has no exception.** The model restored only by name. A staged copy can be older
  than the first load under the name that it takes later, and `test_a_restore_to_before_a_rename_needs_reload` has such a case.
- **Wrong first form:** `UNDROP` ended a restore's exception, as a clone does. Seed 276 of tests/support/restore_model.py showed the
  needless refusal.

## What went and came

Outside src/catalog/replay/, about 740 lines went and as many came. `MayReadTables`, `MayHaveExport` and their callers, about 100 lines, are
deleted outright. `Doubts`, `EarlierTables` and the old `ObjectDraft` could not be: 0.4.0 logged the writes that it refused too,
so their replay must reach the same verdicts. They moved to that folder, where they take 795 lines with the upgrade, and no new write
reaches them. So the program as a whole grew, against an estimate of 450 lines fewer.

At the first lease of this release, the old records become lapsed objects, and so do the objects that restores of 0.3.0 undid.
What 0.4.0 had already dropped to make room cannot come back.

On a running cluster, 119 further random histories doubled no row and met no refusal that the rule forbids. Thirty histories that
0.4.0 played kept their versions and rows through the upgrade, and all 55 loads that would have doubled a row were then refused.

## What users lose

- A table that is refilled by two statements needs `RELOAD` in the second.
- Two live tables of one family that load the same folder need `RELOAD` in both jobs. 0.4.0 let them share it.
