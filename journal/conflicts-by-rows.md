# Conflicts by rows, where bounds leave doubt

## The problem

No rate could hold on the `tools` portal, since two corrections were refused in each run. Every third correction deletes 25 orders from two
tables, by their random UUIDs, in one transaction. The catalog judged its reads by the bounds of the files that had come since, and 150 random
keys span nearly all others. The transaction takes longer than the 2 s between loads, so it hardly ever committed. Only a single statement
catches up by itself.

The second refusal was thought to have another cause, since the errors were not kept. But that correction comes every 60 s, and a run
lasted 105 s, so both were most likely of this kind. The benchmark now prints each refusal. At 10 million lines, where the transaction is shorter, and with writes
at twice their pace, 60fdef5b refused one of 12 corrections with this error and no other. With the new rule none of 12 was refused, and all 40 checked answers were right.
Those were single runs, side by side.

## The options

| Option | Verdict |
|---|---|
| Run the transaction's statements again, as a single one does | The client has seen their results, so each query would have to be kept and compared. Not built |
| Bloom filters of each file in the catalog | They would grow the log and every node's memory, serve only equalities, and still fail by chance. Not built |
| Run each change's own query on the new files | It is exact, but covers no `SELECT`, and keeps each statement's snapshot and parameters. Not built |
| Commit with a newer base version | That also moves the checks of columns, policies and names, and the undoing of compactions. Not built |
| **Test the changed files' rows with the predicates that the commit already has** | Chosen |

A predicate is sound for a file of one row, so it is sound for a row. The chosen rule therefore needs no new reasoning about what a query has read.
It covers queries, changes and `INSERT ... SELECT` alike, and costs nothing unless the catalog has refused the commit. The command gained one
field, the version up to which the writer has looked. Without that field a logged command does what it did.

The rows are judged on the coordinator, by the same order keys that statistics use. A filter in SQL would run on the workers, but needs each key
turned back into a literal, and a cut text is not even valid UTF-8. The price is a limit of 16 million rows, which was not timed.

## What was left out on purpose

- **Under row policies, bounds still decide.** A refusal for one guessed key, and none for another, would tell a writer the values of hidden rows.
- A rewritten file counts with all its rows. A masked one counts only with those that the mask has gained.
- Two changes of one file still conflict, since each replaces its entry.
- A single statement does not look. Catching up reads the same files, and also succeeds where a row matches.
