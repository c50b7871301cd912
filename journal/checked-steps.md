# Steps that are checked

## The problem

A summary's step is a second implementation of its build, and starts from its own last result. Release 0.5.0 had three mistakes in steps that
gave lasting wrong answers ([7002](bugs/7002-a-hash-stood-for-a-class.md), [7005](bugs/7005-a-step-read-files-without-their-column.md) and
[7006](bugs/7006-a-step-missed-changed-places.md)). The tests had missed them, since their labels were small integers, and nothing
compared a step with its rows.
[Summaries inside](../docs/inside/summaries.md#the-check) describes the result.

## Telling values apart

| Option | Verdict |
|---|---|
| Hold the texts of all members and classes | Not built. It is exact, but a map's size would have no bound |
| One strong hash of 128 bits, whose half also selects | Not built. It needs a function of our own on all nodes, over each row of a search |
| **DuckDB's hash selects, and a keyed MD5 decides** | Chosen. Only looked-up tables, held rows and fetched cells pay for a digest, and integers need none |

We had thought that only the maps took a hash for a value. The condition for a class's cells did too, twice. It passed members of other classes
with the same hash, and so parts of cells. And it took a row with a moved member's hash for that member's. It now asks for the rows' digests,
which makes a large step over a text key read that column once more.

## The check

| Option | Verdict |
|---|---|
| Compare totals | Not built. The worst bug kept them |
| Build a second state, and compare files | Not built. A step keeps several pieces of a cell, and any of its members |
| **One query groups the stored cells and fresh ones by real joins** | Chosen. It writes nothing, and knows only the cells' layout |

Sums of floats may differ by a millionth of the sum of their magnitudes, and sets are compared by their members. A second query looks for counted
values that span a key where the state's facts deny it. **It does not test** that a cell stores a member of its own rows, nor the greatest counted
value. A wrong member shows at the next move, by that step's check.

A running cluster saves 0.5% of its CPU, and checks a piece only once that pays for it. Resting after each check would have let the first check
of a whole table spend an hour's share at once.

Each build draws an ID, which its steps pass on. A difference drops all states with that ID, also one that a racing step commits later. Only that
coordinator remembers the ID, and only until it ends. States of 0.5.0 have none, and are never read. The ID lies in the summary's own facts, so the catalog
and its replay are as they were.

## Planted mistakes

Each was put into the program by itself. Only the histories of `test_checked_steps.py` ran, which require no particular answer.

| Mistake | What failed them |
|---|---|
| 7002: hashes for classes | Differing cells of the summary by places |
| 7002: hashes for members | Differing cells, a row without its cell, and summaries that are not built |
| 7002: both | As for members, since the summaries with those labels are then not built |
| 7005: any version's files are read | Differing cells of the summary of the dropped column |
| 7006: places are not compared | Differing cells of the summary of prices |
| A step never notes a spread | The check of the facts |
| A misspelt column in the query of changed rows | An unexpected fallback. Upkeep used to excuse all errors of class 42 |

The history that finds 7005 clones a table, changes a column, compacts and restores, so it was written with that bug in mind. It races with
upkeep's first look at the clone. Its first form had one such chance, and missed the mistake in one run of two. It now has four.

With hashes of four bits, eleven suites of summaries and a run under faults gave no other answer or state. Four tests of `test_small_steps.py` then fail their count of small
steps, since cells that share an ID with one in doubt need a large step. So CI runs only two random histories that way.

## What it cost

These are the CPU of all nodes in ms, with 4 million rows, in two alternating runs on a crowded machine. A correction has 100 rows, and a move one
member. The newer program also has the other work that followed 0.5.0.

| Looked-up table | Program | Build | Correction | Move |
|---|---|--:|--:|--:|
| 2,000 integers | 0.5.0 | 150, 150 | 53, 55 | 60, 61 |
| | Now | 140, 140 | 54, 58 | 61, 65 |
| 2,000 texts | 0.5.0 | 300, 280 | 56, 51 | 51, 49 |
| | Now | 270, 310 | 54, 58 | 60, 61 |
| A million integers | 0.5.0 | 780, 650 | 72, 73 | 201, 209 |
| | Now | 1,480, 1,330 | 101, 104 | 273, 349 |
| A million texts | 0.5.0 | 2,160, 1,600 | 55, 51 | 250, 279 |
| | Now | 2,280, 2,320 | 61, 60 | 325, 361 |

A map's entry has 40 bytes in place of 16. Numbering the classes within a map would win most of that back. The running check's share was not measured on a cluster.
