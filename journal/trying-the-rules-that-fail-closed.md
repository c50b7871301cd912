# Trying the rules that fail closed

A tester who wrote none of them, a model, read the new rules at f1ed6fe6 and then tried them on running clusters. Reading found
every bug. The random runs found none, and their scripts were not kept.

## Clones that could take back a load

Each of these replaced a changed source by its changed clone without an error. `test_published_clones.py` has them all.

| Steps | Cause | The rule now |
|---|---|---|
| Publish a repair, load, and publish it again, as a repeated script does. Or publish only its past first | Publishing made the clone count as unchanged | Publishing clears only the source's change |
| Repair a clone of the clone, put that in the clone's place, and publish it | A table that took a source's place forgot all its origins | It keeps those that this source came from |
| Drop or rename the clone, and publish its past in the same transaction | The past's table was looked for under its committed name | The write follows the tables that it has moved |
| Rename the source, and put a clone under its old name | The old and the new name counted as one table | They part once another table has the old name |

## A name that lost its loads

The catalog's families forget a name once 10,000 newer ones have expired, which rebuilds bring about by themselves. A renamed table
took its record along, and only the family tied that record to the old name. So a copy that later came under the old name was loaded
twice, though lapsed objects are promised beyond any retention. A set of lapsed objects now stays even if it is empty, and ties the names.
Copying the record at each rename would have been simpler, but one rename could then have used up the room for a million objects.

## What held

| Tried | Seen |
|---|---|
| 400 random histories of renames, swaps, clones, restores, `UNDROP` and copies, begun on 0.4.0, then upgraded and killed | None of 720 `ONLY_NEW` loads after the upgrade doubled a row |
| Sorts in pieces of 3 million rows beside updates, deletes, restores and `VACUUM`, once with 11 kills of workers and coordinators | Each of 600 versions had a model's sums and `_loaded_version`. `table_changes` had the model's counts for each write, and none for a quarter of the merges, which were the ones asked |
| The same beside clones, renames, new columns and `VACUUM ... RETAIN 0`, with 1 s of retention | 243 reads were right, and so was a last one with empty caches |
| Reads by time and by version under 13 pauses and kills of the store and the replicas | 1,013 times kept their answer through a restart. 17 of them were in doubt, and the others agreed with plain reads to 1.5 s. No version expired early or late |
| `READ COMMITTED` with cursors, savepoints, `request_id` and late changes of level | It held. `FOR UPDATE` and `LOCK` are refused, so no lock is silently lost. `ANALYZE` counts as a write, which the manual now says |
| Surplus and missing values for each kind of statement, and `COPY` with early, late and repeated Syncs, failures and races | Each gave `08P01`, or committed all or nothing |

No clock was stepped outside the simulator, and no store was full in these runs.

## Bug 4553 behind a pooler

It stayed open at first, since no rule was found that does not harm commoner programs. These options were judged by reading.

| Option | Why it was not taken |
|---|---|
| Refuse each whole `numeric` in text that reaches a division of integers | psycopg sends `Decimal(2)` so, and means it |
| Remember descriptions for the whole coordinator | A pooler may use several. And one client's description would make another's statement fail |
| Describe such a parameter as an integer, as PostgreSQL does | asyncpg would cut the fraction in `cents * $1 / 100`, which the manual promises to keep |

**What ended it was a type of its own.** In a statement with a `/`, the parameter is now described as `open_number`, a domain over `numeric`.
No program asks for that type, so declaring it can only repeat a description, and no connection has to remember anything. That deleted
the memory of descriptions, the second binding and the refusal. JDBC now gets PostgreSQL's answer for each way of setting the value.

The price is that drivers look the type up. asyncpg failed at first, because it knows a domain only if `typtype` comes as a `"char"`, which it now
does. By reading, Rust's `postgres` crate refuses to send a decimal to a domain, so the type is kept to statements that may divide. That driver was not run.
