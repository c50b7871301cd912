# Figures of 0.3.0

Retail runs have 200 million lines, 12 cores of an AMD EPYC virtual machine, and the store and caches in a memory file system.

## 4606d2e5 against c63fb75

They took turns on a machine of their own, with defaults on one half and the set-up on the other. The data seed was 29, and the queries' 2901
to 2903. Every write committed, and all 104 answers that were computed anew agreed. That commit still had bug 1622, which starved scans on a
saturated worker. c63fb75's files were on disk.

| Run | Seconds | Served | Refused | Worst p99, s: tiles, analysts | Cores busy | Worker, coordinator, ms |
|---|---|--:|--:|---|--:|---|
| Defaults, 700 | 90 after 600 | 685 | 0 | 0.13, 0.49 | 6.4 | 6.7, 2.5 |
| Restarted | 300 after 60 | 628 | 20,859 | 7.15, 11.7 | 9.2 | 11.0, 3.4 |
| Restarted | 199 after 60 | 641 | 13,397 | 6.19, 8.2 | 9.8 | 11.3, 3.6 |
| Set-up, 1,000 | 300 after 75 | 997 | 0 | 1.06, 1.8 | 8.8 | 6.2, 2.5 |
| | 300 after 60 | 1,010 | 0 | 3.63, 6.4 | 9.6 | 6.6, 2.7 |
| | 199 after 60 | 1,003 | 0 | 0.83, 1.5 | 9.1 | 6.2, 2.7 |
| c63fb75, closed loops | 45 after 45 | 41, 39, 42 | 0 | 14 to 16, up to 19 | 7 | 147 to 158, 14 to 17 |

- **No run of five minutes met every limit.** With the set-up, most misses lay in the first 90 s.
- The first run on defaults refused nothing from 360 s of its warm-up on. Before the second, its writes were taken back by SQL, since a restore would
  have undone the sort. The two restarted runs refused during their first 100 s. The cause was not traced.
- A bulk load took 2.1, 2.5 and 3.1 s against c63fb75's 4.0, 2.3 and 2.7. One writer's commit took 266, 231 and 310 ms against 264, 287 and 236.
- `bench tpc` failed its check there, as it compared our exact averages with DuckDB's floats. Mended, it ran in turns on another machine:
  63172823 took 1.30, 1.20 and 1.39 s at scale 10, and c63fb75 1.49, 1.05 and 1.48. At that scale only 12 queries of each were checked in the time allowed; at scale 1 all 22 agree.

## Beside DuckDB, and disturbed

These are single runs with the set-up, while compilers and tests used the machine's other cores. The first two are of 3f9a0b10, and the rest of
a09bf107. Each had 4 to 8 answers computed anew, which agreed, and every write committed.

| Run | Served | Cores busy | Worker, ms | Coordinator, ms | Tiles' worst p99, s | Refused |
|---|--:|--:|--:|--:|--:|--:|
| A closed loop under writes, on a full machine | 1,052 | 9.1 | 5.6 | 2.8 | 0.14 | 0 |
| `--peer`: no writes or reuse, 45 s after 30 | 1,308 | 11.0 | 5.7 | 2.5 | 0.09 | 0 |
| 800 a second without writes, 60 s after 45 | 790 | 6.2 | 4.7 | 3.0 | 0.29 | 0 |
| The same with writes, and a correction every 5 s | 790 | 8.9 | 7.4 | 3.6 | 1.14 | 0 |
| 560 a second from empty caches, for 70 s | 262 | 7.8 | 22.1 | 6.0 | 39 | 20,099 |
| 600 a second on 4 workers, then 6, then 4, then two kills | 570 | 10.7 | 14.4 | 4.0 | 1.94 | 6,121 |

- DuckDB 1.4.3, on its own storage and the same cores, answered 7.3 a second with 8.8 cores busy, and all 328 of its answers were Varve's.
  One at a time, it took 59 times Varve's CPU as a geometric mean. Only one receipt was slower here: 10.9 ms against 7.6.
- Frequent corrections raised a store's p99 from 150 ms to 688, where the goal is half as much again. Both runs had their worst stretches first.
- **A cold start refused queries for 50 s.** It had met its goal of 20 s at 30 million lines, but here it fetches 5.9 GB. Even on full
  disk caches, a restart at 800 a second refused for 25 s.
- **Four workers on the same cores cost about twice as much a query as one,** counting their handovers. So 600 was near their capacity, and not
  the 70% that we had meant to test. Growing took 22 s and refused for 30, and each kill for 20 to 30. Shrinking refused nothing.
