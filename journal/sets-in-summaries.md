# Sets in summaries, and cheaper proofs

## The problem

A summary could serve `count(DISTINCT x)` in two ways. Either `x` was a key, or the cells' counts were added, which needs each value
to lie in one cell of a group. Customers over several days do not, nor stores by product, nor orders under `status <> 'cancelled'`.
On `retail`, the chain's customers were 0.5% of the queries and 10% of their CPU. On `marketplace`, no headline was served.

Adding counts also needs a proof for each load, that it continues no value. For a text, that proof read the whole column.

## The roofline

A counted row costs about 4 ns. A member of a stored set should cost 1 ns, or less in a bitmap, and a cell with `x` as its key costs
what a row does. So the gain is the rows for each member, times four. These are for 200 million lines.

| Tile | Rows for each member | Sets, MB | Expected gain |
|---|--:|--:|--:|
| Customers, in cells by day and store | 7 | 45 | 30 |
| The same by week, for the chain | 8 | 25 | 30, and more as bitmaps |
| Orders, which rise, by day and status | 2.5 | 15 | Over 100, as bitmaps |
| Stores by product and week | 17 for each cell | 150 | 10 |
| A delivery firm's customers, as UUIDs, by day | 1 | 800 | None |

## The options

Each figure is the workers' CPU in ms, as the mean of windows of 4, 13 and 24 weeks. The table had the last 29 million of 100
million retail lines, and eight workers shared four cores of a machine whose load was four times its cores. Reuse was off. The
two figures are the second and third rounds, and all answers were equal.

| Tile | Rows | `x` as a key | Sets |
|---|--:|--:|--:|
| The chain's customers, from cells by day and store | 128, 117 | 15, 15 | 8.4, 9.4 |
| The same from cells by week | | | 2.6, 2.6 |
| An area's customers | 35, 29 | 3.9, 4.2 | 2.1, 3.1 |
| A store's customers | 2.6, 2.8 | 0.8, 0.9 | 0.8, 0.8 |
| Baskets, under a filter that fixes no key | 81, 84 | | 0.9, 0.9 |
| Stores and promoting stores by product | 300, 259 | | 62, 56 |
| Bytes of the customers' summary, MB | | 23 | 10 |
| Its build, CPU-seconds | | 9 | 1 |

So a key already gives most of the gain for scattered values. Sets win by their size and their build, and where values lie close.
A member costs 2 ns here, and a cell with a set about 35, where I had guessed 1 and 5. I blamed branches, and stored every set
that spans up to 128 values as bits. That gave 51 and 48 ms for the products, but rows had become quicker by more, so it shows no gain.

These designs were weighed and not built:

| Design | Why not |
|---|---|
| `x >> 6` as a key, and a word of bits as the measure | It needs no new type, but for scattered values it is just `x` as a key |
| Roaring bitmaps | A store's day has 150 customers among millions, so nearly every container would hold two or three. Blocks of gaps need one header |
| A count for each constant filter, which then adds up | Plans keep their constants open, and each new filter would need a new measure |
| Sets of texts or UUIDs as they are | A member costs about 20 ns, so they lose unless a value repeats ten times in a cell. Then a key is as good |
| A dictionary of such values in each state | It is what would win. But each load and each query's tail must be looked up in it, and erasing must reach it. **This is the part of the aim that was missed** |

## What was built

`distinct_set(x)` is an ordinary aggregate, so builds, steps and folds needed no change. A query counts with an aggregate of two
arguments, the values of rows and the sets of cells. It is marked `DISTINCT` and has the domain of its first argument, so it is
placed, cut into parts and sent just as a plain count is. A `CASE` around the column becomes its `FILTER`.

Three changes help counts of rows too:

| Change | Query | Before | After |
|---|---|--:|--:|
| A bitmap covers only the values that its scan has met | Not timed by itself | | |
| Pieces of hash sets are kept, and counted at the end in one table | A firm's weekly active customers, 100 million lines | 1,113, 1,103 | 667, 706 |
| | Its customers of the period | 448, 470 | 362, 385 |
| A UUID is budgeted at 80 bytes, not 320, so that a brand's tile sends sets | A brand's sales and customers, with the coordinator | 20.5, 20.6 | 16.3, 13.9 |

Those pairs ran eight minutes apart, and not in turns.

## Getting them chosen

- **`marketplace` first got added counts by `status`, which served nothing.** The choice took a key to be fixed unless a list or a range
  filtered it, and `<>` is neither. A sample now carries the keys that the planner itself found open. The choice for that shape
  is tested, but its gain on the portal was not measured.
- **A class of the counted column made it a whole key,** as for customers by their segment, or Power BI's `max(CASE WHEN x IS NULL ...)`.
  A cell's stored member is already in its set, so sets need no such rule. Counting a joined table's key is put the same way.
- On 30 million retail lines and defaults, Varve chose a set of customers, and derived files served 65% of that tile. All 52 answers that
  were computed anew were right, after 150 s of writes.

## Proofs

- **A scan that lists no row of the tail needs no proof.** It used to ask for one.
- **A search skips row groups by Bloom filters.** With 16 bits a key, a third of the row groups would pass for the 300 receipts of
  one load. They now have 32. The first tile after a load took 128 to 243 ms with its search. It now takes 10 to 50, once three
  searches have made the filters. Each figure is one of a dozen loads into the 29 million lines, and both grow with the table.
- **Searches are paid from an account** of the rows that they spare. Before, a search could read four times the rows of the query's
  files. A store's tile lists whole files, so that was hundreds of times its own rows, while a week's tiles could never start one.

Choosing a summary was 12% of the coordinator's work on a store's tile. Nearly half of it counted the table's files again, to learn
whether a shortcut had dropped some. The shortcut now says so itself.

## What went wrong

- The last merge of a set that is cut into parts adds counts. It reused the state of the aggregate that it replaced, which had always
  been `count`. With the new aggregate, such plans gave 0. The first test found it, but only with the kernels off, since one worker
  otherwise has the whole scan.
- **Keeping pieces gave wrong counts for 40 minutes on `main`.** A roll-up of kept partial results ended the union with the collector's
  finaliser, which was right only while both had one kind of state. My random queries never repeated a query after a write, and so made
  no roll-up. That is the same mistake as the one above: I changed a state without searching for all who finish it.
- A review found that widening a column past `bigint` failed every distinct count of it, if a summary had its sets. They now become counts.
- I first priced a set by the bytes of the files that a scan lists. A file of cells spans more days than the files of rows, so a
  narrow tile read rows.
- A run of the portal crashed its coordinator within a second. Two classes had been given one name in one namespace, and the linker
  kept one destructor for both. Neither the compiler nor the tests of either had noticed.
- The earlier sets of queries were reviewed on the way. 420 random queries over 14 columns of 12 types agreed with DuckDB, with
  roll-ups, joins on ranges and uncommitted rows.
