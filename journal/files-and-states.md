# One design for the files: groups, states and steps

This entry says how sorted files, sorted copies and summaries are cut, placed, built and kept valid. It was written
before any of the code. **Times at 20 billion lines are estimates.** The models are in `tests/design/`.

## The problem

Three measurements of release 0.4.0 have one root: a file's ID is all that placement and validity know.

| Measured | Because |
|---|---|
| The same tiles cost 3 ms on one worker and 17 on 64 | Each week's file hashes alone, so a tile asks a worker for each week |
| One moved product costs 100 core-seconds at 100 million lines, and no rate holds beside writes at 2 billion | A summary's *part* names files and a digest of each dimension. Each coordinator probes to learn what still holds |
| Settling takes over 13 minutes and 3,600 CPU-seconds | Compaction voids parts, so summaries wait for the sort, and each scans alone |

## Words

| Word | Meaning |
|---|---|
| Lineage | One table, sorted copy or summary, through all its rewrites |
| Group | A range of a lineage's leading sort key. It decides which worker reads a narrow scan |
| Load | A commit that only appends new files to a table. This goes by the operation: a restore that only adds rows is no load |
| Change | Any other commit that alters a table's rows: an update, a delete, a restore, a replacement. Compaction is neither |
| State | The files of one summary or copy, with the name of the rows that they stand for |
| Step | The computation that leads from one state to the state for other rows |
| Tail | The rows that were loaded after a state was made. Queries read them beside it |

## Groups

These rules were first written for keys that files carry. What was built gives the key to the scan, and
[its entry](placement-groups.md) says why, with the figures.

**G1. Placement never affects an answer.** Files are skipped only by their statistics. A wrong, stale or missing group
costs cache hits.

**G2. A scan has the placement key, and cache entries remember it.** The planner names the group to which a scan's
conditions keep it, and rendezvous hashing goes by that name. Handover, standbys and copies move an entry by the key under
which it was last read. A file keeps its owner, through which a group's worker fetches what it lacks.

**G3. The bounds are computed, and never stored.** A table's groups are equal stretches between the least and the greatest
value of its leading key, and a copy's are equal shares of its rows. When their number doubles, each lower half keeps its name.

**G4. A table has a group for each 12 to 24 million rows,** but at least 8 and at most 2,048. That is 16 for 200 million
lines. A copy has four times as many. A summary shares its table's groups, and is one group for scans that they do not narrow.

**G5. Files follow a narrow scan.** If a scan has a group, its files go to one holder of that group: also the late rows and
the loads of the last seconds. The holder caches only the row groups that it reads. In other scans, up to 262,144 rows of
loose files follow the largest file, so an unsorted table is never copied to every worker.

The study of fan-out ran without writes, and so missed this rule. Without it, each tile that includes today asks a
further worker for each small file. It also loses the short cuts for scans that one worker has whole, which is the
difference between 0.7 and 3.9 ms for a week's top products.

**G6. Load is balanced by copying groups, and small scans are stolen whole.** Hashing alone is far too uneven. These
figures are the busiest worker's multiple of the mean load, the worst of five seeds of `balance_model.py`:

| Keys | Groups | Workers | Even keys, hashed | The nth key has 1/n, hashed | With copies | Their bytes |
|--:|--:|--:|--:|--:|--:|--:|
| 120 | 24 | 8 | 1.9 | 3.4 | 1.24 | +54% |
| 2,000 | 256 | 64 | 2.7 | 8.4 | 1.25 | +31% |
| 12,000 | 2,048 | 64 | 1.6 | 7.2 | 1.25 | +3% |
| 12,000 | 2,048 | 512 | 3.1 | 54 | 1.25 | +39% |

The model copies until no worker is above 1.25, and sends each scan to the least loaded holder. It counts whole groups,
where a real copy has only the chunks that are read. A single busy key needs no special case, as its group gets as many
holders as it needs.

Groups make a resize lumpier. Growing from 64 to 96 workers moves 31 to 36% of 1,024 groups nine times in ten, but 23 to
42% of 64. So "about a third" holds for a database that fills 64 workers, and only on average for a small one.

