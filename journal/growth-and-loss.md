# Growth under load, and losses with full caches

Each figure is from one run, on four cores of a machine with a load average of 45 to 75. The changes were not measured one by one.
The retail workload was **not** run through resizes or kills.

## A saturated source

It waited 50 ms for a lull, which the window took for a slow link, so one batch stayed in flight: 11 to 14 MB/s. A reply now says how
long it waited for a lull or a core, and the window leaves that out. `busy-warehouse-grows-slowly.py` then gave 94 MB/s.

## The 50 s after a second loss

The run at six billion rows was not repeated. A small model of it had four hosts on links of 100 Mbit/s, 24 million rows in caches of
210 MB, and five skewed queries a second. With the code, it showed two causes:

- **Full caches had no standbys.** They stopped growing at four fifths. A standby was also the first hot entry to be evicted, and a failed
  offer was not repeated for ten minutes.
- **A killed worker is worse than a lost host.** Once it is back, all its stand-ins' misses go to it and not to the store, through the link that
  also carries its answers.

Standbys now compete by a quarter of their owner's uses, always get a tenth of the cache, and are renewed. A miss that finds a megabyte under
way from that peer for 400 ms goes to the store. A worker that returns with its disk is ready at once.

| The slowest query, in s | A kill | Then a lost host | Then another kill |
|---|--:|--:|--:|
| Before | 2.8 | 4.5 | 9.1 |
| After | 4.1 | 1.4 | 5.6 |

**So this is not cured.** The first kill read 66 MB from the store, against 21, and why was not found. Only about 100 MB of standbys had been made in
the 40 s before it. After the lost host, the table hardly fits, and standbys then cost own entries their place: a later query took 3.3 s.

## The store beside the old owners

After 3 s, a joining worker also takes from the store the hottest files that its pulls have not begun. It is meant for busy or few sources, where
it was **not measured**. Where the newcomer's own link is the limit, it gains nothing and queues on that link. In the model above with caches of
900 MB, growing to six took 10 to 15 s either way, and the slowest query 0.46 s against 0.06 before. Other changes lay between those two builds.

## Admission

From 48 threads on, every warehouse ran 48 wide statements at once. That now grows with the workers past 32. In `simulate_load`, which has no
admission, 64 workers served 135 queries a second to 48 clients and 194 to 96. But 96 workers served 255 to 48 and only 263 to 144, in runs
of 5 s. Whether it ends the refusals from 64 to 96 hosts is untested.
