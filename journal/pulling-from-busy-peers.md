# Pulling from busy peers

## The problem

At [two billion lines](two-billion-on-defaults.md#the-runs), growth took four minutes, and each newcomer idled while it pulled 17 to 36 MB a second. One machine does not show that.

So we logged where each pull's time went, on six hosts of 3 cores under 16 clients. A newcomer pulled 66 MB a second there. For a batch of 0.6 MB:

| Part | ms |
|---|--:|
| The source read it | 0.7 to 2.2 |
| The newcomer stored it | 0.8 to 4.2 |
| From the request to the reply | 47 to 52 |

Half of the replies took over the 40 ms at which the window shrinks, so it stayed near its least. **The wait was at the source,** whose network shares its busy cores. And since files come one after another,
all three threads asked the same source, while the others gave nothing. We had also suspected the reads of small entries and the unpacking, and both were innocent.

## The options

| Option | Verdict |
|---|---|
| A longer delay than 40 ms | Not built. It adds that wait to queries on a slow link |
| One batch always under way from every peer | Not built. With 64 peers that is 32 MB, or 0.9 s on 300 Mbit/s |
| A window for each peer, and one for the own link that goes by the quickest of the last eight replies | Built first. It went on growing for eight replies after the link had filled, and in the unit test's model queued 79 ms |
| The same, but the own link's window grows only with a quick reply, and shrinks after eight late ones | Chosen, in f955a68a. It queues under 45 ms in that model |

Each batch now has a thread of its own, up to 32, so a slow peer holds up no other's reply. Standbys have one.

## What it gave

In the growth from 64 to 96 workers at [twenty billion lines](twenty-billion-lines.md#the-runs), the median newcomer took in this much, and the cluster was overloaded throughout:

| Seconds after the start | 10 | 20 | 30 to 60 | 70 to 220 |
|---|--:|--:|--:|--:|
| The median, MB a second | 117 | 63 | 35 to 39 | 14 to 53 |
| The slowest | 16 | 14 | 2 to 4 | 1 to 16 |

**So only the start is quicker, and growth still took 226 s.** We suppose that the quick peers are done first, and that the rest is the shares of the busiest, which each give as slowly as before. The old pull did not run at this size, so the gain by itself
is unmeasured. A newcomer could take those shares from the store, but here that was saturated too.

One flaw is known and not mended. Both kinds of window start at the same size, so the first peer's batches fill the own link's. If that peer is silent, the others wait until it is given up, which takes 2 to 6 s.
For the same reason, a pull whose replies are all late stays with one peer, as the old one did. That may be part of the slow end above.

## A restart

When all 96 workers restarted with their disks, the first ten to be ready owned every key, and got all the merges. The other 86 each wanted only 15 to 400 MB from those ten, and pulled it at about 2 MB a second.

Since c832ff5c, while under half of a warehouse serves, a worker that lacks less than a quarter of what it holds pulls only joined tables. Before, 10 were ready after 30 s, and 67 after 80 s. In a later restart, 69 were ready
within 10 s, and 95 after 45 s. But no merges were waiting then, so the gain is not that of this change alone.