**G7. Spans are a second pass, to be measured both ways.** Once 16 periods of a group have settled, they may be merged
into one file. That costs one more rewrite of each row. It spares a year's tile 48 of 52 files, at 12 to 28 µs each.

| Other ways | Why not |
|---|---|
| The group within the 63 bits of the ID | 25 bits are the lease, and 37 random ones keep an ID from naming two contents. The catalog also stores IDs as runs |
| A key in each file, with compaction that cuts each period at stored bounds | It caches a column once, where the built design caches it twice. But it multiplies the files, and on paper costs a wide scan 17% |
| Hashing with a bound on each worker's groups | Every worker must then know all lineages' groups to tell what it owns. Busy keys need copies anyway |

## States

**S1. A state names rows, not files.** Every row already has `_loaded_version`, which compaction keeps. A state has a
version `as_of`, a version `through`, and a range of the table's period column. It stands for the rows of its table at
`as_of` that lie in the range, and that were loaded by `through` or at `as_of` itself. It also names each table that its keys
look up, by its ID and the last version that changed its rows or columns.

**S2. Validity is a look-up.** The catalog keeps each table's last change. A state serves version V if that change is at
or before `as_of`, `as_of` is at or before V, and each looked-up table has the rows that the state names. The query
reads the state's files, and from the table the rows that the state does not stand for. Statistics on `_loaded_version`
skip all but the newest files. Compaction and sorting cost a state nothing. A table with uncommitted changes has no
state. Whether a join's key is unique stays a fact that is found once for each version of a dimension.

    version 10   load                  state A: as_of 10, through 10
    version 11   load                  A serves, with the rows of 11 as its tail
    version 12   compaction            A serves; the same rows are now found in a merged file by _loaded_version
    version 13   MERGE, begun at 11    it brings state B: as_of 13, through 11. Loads after 11 are B's tail

The study named rows by a chain of load IDs, and read the loads' original files. Those may be collected once compaction
has replaced them, and a restore makes the chain branch. Here a restore is simply a change.

**S3. A cell's stored member is the key of one of its own rows,** as today. So the table's statistics hold for cells, and
the cells of a moved member are among those that have its rows.

**S4. Queries never see a sign.** A step masks cells and writes their successors. A cell may lie in several pieces.

**S5. Added counts need proof.** Cells' distinct counts add up only if all of these hold:

- No counted value is in two pieces of one cell.
- The query fixes every key whose column differs among the rows of some value, within the periods that it reads. These
  *spreads* are kept for plain columns and time grains. A looked-up key is spread if its column is, so a change of a
  dimension cannot alter them. They are found in one pass for all summaries, and only grow until the next build.
- The scan has no rows outside the state's range.
- The tail has no counted value that the state has. Bounds mostly show that for a rising integer. Otherwise a look-up
  does, which queries share. Its verdict belongs to one state, since a later state may stand for other rows.

Where the second or the last fails on a few days only, the query reads those days' rows and the other days' cells. It
does the same for the one hour or day that a bound on a timestamp divides.

A column that cannot keep this proof, such as customers, or orders that loads keep cutting, gets a measure of sets
instead. Sets need no proof, and their cells are recomputed like any other.

**S6. A state is a commit of the registry, whole or absent.** It is logged as its difference to an earlier state. Files
are counted by reference, and a query's pin keeps the states that it saw. A lost or damaged file drops its states.
Earlier states are thinned to a quarter more bytes, and go with the last version that they serve. `OPTIMIZE` and `VACUUM`
fold all masks away, so that erased values leave. A version without a state reads rows.

**S7. A sorted copy is a state whose cells keep their rows.** Its keys, the copy's sort column and the day, only say
which rows a step replaces together. Its frozen mapping orders rows and never decides validity. An index is a summary.

## Steps

**T1. One step leads from any state to any rows,** for all of a table's states in one pass on the workers:

1. Find the rows that each change removed and added, comparing `_loaded_version` too, and the rows of members that moved.
   Comparing two versions of a dimension gives those members, and renaming a class moves nobody.
