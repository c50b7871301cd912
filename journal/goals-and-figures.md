# The goals of 0.5.0 beside the figures reached

The round was to take an unseen portal from about 235 to 1,000 queries a second on 12 cores, and to hold 1,000 over 20 billion rows. **It did neither.**

## The portals

The two commits ran alternately on a machine that did nothing else, with the two portals side by side on separate cores. Both are portals that Varve has by now been tuned on. Each database settled once, for
seven minutes in place of the setting's ten. That is unfair to 24e0f495, whose `retail` was still rising, and which [once gave 535 and 234](full-size-runs.md) after ten. Each run checked six answers, and nothing was refused.

| 200 million lines, seeds 9101 to 9103 | 24e0f495 | 718aad0f |
|---|---|---|
| `retail`, answers a second in a closed loop of 30 s | 330, 312, 295 | 1,006, 1,110, 977 |
| CPU of workers + coordinator, ms | 31 to 35 + 4.1 to 4.4 | 7.5 to 8.7 + 2.5 |
| A correction's median, and the longest change of a dimension, s | 1.6 to 2.2, and 0.8 | 1.8 to 2.3, and 13.5 |
| `marketplace`, answers a second | 194, 167, 169 | 638, 604, 572 |
| CPU of workers + coordinator, ms | 51 to 63 + 6.4 to 9.4 | 14 to 16 + 2.9 to 3.0 |
| A correction's median, and the longest change of a dimension, s | 0.7 to 0.8, and 2.0 | 1.2 to 1.6, and 10.0 |

Those writes are slower because they now bring their summaries' steps. The host kept the machine's cores waiting for 54 s in the last run. Building and settling left no time for open loops, so **no rate was held on this commit,**
and `tools` was not run. `retail` is where it was at afbcb204, and its derived files have grown from 49% to 57% of the table.

## Analysts' queries, a load and a commit

The two commits ran alternately on a machine that did nothing else, three times each. The suites had eight workers on 12 cores, and reuse off. Each query ran once
from its suite's empty caches, when its answer was checked against DuckDB's, and was then timed once. The two suites ran side by side, on separate cores.

| Seconds | 24e0f495 | c832ff5c |
|---|---|---|
| TPC-H at scale 10 | 4.5, 4.0, 3.1 | 3.9, 3.2, 3.4 |
| TPC-DS at scale 10, without query 19 | 25.6, 19.0, 20.3 | 19.7, 16.7, 14.8 |
| That as a share of DuckDB 1.5.1's time in the same run | 0.92, 0.69, 0.83 | 0.76, 0.69, 0.68 |
| Its first runs | 39.7, 30.4, 31.7 | 32.8, 28.4, 23.9 |

TPC-H's gain is within the spread. Query 19 was left out since 24e0f495 did not finish it in three earlier tries, of a few minutes each. The wide table's rows were not made in the time allowed, so it has no
pair. An earlier benchmark had two whole runs of 60fdef5b, in which TPC-H took 0.63 and 0.61 of DuckDB's time, TPC-DS 0.72 and 0.68, and the wide table of 20 million rows 0.97 and 0.80. Query 15 of that table took 25 times
DuckDB's time. ClickHouse was not run.

**Two long queries of TPC-DS became slower in every run.** Query 39 went from 0.23-0.26 to 0.64-0.82 s, and query 51 from 0.37-0.52 to 0.65-0.87 s. Both now group before a shuffle although that shrinks nothing. The likely cause is e45104a5, but
turning its rule off gained nothing that a crowded machine could show. Several short queries are slower too, such as 82, and were not traced.

That earlier benchmark also alternated a load and a commit. 24e0f495 has two runs, since its first was given to the next section's question.

| | 24e0f495 | 60fdef5b |
|---|---|---|
| Loading and sorting 12 million rows of Parquet, s | 2.3, 2.4 | 2.0, 2.4, 2.3 |
| The same in DuckDB | 1.9, 2.0 | 1.8, 2.2, 2.4 |
| One writer's median commit, ms | 289, 286 | 253, 246, 248 |

## Why `tools` has no figure for 0.4.0

At 200 million lines it had failed to settle twice, with no log kept. The third try watched the disk: its 61 GB of free space were gone within three minutes, and a write of the harness then failed.
The space came and went, so we take it for scratch files. No larger disk was at hand.

## Each goal

Few of these were measured in the three runs that the goals ask for. The linked entries say how each was taken.

| Subject | Goal | Reached |
|---|---|---|
| CI | 25 minutes warm, 45 cold | About 20 warm. [Its entry](ci-in-lanes.md) has the other runs |
| The benchmark | 0.4.0 on three portals | Two of them |
| [Fan-out](placement-groups.md) | A tile on 64 and 512 workers costs at most 1.5 times that on one, and asks at most three | On 32 workers, 1.2 times and 1.4 workers. Not shown on 512 |
| | A daily trend under 1 ms | About 1.75 ms |
| [Steps](catching-up.md) | A correction takes 1 core-second, and a move 5 | 0.3 to 1.0 and 0.9 to 2.8 on `marketplace` once warm, but 3.1 and 13 at first |
| | 85% of the rate without writes | Not shown |
| | 100,000 answers compared at random versions | 174,000 over several builds, none wrong |
| Portals | `retail` holds 1,500, the others 1,000 | Missed, as the first section shows |
| | Derived files within half of the table | [Up to 57%](choice-at-rest.md), and 3% more for small summaries |
| | Five times ClickHouse, and twenty unseen shapes | Not measured |
| Motion | Thirty minutes of resizes and faults without a refusal | Not shown. [Growth at 20 billion rows](twenty-billion-lines.md) took 226 s |
| Analysts | Half of the faster peer's time | 0.6 to 1.0 of DuckDB's |
| | Ad hoc queries at half of their CPU | Missed |
| [Two billion rows](two-billion-on-defaults.md) | 500 a second through events | 60 for one calm minute |
| [Twenty billion rows](twenty-billion-lines.md) | 1,000 a second through events, on defaults | No rate held. A closed loop gave 28, with declared derived files |
| [Faults on real hosts](faults-on-real-hosts.md) | The five guarantees hold | No write was lost and no answer wrong. Steps of the store's clock cost reads by time |
| [Auditing](auditors-under-faults.md) | Tags, publishing, comparisons and a history | All built, and checked under faults. A full scan of the history reads only 300,000 rows a second |
| A team's features | Lending views, dbt, maintenance, files in place, single sign-on | All built, and tried by someone else. The units and the chart were linted, but never run |
| Readable code | A newcomer manages with the manual and the headers | Five tasks and both explanations succeeded. "Place" still has three meanings, and no mutex tells the compiler what it guards |

## What the last checks found

- A fresh reader of the lending views found a leak of hidden rows' bounds, after a thousand earlier probes had passed.
- Samples of queries could take the room of a full store's reserve, since the log hears of it only after its release. The test for that had failed in half of its runs on a busy machine. Samples now look for the reserve first.
- Keeping the cache's files open for good broke the test of a hanging disk, so they close every second again.
