# Sorting in pieces, without rounds

## The problem

Two findings had one root: the unit of compaction was a round.

- The fault run `chosen-3` failed twice in CI ([2161](bugs/2161-chosen-3-failed-under-threadsanitizer.md),
  [3801](bugs/3801-chosen-3-failed-under-addresssanitizer.md)). Its table was sorted by one worker in one commit, and each
  fault of that worker, the coordinator or its lease began the sort again.
- On a table of 200 million lines, the second round of the first sort had two jobs, and all other workers waited for them. So
  did the merges of every other table.

## Pieces

I first meant only to make the groups of files smaller. But that table of 4.1 million rows is one file of 70 MB, as any narrow
table is. So a piece has to be a part of a file.

| Option | Verdict |
|---|---|
| Loads write smaller files | It changes every narrow table for the sake of its one sort, and helps none that is loaded already |
| Workers share a file by its keys, and commit together | It is quicker, but a lost coordinator or lease still undoes all |
| A first commit splits the file by copying its row groups | The table is written once more, and retention keeps that copy too |
| A piece's commit adds its sorted files, and masks its rows in the input | Chosen |

The mask is all the state that an interrupted sort needs, and no format changes. The next plan sees a file with fewer live
rows, and cuts those evenly. A piece commits by the path that [catches up](periods.md#catching-up) with users' deletions, looking
only at its own positions. If a rival has moved the same rows, they look deleted, so the piece gives up or masks them all.

A step has a worker's share of the table, from 1 million rows to 12.6 million or six full files. The cost is that a period
which two steps share is merged again. For a table of under 12 million rows a worker, that can come to a second pass.

## No rounds

`Merges` runs the merges of all tables, and commits each as it comes back. The planner is asked again whenever one has ended,
and is told which files are busy. The thread that plans also commits, so its snapshot and its busy files cannot disagree.
`OPTIMIZE` still counts 32 rounds to bound its work, but nothing waits for the end of one.

Lanes used to be equal shares of the files that were left, which shift when lanes move at different speeds. Now steps are cut from
the oldest file on, so they stay the same, and a step that left-over late rows wait for goes first.

These are the times that a row is written, in the model of `period_plan_test.cpp`: 80 files with 1% of late rows, and merges
that end in a random order. No lane was ever idle while a file awaited its sort.

| Workers | `OPTIMIZE`, in rounds | Without | Background, in rounds | Without |
|--:|--:|--:|--:|--:|
| 1 | 1.22 | 1.24 | 1.15 | 1.15 |
| 4 | 1.66 | 1.62 | 1.66 | 1.50 |
| 8 | 1.86 | 1.89 | 1.84 | 1.49 |

The background also gains by leaving a period alone until the first sort has brought all its rows. The two changes were not
measured apart, and the time to settle a real table was not measured.

`chosen-3` passed twice of two on four cores of a busy host, with an ordinary build. It had 41 and 167 reads of the chosen copy, where
5 are needed. It was not run under a sanitizer for this entry.

`compaction.cpp` had 297 lines that planned, ran and committed. Those jobs now have four files, with 540.

## Left as it is

- `OPTIMIZE` merges periods only once all sorts have ended, since any of them may still bring late rows.
- A sort goes on after its coordinator has lost its lease, and fails only at its commit.
- `chosen-3` keeps its rests under the sanitizers.