2. A cell is *touched* if it lost a row, or gained a row with a counted value that the state has.
3. Append cells for the tail's rows in cells that are not touched.
4. Mask each touched cell's pieces, and **compute it again from its rows.** Touching further whole cells is safe.

That one rule is right for every measure, including floats, extremes, counts and sets. It needs nothing new in a cell.

**T2. Subtraction is only a short cut for step 4.** It applies where the summary has no count or set, and the cell lost no
float, no row at an extreme and no row of its stored member, and no sum of a column with NULLs comes to zero. The study
stores a row count, a count for each sum and ties for each extreme, and lets any member stand for a class. Recomputing
in the doubtful cases replaces all of those. Subtraction matters for moves: a chain-wide cell has a 192nd of a day's
rows, and a product touches that cell on every day.

**T3. A change brings its states with it.** Its coordinator runs the step on the staged table, for at most 15 s, and only
for states that are busy. `through` is the version that the writer read, so loads that commit meanwhile are the tail.
Such writers take turns for each table, since a correction and a move that overlap would otherwise both lose. The step
runs with all rights and upkeep's settings, and the writer never hears of its errors. The catalog attaches a state only
if no other change of the written tables has come since and its files are still there; otherwise the write commits
without it. A statement that tries again keeps its states only if it changes the same rows, and never steps
while other commits wait for it. Loads into the summarised table never wait. A load into a dimension is a change for the
summaries that look it up.

**T4. A dear query waits for a missing step,** and then reads at the step's version if it is still free to choose one.
Cheap queries read rows, and so does a dear one whose wait runs out. Nothing is refused for want of a state.

**T5. Builds go backwards in time, in ranges, for all of a table's summaries in one scan.** Each range is a state of its
own, so a fault loses one range, and recent weeks serve first. Two states with the same name and adjacent ranges are
joined, which touches the cells of the values that both have. A step that would touch over a fiftieth of the rows, as for
a whole brand, is such a build. So is one that needs a version which has left retention. A step needs only the versions
on either side of each change, so upkeep pins nothing. A state names the column of its range, NULL belongs to the last
range, and a table whose statistics cannot prune by that column is built as one range. A summary that fails drops out of
the pass.

**T6. The planner has no I/O.** Commits, finished jobs and ticks go in. Steps, builds, folds and drops come out. Safety
never depends on one coordinator doing a table's work alone.

| Other ways | Why not |
|---|---|
| Parts that name files, refreshed by the step | Each compaction must first rebuild them, and summaries wait for the sort. Ranges give states what parts had: they serve while half built |
| Each summary as a hidden table | Masks, compaction and collection would come free. But every listing, backup, grant and limit would need an exception, and a state for version V is committed after V |
| Signed cells that queries read | They spare the search for old cells. Emptied cells and NULL sums then answer wrongly unless the scanner nets them. They are to be built if masked cells slow tiles by over a tenth |
| Reading whole baskets to subtract from counts | The study's way. It is the next short cut if chain-wide counts by a moving class prove too dear |

## On paper: 20 billion lines, 12,000 stores, 512 workers

A week has 286 million rows, and the table about 700 GB. Rates are those measured for 0.4.0: about 2 ms for a tile on one
worker and 0.8 for each further one, 20 µs for a file, 1 to 3 ns for a cached row, and 64 ns for one from Parquet.

| Tile | Files today; with groups; with spans | Workers today | With groups | CPU today; with groups, ms |
|---|---|--:|--:|---|
| A store's year, from a summary | 52; 4 and the tail; the same | 50 | 1 | 41; 2 |
| A store's top products of a year, from rows | 52; 52; 19 | 50 | 1 | Over 84; 6 |
| A supplier's year, from a copy | 234; about 10; the same | 188 | 1 | 150; 3 |
| An area of ten scattered stores, from a summary of 300 MB | 52; about 25; the same | 50 | 6 | 41; 6 |
| The chain's month, from rows | 600; 9,000; the same | 350 | 506 | 1,700; 2,000 |

The last row is the price: 17%, where the goal allows a tenth. So G4's files may have to be two row groups. The catalog
grows from 10,000 files to 143,000, or 40,000 with spans, of the 8 million that it must hold.

