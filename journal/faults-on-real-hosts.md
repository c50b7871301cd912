# Faults on real hosts

## The question

One machine cannot cut a host's power, which drops what was not synced, or step one host's clock. Do [the five guarantees](../docs/guarantees.md) hold through those and through partitions, now that there are masks and summaries?

The smallest cluster that shows it has ten hosts and 18 cores: the stand-in store, three replicas, two coordinators, three hosts of workers, and the clients. It ran beside [the large one](twenty-billion-lines.md), for about nine core-hours, and this entry was written afterwards.
`tests/promises` recorded with `--dsn`, on c18581d5 with [the new pull](pulling-from-busy-peers.md). The first run was then repeated on ten hosts of their own, to ask the same of the later commits.

## The runs

| | Seed 70, 400 s | Seed 71, 170 s |
|---|---|---|
| Power losses | A host of workers, a replica, a coordinator, the store, all replicas, and all hosts of workers | All nine hosts within seconds |
| Partitions, of 12 s | A replica, a coordinator and a host from the rest; a replica one way | |
| Clocks, stepped for 15 s and back | A replica by an hour ahead, another by an hour back, a host of workers and a coordinator by ten minutes | All replicas ten minutes back; the store ten minutes ahead |
| Answers, and acknowledged writes | 31,536 and 3,728 | 14,547 and 1,631 |
| Statements seen on summaries, and masks seen | 4,118 and 274 | 1,515 and 62 |
| Breaches | **0** | 379, all about times |

The repeat, on 62c700f9 with the same seed and faults, had 36,948 answers, 4,214 acknowledged writes and **0 breaches**.

No answer was wrong and no write was lost. In the first run, the faults of single replicas, of workers and of clocks excused no error.

The checker takes the replicas' clocks to be right within half a second, and the second run broke that on purpose. So we sorted its reports by their texts and times:

| Reports | What | Verdict |
|--:|---|---|
| 119 | Commits were dated too early while the replicas' clocks were back | As [the manual](../docs/versions.md#times-in-doubt) says |
| 123 | Reads by time got `22023`, since the clocks had been set back or the time was in their future | The same |
| 137 | Reads by time got `22023`, since "reads may have missed the commit", from just after the store's clock went back until the run's end 18 s later | Cautious, but the manual did not name this cause. We go by the timing alone, and did not trace it |
