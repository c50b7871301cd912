# Summaries as states: what was built

[Files and states](files-and-states.md) has the design, and the options that it weighed. This entry says which parts of it
were built for summaries, where the code departs from it, and what went wrong. [Summaries inside](../docs/inside/summaries.md)
describes the result.

## The problem

In 0.4.0 a summary had *parts*, which named the table's files and a digest of each dimension. So a compaction voided a part, and
summaries had to wait for a table's sort. After a change, each coordinator probed data to learn where a part still held. One
moved product outdated every part of seven summaries, and all dear tiles fell back to rows at once.

## What was built

| Rule of the design | In the code |
|---|---|
| States name rows and versions, and loads are their tail | Built. Digests, the check of parts and the search for shared values are deleted |
| T1, one step for any change | Built, with touched cells as a box (see below) |
| T3, a change brings its states | Built |
| T6, a planner without I/O | Built |
| T2, subtraction | Not built. A moved product computes its two classes again, on every day that it was sold |
| T4, dear queries wait for a missing step | Not built. They read rows meanwhile |
| T5, builds in ranges with one scan for all summaries | Not built. Each summary scans alone, and serves only once it is whole |
| S7, sorted copies as states | Not built. Compaction still voids a copy's parts |
| Signed cells, as the rival of masked ones | Not built, so that choice rests on reasoning alone |

The commit took 1,973 lines out of `src` and put 3,701 in.

## Departures

- **Touched cells are a box.** The step lists the touched values of each key by itself, and joins the lists with `AND`. That is
  one plain condition, which statistics and kernels already understand, and which reads the same on rows and on cells. Exact
  tuples would need a join. The price is that a change of n stores on n days touches n² cells.
- **No uncommitted table is served.** 0.4.0 served inside a transaction by probing. Keeping that would have kept the probes.
- **One failing row stops a whole summary,** where it used to stop one part.
- **Each state is logged whole,** with all its files. A log of differences would be smaller for summaries with hundreds of files.

Regions came out more general than before, since the tail needed them on `_loaded_version`. So a bound that divides an hour now
reads that hour's rows, where it used to pass over the whole part.

## What went wrong

1. **The first run of the retail portal gave a wrong answer, after the code had landed.** All tests of summaries had passed,
   random ones too. A sum was 2% too high. A scan names a masked file by its data file's ID, and the step looked for the mask's ID.
   So from the second change on, touched cells stayed beside their successors.
   - No test had a second mask. Files under 16,384 cells are written again, and the one large test ran `OPTIMIZE` after each change.
   - My guesses were wrong for ten minutes. I suspected the regions, the sort in pieces, and files written twice by workers.
     Replaying each summary's real queries with `derived_files` on and off then showed one store's day exactly doubled.
   - A step now fails if a touched cell is left over, and `test_masked_cells.py` fails without the fix. The same replay then
     compared 4,055 answers under the portal's writes at three times their pace, and all were equal.
2. A step asked for "the rows of this file that its masked twin lacks" when the twin had no mask, as after a `RESTORE`. That
   broke an invariant and ended workers. The random tests found it at once.
3. The fault runs found files that were never collected. A state that a later one had overtaken could still serve every
   version, with a longer tail, and so it stayed. It now stays only while a retained version is too early for its successor.

## Known issues that this ends

- A summary serves while its dimension keeps changing (2017), and that test now passes.
- The crash in the check of a part (1220, 2010) was never explained. The code in which it happened is gone.
