# The profile of `marketplace` at 200 million lines

## The problem

`marketplace` gave [350 to 580 answers a second](full-size-runs.md) on 12 cores, where the goal is 1,000, or 12 ms of CPU a query. Over 40% of its workers' CPU
belonged to no query, and it seemed to have become slower between two commits.

## Method

A settled database ran on eight workers with the benchmark's memory and 23 GB of cache, on seven cores, with 14 clients and writes at 0.6 of their pace. Half of the caches
were in memory. `perf` sampled whole stacks of all processes. The machine had two to five times as much work as cores, and its host took up to 45% of their time.
So rates mean nothing here, and **the programs were not run alternately.** A change is judged by its function's share of the profile, in which the rest is the yardstick.

## What belongs to no query

| Part of the workers' CPU | Minutes 1 to 3 after a start, with 10 GB of cache | Warm |
|---|--:|--:|
| What `worker_cpu_ms` counts | 30% | 62% |
| Upkeep | 28% | Small, between builds |
| The rest | 42% | 38% |

After a start, the choice found four more summaries, at 12 to 40 core-seconds each, and the rest was mostly fetching from the store and from peers. A warm worker's rest is
mostly its queries' after all. `worker_cpu_ms` begins at a turn's first row group, and so leaves these out:

| Work | Share |
|---|--:|
| Indexing joined tables and numbering their values | 3%, and 15% in the seconds after a write to `listings` |
| Planning the first reads ahead | 6% |
| Messages | 6% |
| Opening and freeing a fragment | 6% |
| Fetching for peers, and standbys | 5% |

## Each change

| Change | Measured by | Before | After |
|---|---|--:|--:|
| A joined table keeps all its files | Queries that indexed the facts or broadcast `listings` | 9.4% | 0.5% |
| A screen before a join's bitmap | Both, of the workers | 9.9% | 3.6%, and 6.6 to 7.2% of a smaller whole later |
| | A loop over 64 million codes, ns a row | 0.8 | 0.2 for the screen alone |
| A key set's classes are remembered | The coordinator's ms for a vertical's tile | 17.6 | 3.8 |
| Huge pages from 1.2 GB | Even workers' CPU over odd ones' | 1.46 and 1.56 if the odd had them | 1.07 and 1.15 if the even did |
| The cache's files stay open | Opening, of the workers | 3.1% | 1.3 to 2.1%. They close every second. Commit 65bc365a kept them open for good, which left the test of a hanging disk no way to make one hang |
| Bloom filters are probed in bulk, and in place on the disk | Reading them, of the workers | 1.2 to 1.7% | 0.6% |
| Rows of a copy's dropped sources are found by a table | Of the workers | 1.0 to 1.2% | Under 0.7% |
| A joined table's old versions are dropped | | Joined tables grew by 50 MB a minute, of a tier of 850 | Not measured |
| **All of them** | Workers + coordinator, ms a query, medians of warm stretches of 20 s | 18.4 + 4.2 | 13.7 + 3.9 |

The stretches of the last row ranged from 14 to 28 ms before, and from 12 to 17 after. The later ones also have other changes of that hour and one more summary, and all lie within
two minutes of a start. In one snapshot, 110 answers equalled those without kernels, pruning and derived files.

- **One `UPDATE` of a dimension made its joins slow for good.** It leaves a file of one row, which a filter such as `brand_id = 7` prunes. The planner prices a pruned side as
  one that is indexed anew, and rightly, since workers name an index by its files. So it made the facts the indexed side, or broadcast the dimension. That may be the suspected
  regression, as it depends on which small files wait for a merge. Those two commits were not compared.
- **The screen** is eight tables of 128 bytes, each read by one permutation for 64 rows. A gather from a bitmap of 100 KB took 0.8 ns a row, plain loads 0.9, and a range's
  test 0.2, which is the memory's limit. One table of 1 KB took as many permutations and let 4% pass for 320 keys, whose checks brought it to 0.54.
- **Huge pages** gain about 14% by those two pairs. [An earlier pair](rows-on-workers.md#huge-pages) gave 5%. Half to two thirds of a worker's memory stays huge. Whether they make a host
  that has run out of memory slower still is not known.

## On `retail`

At 80 million lines, the old and new programs ran in turns, twice each. The workers' median of seven or eight warm stretches was 6.7 ms a query before (4.6 to 7.4) and 6.0 after (4.8 to 6.5).
That is within the noise. Its dimensions are small, and its hot columns fit.

One of its ad hoc shapes tests `basket_id IN (SELECT ...)` with the same window on both sides. Such a self-join bought the proof that a basket's lines have one date, only to
carry a filter that was there already. A test shows that on a small table, and no such proof is made any more. It may be [the uncharged work after those queries](rows-on-workers.md#at-full-size), but
that was not measured. A proof is still bought at 12 sieved rows for each proved one, and that price was not checked again.

## Wrong guesses

- **The proofs of agreements have no part in it.** One needs a filtered column with a namesake in the other table, which this portal lacks.
- **One buyer's 69 ms were not the planning of its row groups,** and probing in bulk left its median at 12 ms. Alone and warm it takes 7 ms, on all eight workers in two stages.
  In the mix, the likely rest is reading whole columns from the disk for the few row groups that have the buyer.

## What is left

**The goal is not reached by the engine alone.** A seller's tile takes 1.0 ms of the workers, but they are 55% of the queries and 6% of that CPU.

| Of the workers | Share | What would spare it |
|---|--:|---|
| Reading and unpacking from the disk | 17 to 20% | A worker's hot columns take 5 GB and its memory holds 0.85, so no policy can. Mapping the files would spare the copy's 5%, but a failing disk would then crash the worker |
| Brands, mostly outside the months that their copy covers | 25% | A copy of more rows |
| Top listings | 17% | Each worker makes most of 800,000 groups, at about 12 ns a row |
| Ad hoc queries | 10 to 14% | |

The coordinator's profile is flat. Its event loop has a fifth, and splitting and copying kept plans a tenth each.
