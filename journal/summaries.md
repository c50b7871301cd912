# Summaries

## The problem

After two sort orders, tiles over an area or the whole chain were expected to take about 80% of the portal's CPU. Each
reads up to a year of rows to give a few sums. [The design](derived-files.md) came first; this is what was built.

## The decision

An aggregate is rewritten before the optimiser, and only if some summary's definition covers it. Each run then swaps
files for cells. A query's needs and a summary's definition are one message, made by one analysis, so `CREATE SUMMARY`,
materialized views and the choice from traffic share it.

| The design had | What was built | Why |
|---|---|---|
| Table files compute measures in the scanner | The scanner picks a measure or its column for each file. An expression becomes `CASE WHEN is_cell` | Rows cost nothing more for a plain sum, and expressions keep their kernels |
| A stored mapping, and a test of classes against each query | The look-ups are compared by structure, and what they find by a digest | No mapping to store, and no dimension to evaluate for each query |
| Any member stands for a class | The least in the cell | The optimiser derives filters from the table's bounds, which another member may lie outside |
| Regions of several boxes | The values of one integer or date key | A correction touches one outlet, and the files are sorted by it |
| An index from each counted value to its cell | Keys over which values spread are noted at the build. A probe compares each source with the files whose bounds overlap | No second file to keep up |
| A changed product costs its class | It costs all parts, until its classes are computed again | Its class lies scattered over every row group, so a region was expected to save only two or three times. Not tried |
| Workers write the files | They compute the cells as an ordinary query, and the coordinator writes them | Kernels, shuffles and warm caches come for free |

Probes are ordinary queries too. The statement that first needs one runs it.

## Figures

The last 46 days of the portal at 200 million lines: 18.6 million rows of 120 stores, sorted by week and store. One
worker had 4 cores of a busy machine, with reuse off. The mean tile of the whole table spans about four times as much.

400 area and chain tiles, in turns, took this many ms of the worker's CPU each. Summaries served 303, and all 400
answers were equal.

| `derived_files` | Cold | Second | Third | Fourth |
|---|--:|--:|--:|--:|
| off | 20.6 | 11.6 | 15.0 | 14.0 |
| on | 7.9, then 2.9 | 3.4 | 3.2 | 8.6 |

The last run is unexplained; summaries that Varve chose were built at about that time. Those builds also spoiled an
attempt to drop the means one by one. So here is a chain-wide tile that each means makes possible, from one earlier run
in which the rows were not yet warm:

| Means | Tile | Rows, ms | Cells, ms |
|---|---|--:|--:|
| Own columns as keys | Days | 13.0 | 2.1 |
| Distinct counts | Totals | 46.3 | 3.1 |
| A class of products | Margins | 46.6 | 4.9 |
| A class of days | Top products | 45.9 | 1.6 |

After each of four corrections, the first totals took 45 to 135 ms of wall time for their probes. Later ones took 2.6 to
4.6 ms of CPU, against 2.1 before. A summary by product has no key that encloses a correction, and took 34 to 79 ms until
it was built again: more than rows do, so a scattered region now counts double.

Building takes 50 to 250 ns a row, and the coordinator about 1 µs for each cell. A cell should cost a query 2 or 3 ns. A
scan of 42,000 in four files takes 1.2 ms, so what is left is the fixed cost of a fragment and of its files.

## What failed

- **`aisle IS NULL` was taken to fix a class.** A NULL that is looked up comes from several: one for each table that can
  lack the row. The random test found it at once.
- **[Measures of one column were confused](bugs/940-measures-of-a-joined-summary.md)** on a join's kept side.
- **Building distinct counts by department took 700 ns a row.** Numbering the classes first was a wrong guess: three
  summaries still took 15 to 19 s. The estimate of groups was over 4 million, so every basket was shuffled. With a bound
  on the estimate they take 2.2 to 4.3 s.
- **Computing only the changed classes gained little** at this size: four summaries, one of 1.2 million cells, take 2.1
  to 2.6 s of the worker and 2.3 s of the coordinator, which writes all cells again.
- **A region cost up to 19 ms with no write at all.** A part ended inside a week, so a basket lay in two, and each row
  group of the sources was then opened. Footers now rule those out.
- **A summary by week, store and subcategory** had a cell for every 15 rows, and was left out of the portal's set-up.

## Open

- One value that spans a key spoils the counts of its whole part, as a visit across midnight would.
- A compaction's outputs do not inherit the summaries of its inputs.
- An area's products read rows. [Later work](summaries-at-scale.md) changed probes, digests and the size of parts.
- With several workers, a build's distinct counts are probably shuffled again. That was not measured.