| Write | Reads | Writes | Core-seconds |
|---|---|---|--:|
| Ten seconds of loads | The tail, once | A small file for each state | 6 |
| A correction of a store's day | That day of the store. For chain-wide cells, subtraction; where they count, the day's 41 million rows | About 20 masks and 20 small files, under 1 MB | 1 to 4 |
| A moved product, for cells by store | One column, to find its 6,600 rows. Then their store-days or store-weeks: 22 to 150 million rows. Then the old cells | Up to 800 masks, 65,000 cells | 30 cached, 200 or more from Parquet |
| The same, for chain-wide counts by its department | An eighth of the table, scattered | The classes' cells | 300 cached, 1,500 from Parquet |
| A brand or best-seller | One scan for all summaries by that class | Those summaries, anew | 14,000, at the study's 1.2 µs a row |

With one change of a dimension a minute, the first three rows take one to four cores of 256. **The fourth is the risk.**
At 200 million lines it is a few core-seconds, but here it fits the 15 s only while those columns are cached. So at this
size either the choice adds the store to such a summary's keys, or counts are mended from whole baskets. The fifth passes
the 15 s: its summaries then come back newest week first, while dear tiles use a summary by product or read rows.

## The model

`states_model.py` adapts the study's model to these rules. It adds periods and ranges, groups that split, pruning by
statistics, retention, pins and collection, sorted copies, and loads, compactions and changes that race a prepared
change. In 200 histories all 599,670 answers agree with the plain rows, 233,992 of them with distinct counts. Each of
20 planted mistakes gives a wrong answer or reads a collected file.

It leaves out time, the index, sets, time grains, schema changes, floats' rounding and a statement's further tries.

Two wrong guesses were mended while it was written:

- The first draft left a change's inserted rows to the tail. A `MERGE` that adds lines to old baskets then stops all
  counts until the next step, so a state also stands for the rows that were loaded at `as_of` itself.
- Joining two ranges looked like a union of files. A value on both sides of the bound is then in two pieces of one cell.

## The review

A model that had not written this entry checked it against the code. It confirmed that updates, compaction, clones and
restores keep `_loaded_version`, and found these faults, which are mended above.

| The first text | Fault |
|---|---|
| A dimension was named by its rows alone | Swapping two columns' names changes every class |
| A load was proved fresh once | A prepared `MERGE` can add one of its values to the state later. The model hid this by proving anew for each query |
| The step compared rows as `table_changes` does | That leaves out `_loaded_version`, and misses a prepared state's tail |
| Nothing on staged tables, the writer's row policies, NULL periods or erasure | Wrong answers, and rows that outlive their erasure |
| Writers raced to attach their states | With a correction every 5 s, a step of 3 s would lose 60% of the time |
| Any sum of zero was in doubt | Most cells of a discount are zero |
| Five estimates | They were low by 1.5 to 7 times |

Three of its findings stand as risks. A random text key makes each load's look-up a scan of that column or its index.
A moved brand leaves its summaries unserved until they are built. And G5 sends each load to every holder, which is 512
fetches a second from one owner at the largest size.

## The order of work

Each step deletes what it replaces. The first four steps of groups land together, since one worker would otherwise hold
a whole summary without copies, and so do the second and third of states.

| | Groups | States |
|---|---|---|
| 1 | The placement key, from `DataFile` to the cache. Each summary and copy is one group, or a few | The planner without I/O (T6). The catalog's last change of rows |
| 2 | Files follow narrow scans (G5). Short cuts ask whether one worker has the scan | States that name rows (S1, S2), with steps in the background (T1) and waiting queries (T4). Digests and most probes go |
| 3 | Bounds for tables, and compaction that cuts at them (G3, G4) | Changes bring their states (T3) |
| 4 | Copying and stealing by groups (G6) | One scan for all summaries, in ranges (T5). Subtraction (T2) |
| 5 | Spans (G7) | Sorted copies as states (S7). Sets |

Parts of 0.4.0 are dropped at the upgrade and built again as states. Declarations stay. Tables have groups at once. The first
and third steps of groups were [not built](placement-groups.md), and the table of tiles above still assumes them.
