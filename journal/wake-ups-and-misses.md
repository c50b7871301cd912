# Wake-ups and misses: a short query's fixed cost

## The problem

The goal was a store's or supplier's daily trend under 1 ms of worker and coordinator together, and a coordinator's mean under 1 ms.
**Both are missed.** The trend went from 2.0 ms to 1.75, which is 12 times its floor of 0.14. The coordinator's mean is 2.5 ms.

The profile is flat. These are shares of a coordinator on `retail`'s tiles after 30,000 of them, and of a worker on those of stores and suppliers.

| Coordinator, 1.8 ms | % | Worker, 1.1 ms | % |
|---|--:|---|--:|
| Splitting and encoding | 11 | Rows | 26 |
| The last step | 11 | Decoding the plan, and making its pipeline | 20 |
| Event loops | 11 | The event loop | 15 |
| Key sets, pruning and derived files | 11 | Freeing | 9 |
| Copying and filling the kept plan | 8 | Exporting the groups | 7 |
| Keeping results | 5 | Finding joined tables | 5 |
| New plans; the traffic's sampler | 4 each | Making tallies | 4 |

No function of a coordinator has over 2.5% outside the kernel, which has a fifth. The threads of all nodes sleep 11 to 13 times a query. No single
thread is a limit soon: the dispatcher's and the metadata's loops each take about 0.1 ms a query, and the sockets' watcher 0.04. That is by the
profile. Three cores could not show 3,000 queries a second.

## Method

The machine's load was 100 to 170 on 32 cores, and whole runs differed by a third. So each variant was a cluster of its own on the same three cores, and
blocks of 60 queries went to each in turn. Answers were compared. Each figure has three rounds of 1,800 or 2,400 queries, on 6 million lines with
`setup.sql` and no writes. Differences under 3% mean little.

## What was tried

| Change | Coordinator | Workers | Kept |
|---|---|---|---|
| Together: small messages leave from their own thread, reads share a round that is under 3 ms old, the code lies in huge pages, a sized `delete` skips mimalloc's tables, and workers decode plans into the nursery | 0, -3, -3% | -12, -13, -13% | Yes |
| Of those, the code in huge pages, by a coarser method | -4% | -2% | |
| Small objects in huge pages, for an eighth of a node of 2 GB or more | -8, -8, -10% | -9, -8, -27% | Yes |
| Each thread keeps 16 KB of each size of freed blocks, not 2 | -3, -2, -2% | Noise | No: eight times the memory |
| `SCHED_BATCH` for all threads, against the first row | +3, -5, -2% | +6, -3, -4% | No |
| The coordinator on two cores of its own, against the first row | +1, -6, +4% | | No |
| **Prepared operators** (75bd4cad): filters and files travel apart, and workers keep the decoded rest. The coordinator keeps fragments' forms in the same way | -7, -1, -2% | -2, +3, 0%, with 66% hits and 50 MB | No |
| Huge pages for the buffers of workers from 1 GB (dcec7e34), on `tools` at 100 million lines with ad hoc queries | | +34, -5, +15% | No |
| The pool of buffers releases its shortest runs first, on the same | | +8, -4, +29%, with 5 to 40% fewer page faults | No |

The other four changes of the first row were not measured apart. Encrypted links, and so those between hosts, still send from their loop.

**The wrong guess** was that decoding is dear because it binds functions again. Copying a kept tree out of cold memory costs the same, since both
mostly wait for the cache. A pointer chase over 10,000 pages took 60 to 78 ns a step in small pages, and 14 to 16 in huge ones. That is why huge
pages gained here, where [an earlier try](coordinator-roofline.md) had found 0 to 3%.

A worker with a full cache also asked the system about each of its pages, for 2% of its CPU. It now does that often only while statements hold much.

## All together

These compare e42b18f6 with the program that has all kept changes, and other work of the same hour. They are ms of coordinator plus workers, on eight workers.

| | Before | After |
|---|---|---|
| A store's or supplier's days, reuse off | 1.27 + 0.72, 1.37 + 0.74, 1.23 + 0.66 | 1.15 + 0.60, 1.25 + 0.62, 1.13 + 0.55 |
| All of `retail` under writes, both clusters at once, 20 answers of each checked | 2.78 + 2.17, 2.73 + 1.91, 2.77 + 1.96 | 2.59 + 1.78, 2.51 + 1.65, 2.45 + 1.69 |

## Many workers

`python -m bench scale tiles` sends tiles of 2,000 unevenly busy stores to 13 million rows in 52 weekly files, and checks each answer. A scan
no longer looks at workers that it does not ask, while none is silent or on trial. Each row is one run, in ms of workers plus coordinator, less idling.

| Workers | 1 | 8 | 64 | 96 | 256 |
|---|---|---|---|---|---|
| First run | 0.70 + 0.97 | 1.00 + 1.09 | 0.96 + 1.08 | 1.06 + 1.05 | |
| Second | 0.66 + 0.85 | | | | 0.91 + 1.07 |
| Third, with small objects in huge pages | 0.47 + 0.61 | 0.70 + 0.72 | 0.66 + 0.63 | 0.91 + 0.88 | |
| The busiest worker, times the mean | 1 | 2.9 to 3.0 | 11 to 14 | 16 to 18 | 50 |

So a tile costs 1.2 to 1.3 times what it does on one worker, and once 1.7. An idle worker takes 0.002 cores. 512 workers were not tried.

**The load is not even.** So small a table has eight groups, and three cores never made a worker busy enough to be copied. For the same reason the share
of bytes that a growth from 64 to 96 workers moved says little. It was 36% once, and 4 to 14% in four other tries, and standby copies count as cached.
Where that was looked at, queries read nothing from the store afterwards.

One far key, such as a store 99999, used to put all others into one group. Now the stretch at either end of the range that could hold all distinct
keys is a scale of its own. Far keys at both ends, and far texts, still collapse the groups.

Tiles of an area and look-ups by an index still ask each file's owner. **Gathering them was turned down on paper.** At 200 million lines, an area's ten stores
lie in ten of a week's 23 row groups, so each worker would come to cache nearly the whole table. At 20 billion, a week of an area is millions of rows, and should be spread.

## What is left

- A kept plan that is already split could spare a coordinator a third, by estimate. No smaller step that was found is worth over 2%.
- The compiler has never been given a profile, which usually suits code like this.
- On `tools` with workers of 750 MB, page faults and returning pages take 7% of the workers.
- A join and a grouping that shuffle 12,000 rows in five stages cost eight workers 23 ms, and the coordinator 8.
