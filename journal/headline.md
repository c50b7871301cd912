# The headline figures against their targets

## Problem

The kernels and reuse were tuned on a machine whose other cores were overloaded. Commit `41595eb` was therefore run three
times on an idle one, on new seeds, alternating with the [baseline](baseline.md). The method and the figures are in
[docs/performance.md](../docs/performance.md). These three runs were the only ones made.

## Outcome

| Target | Measured | Verdict |
|---|---|---|
| Reuse off: 3 times the best peer | 3.5, 3.4, 3.6 | Met |
| No shape slower than the peer alone | One store's trend: 3.30, 3.50, 3.16 ms against 3.29, 3.18, 3.42. The other seven are 1.7 to 16 times as fast | Missed narrowly: a tie, and 10% behind in one run |
| Reuse on: 20 times the peer, p99 under 1 s | 26, 21, 21 times, with 204, 294, 210 ms | Met, on warm caches |
| At 300 a second, p99 under 100 ms | 91, 83, 141 ms | Missed in one run of three |
| Storm, p99 under 1 s, reuse on | 38, 27, 39 ms | Met |
| The same, reuse off | 284 ms, 3.6% refused, 708 ms | Missed in one run of three |
| A repeat under 1 ms | 0.51, 0.47, 0.43 ms | Met |

None of the misses was profiled, so the causes below are guesses.

- **300 a second has a worse p99 than 1,000** in every run. It goes first, so it pays for filling the reuse caches.
- **The storm that refused queries** came right after the other six shapes, with only 3 s of the main shapes to warm up
  again; in the other runs it came before them. But the third run was close too: its clients fell 30 ms behind their
  schedule at p99. The closed loop that sets the rate has no loads, no bursts, and 8 workers on the cores instead of 12.
- **The storm with reuse on runs at 70% of the highest rate tried,** not of the highest that holds. At 2,500 a second
  half of the cores were idle, so 70% of the true capacity would be a harder test.

## Noise

The machine waited for its host's CPUs for 35, 19 and 50 s in all during the three runs, which took 308, 378 and 385 s, and
for 15, 4 and 1 s during the baseline's, of about 35 s. Varve's capacity ranged over 27% and DuckDB's over 26%, but their
ratio only over 7%. So quote ratios from within one run. The baseline's seeds were 930931, 9212 and 6123.

A short script called the scenarios of `bench/scenarios.py` in turn, so that the storm with reuse off and the other shapes
could follow on the same cluster, and take their rates from the same run. The first run had no time left for the other
shapes. The workers' disk caches were kept from one run to the next; the processes were restarted.
