# Placement groups: a tile asks one worker

## The problem

Each file of a scan went to its own owner. A tile reads a file for each week and each recent load, so on eight workers it asked
6.1 of them, and each had to decode the plan, make tallies and export states. Several workers also had to exchange all their
groups, where one sends only its top twenty. The same tiles cost the workers 1.7 ms on one, 5 to 6 on eight and 10.4 on 32.

## The options

| Option | Gains | Costs |
|---|---|---|
| **A key in each file,** with bounds in the log and compaction that cuts each period at them. This was [the first design](files-and-states.md#groups) | Each column is cached once, and a writer warms the right worker | New stored fields, a rewrite of every table, and 14 times the files at 20 billion lines. On paper a wide scan loses 17% |
| **A key for each scan,** computed from its conditions. This was built | No file, format or write changes, so loads and wide scans keep their files, and old stores gain at once | A column that both tiles and wide scans read is cached twice. A new file's row groups make a second hop |

The first was not built, so the two were not measured against each other. Both send a tile to the same number of workers, and
so the first could only gain cache bytes. Those are the second's price, and are given below. [The manual](../docs/inside/scheduling.md#placement)
has the rules. Because a cache entry remembers its last reader's key, the balancer, handover and standbys needed no second
mechanism: they go by that key where they went by the file's ID.

## The figures

These replay 1,000 tiles of `retail` at 20 million lines, with a file for each week, on the layout that Varve chose under traffic and
writes: 18 summaries, a copy and about 20 loose files. There were no writes or reuse during the replay, and summaries were still
parts. All processes shared four cores of a machine whose load was 60 to 180, so times drift by a fifth. Each cell is the CPU of
a tile in ms, workers plus coordinator, less idling. Runs alternated, and no answer differed between them.

| | Workers | Asked | All tiles | A store's | A supplier's | An area's | Cached MB |
|---|--:|--:|---|---|---|---|--:|
| After | 1 | 1.04 | 1.7 + 1.6 | 1.5 + 1.7 | 0.9 + 1.5 | 3.1 + 2.3 | 797 |
| Before | 8 | | 5.0 + 1.7 | 5.3 + 1.9 | 3.8 + 1.8 | 7.3 + 2.1 | 1,014 |
| Before, again | 8 | | 6.0 + 2.2 | 5.5 + 2.3 | 3.9 + 1.9 | 8.2 + 2.4 | 1,181 |
| After | 8 | 1.21 | 2.0 + 1.5 | 1.3 + 1.1 | 0.8 + 1.1 | 3.9 + 1.7 | 1,458 |
| After, again | 8 | 1.21 | 2.3 + 1.6 | 1.9 + 1.7 | 1.1 + 1.5 | 4.9 + 2.0 | 1,508 |
| After, with `work_stealing = off` | 8 | 6.11 | 5.2 + 2.3 | 5.2 + 2.8 | 3.6 + 1.8 | 7.5 + 2.6 | 839 |
| Before | 32 | | 10.4 + 2.4 | 11.0 + 2.6 | 6.5 + 1.9 | 14.9 + 3.0 | 1,378 |
| After | 32 | 1.36 | 2.6 + 1.4 | 1.9 + 1.1 | 0.9 + 1.2 | 6.1 + 1.7 | 2,195 |

The later program has other changes of the same day too. The row without stealing shows that they explain none of the gain, since that
setting sends each file to its owner again. The caches hold 28 to 44% more on eight workers, and 59% more on 32. A week has only three row
groups here, which eight groups share, so a table of full periods should duplicate less. That was not measured.

### What each change gains

| Change | Shown by | Workers' ms on eight, before and after |
|---|---|---|
| Groups of summaries and copies, and loose files that follow | An early build in which a bug kept tables from having groups, on 1,500 tiles | 5.6 to 2.7, and 1.59 workers asked |
| Groups of tables, with the short cuts of one worker | A store's top products of a year, which that build left at 16.1 | 14.6 or 17.1, to 3.3 or 4.7 |
| Groups of copies alone | A supplier's days of a year | 3.0 or 3.1, to 0.8 or 1.3 |

Loose files, the short cuts and stealing whole were not measured apart.

### The roofline

Placement can at best reach the cost on one worker, 3.3 ms. Eight workers are at 1.05 and 1.2 times that, where they were at 2.0 and 2.5.
Thirty-two are at 1.2 times, where they were at 3.9. The hardware's floor for a supplier's days is about 0.14 ms, by three ends of an exchange
at 25 µs and 1.3 ns a row. That tile now costs 1.7 to 3.0 ms, or 12 to 21 times the floor. What is left is the fixed cost of
planning and opening one fragment, which prepared fragments would cut.

## Wrong guesses

- The first test for unsorted files asked for a NULL span. Spans have no count of NULLs, so every file seemed unsorted, and no table had groups.
- A scan first returned to its files' owners as soon as its worker expected 250 ms more. A thread that waits for a core after its first few
  units expects that too, so now the scan must also have taken as long.
- The planner first expected one worker also with `work_stealing = off`. Eight workers then sent all their groups, and a store's top products
  cost the coordinator 17.6 ms in place of 2.5. The table's row without stealing still has that.

## What is left

- An area's stores are scattered over the key, so its tiles on rows still ask every owner. So do look-ups by an index.
- Equal stretches suit evenly spread keys. One far outlier puts all other keys into one group, which only copies then spread.
- A light scan on one worker gives no verdict on whether that worker lags. Wide scans, hedges and the choice among copies still do.
- A cold start warms the files' owners, and a group's worker fetches from them at its first tile.
- Every group's worker fetches each small load from its one owner.
- The balance under uneven keys, more than 32 workers, and the benchmark of record with writes were not measured.
