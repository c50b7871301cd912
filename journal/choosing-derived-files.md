# Choosing and building derived files

This is the first design. [The next](pace-of-the-choice.md) changed its search, its estimates and its pace.

## The problem

Sorted copies and summaries must appear without set-up SQL, within half of the table's size. A query may cost about 9 ms
in all, so watching the traffic must cost it nothing.

## The decisions

| Question | Chosen | Instead of |
|---|---|---|
| How needs are seen | A thread binds a sampled query once more, and then rests for 30 times the CPU that it took. Other queries read one clock | Counting in every run. A kept plan has lost its constants and its dropped joins, and each run would take a lock |
| A summary's size | A query counts each key's classes in 4 million rows. Keys are taken to be independent, until a part has been measured | Statistics, which know neither expressions nor that a category fixes its department |
| Whether distinct counts add up | The builder's own test, on the same rows | Merging blindly, which puts a product's key beside a count of baskets and so serves neither query |
| The search | Greedy, by rows spared for each byte. A summary grows from one need by those that it can serve cheaply | A summary for each need: filters multiply them |
| Several coordinators | Each adds for its own traffic, and drops nothing that another has lately used | One chooser, which may have no clients |
| A materialized view | A view whose summaries are kept | A stored result, which is stale or makes commits wait |

The alternatives were not built.

## What failed

All on the retail portal with 30 million rows, on three cores of a machine whose load was near 50. Each is one run, so they
show causes, and no rate.

- **Summaries first.** They spare the most for each byte, so 22 were chosen, half of them for suppliers. The supplier's
  copy never came, and each summary cost a scan of the table. They took only 8% of its size: their price is upkeep, not
  storage. Now copies come first, each definition is charged 2% of the table, and a query 100,000 rows whatever it reads.
  That gave the supplier's copy with 12 columns, and 13 summaries.
- **Counting over two files, after 105 samples.** The first choice took 56 s, and five of its eight picks were dropped by the next.
  With half the rows and 250 samples it took 6 s, but the summaries' own queries had become faster meanwhile.
- **Building nothing until the table's first sort has ended.** Under load the sort took two and a half minutes, and nothing was
  served meanwhile. Now only the files that await it are left out, and chosen summaries do not even wait for those.
- **Building summaries before copies, always.** With a dimension changed every 30 s, six summaries were refreshed again and
  again, and after two and a half minutes the copy had no part. Rows without a part now come before refreshes.
- **Listing a definition's parts.** Two unrelated tables with like columns have one definition, so `sys.derived` showed each
  the other's files. It now lists the parts of the table's live files.

## What is left

- Work counts as urgent once 2% of a table is unserved, which a changed dimension can bring about. So upkeep can pass its
  tenth of the cores for as long as such changes go on.
- Tiles took up to 13 s around the first choice and the start of the table's sort. The cause was not found.
- A replaced table begins again without declarations or choices.
