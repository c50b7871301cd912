# Evening out load with copies of hot files

## The problem

With 200 files on 32 hosts, the busiest owner has 2.1 times the mean load, in the simulator and on real hosts alike, and
it sets the pace. Stealing cannot mend that, since dashboards' columns cost more to move than to scan
([stealing-that-pays.md](stealing-that-pays.md)). The data has to be there before the query.

## Three ways, on the same traffic

`simulate_load` with its defaults: 32 two-core hosts, a billion rows, a closed loop of 64 clients. One run each.

| Placement | Queries a second | Busiest CPU over the mean | Memory, GB | Workers asked |
|---|--:|--:|--:|--:|
| Whole files by hashing | 96 | 2.1 | 13.5 | 19.6 |
| Finer units: halves of files | 144 | 1.4 | 13.5 | 24.7 |
| Fifths of files | 126 | 1.6 | 13.5 | 27.6 |
| Bounded loads of 1.25 within each query, 10 Gbit/s ([patch](bounded-loads.patch)) | 152 | 1.4 | 20.2 | 21.7 |
| The same at 300 Mbit/s | 117, with a p99 of 4.1 s | 1.3 | 20.2 | 21.7 |
| **Copies by load**, 10 Gbit/s | 207 | 1.00 | 20.5 | 20.5 |
| The same at 300 Mbit/s | 211 | 1.02 | 21.7 | 20.2 |

Finer units were simulated as more and smaller files. They need no state and no memory, but remain a lottery (fifths drew
worse than halves), know nothing of hosts' speeds, and turn a query over three files into one over fifteen workers. Bounded
loads count files and not work, and each new window spills other files, which the query then waits for. Copies reach what
the cores can do. On 32 real hosts they brought the busiest from 2.2 to 1.10 times the mean within 30 s, with no store read.

Their price is memory: 1.5 times the hot set here, and 1.13 times on 12 workers, which went from 90 to 126 queries a
second. Only a busy worker's excess is copied, and a worker's copies have a budget. On one machine whose cores are all taken
they gain nothing: eight workers beside heavy builds served 80, 88 and 74 queries a second, in turns with 89, 88 and 83 with
`work_stealing = off`, and an earlier pair gave 82 and 107. Standbys and copies were still being made in those runs.
With cores to spare (six workers, the three shapes of up to a week, 300 Mbit/s) the defaults served 235, 260 and 284 as
the copies came, in turns with 242, 226 and 214.

## Details that mattered

- **Workers hold the truth**, and tell every coordinator which copies they have. So nothing is agreed on or stored.
- **Time spent fetching is not load.** Otherwise a cold start, or a disk that is too small, would set off copies over the
  very links that are the bottleneck.
- **Files with a choice are placed last**, by each holder's queue times its recent time for a unit. That evens out one query,
  other coordinators' queries and slower hosts at once.
- **Stealing among the holders adds nothing measurable** after that: 207 and 211 with it, 199 and 213 without. It stays for
  a host that turns slow in the middle of a scan.

## Losing a host at peak

Twelve simulated one-core workers on 300 Mbit/s, at 82 queries a second, two thirds of their capacity. The 10 s after the fault:

| | p99 | Refused |
|---|--:|--:|
| No fault | 0.55 s | 0 |
| One is paused, with copies alone | 3.3 s | 34 |
| One is paused, with [standbys](handover.md#the-spare-rate-and-standbys) | 0.75 s | 0 |
| One is killed, with standbys | 0.73 s | 0 |

The guess that copies would cure this too was wrong. With 105 queries a second arriving, standbys gave 1.5 and 1.8 s.
