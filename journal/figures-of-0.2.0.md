# The figures of 0.2.0

These were measured for that release.

## Single faults

`python -m bench faults --faults 21 --rounds 1 --seed 7` measures single faults, with the store's latency and errors on,
and stops at a wrong answer. It ran three times on an idle machine of 32 cores, shortly before the last fixes;
`retention` ran once, on a busy one.

| `--runs` | Fault | Result |
|---|---|---|
| `lost` | One of 8 workers is killed or paused after some of its 10,000 files were stolen, or a thief is killed | All 63 scans were exact and counted each file once. They take 3.0 to 3.5 s without a fault. A kill added at most 0.50 s and a pause 0.91, and at most 0.21 s of scanning was redone |
| `slow` | One of 16 workers runs a tenth of the time | The scan takes 1.09 to 1.11 times as long, and 8.4 to 8.6 times without stealing |
| `retention` | A cold query outlives a retention of 2 s, through 431 commits | It was right after 201 s. New reads got `72000` after 2.6 s. 3.5 s after its end, the store held only the live file |
| `metadata` | Each replica in turn is killed, and paused | Nothing failed. The slowest read took 10 ms, and 5 ms without a fault; the slowest commit 1.05 s, and 0.76 s |
| | All three replicas' disks are emptied | All of about 250 commits were there, 1.8 to 2.1 s after the restart |
| | Two replicas are killed, or paused | Reads and writes get `57P03` after at most 9.9 s |
| | The store is killed, or paused | No warm read failed. The slowest took 32 ms |

## Separate hosts

[Each run](three-hundred-a-second.md#the-last-runs) is listed elsewhere. The busiest of 32 hosts had at most 1.16 times
the mean CPU. Four coordinators served 3.5 times as many small queries as one. After a minute at three times the highest
rate, latency was normal within 10 s. The one shape of eight with an exact distinct count took two fifths of the
workers' time.

| At about 70% of the highest rate | p99 of the worst 10 s | Refused |
|---|--:|--:|
| A host is paused, cut off or lost, three times each | 1.6 s once, else under 1 s | 0 |
| From 32 to 21, at 70% of their rate | 1.5, 1.3, 0.5 s | 0 |
| And back | 1.6, 2.0, 1.2 s | 0 |
| From 64 to 96 | 1.3, 2.3, 1.7 s | 111, 471, 461 queries |
| Round trips of 10 ms | 2.4 s at first, 0.5 s after 20 s | 7% |

## Overload

All nodes shared four cores of a busy machine, whose speed drifts by a fifth. Every answer was checked.

- **Runaways** (`python -m bench runaways --runs runaways --seed N`): dashboards at 60% of capacity for 32 s, beside two
  runaways or stalled readers a second and a slow worker. In five seeds none failed, and their p99 was 0.9, 1.2, 1.2, 1.6
  and 2.2 times its calm value.
- **Floods** (`--runs flood`, with `--reuse` off and on): distinct queries from 4,000 connections. At five times capacity
  97% and 104% of it was answered, and at twenty times 93% and 94%.
- **Memory** (`python -m bench hard-limit --seed 5`): such traffic for 30 minutes, with writes and 246 kills, pauses and
  resizes. Workers of 256 MB peaked at 1.04 times their flag, and a coordinator of 768 MB at 0.80. Other work shared the
  cores, and 5% of the dashboards were refused, as were 14 tries of writes. 300 writes committed, and none failed.
