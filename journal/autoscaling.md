# Autoscaling

## The problem

A tenfold step in load must grow a warehouse, and the end of it shrink the warehouse, with no flapping. No process sees
every query, any coordinator may die, and each resize moves cached data.

## Who decides

- **One coordinator, such as the first by name.** Needs a hand-over, and two that disagree about who is alive both act,
  so the catalog must arbitrate anyway. Not built.
- **The metadata replicas.** They see no queries. Not built.
- **Every coordinator** (chosen). They already exchange their demand for admission. A step names the revision of the
  warehouse that it was decided on, so the catalog takes the first and refuses the rest. A step that arrives late, from
  a paused coordinator or after an operator's `ALTER`, is refused the same way. The others see the new size and start
  their windows again. The test has three coordinators, none of which sees a queue alone, and finds each step once.

## Is a step a version?

Yes. A log command without a version would keep versions for data alone, but needs its own command, history and
checkpoint state. `ALTER WAREHOUSE` already makes a version, steps are at least 5 s apart, and "why did we have 96
workers on Tuesday" is an audit question that `sys.history` then answers. The cost is that the version can rise while no
user writes.

`SET SIZE` alone ends autoscaling. If it only moved the size within the range, an operator who asks for 96 workers before
a known peak would lose half of them 30 s later.

## The signals

Growth looks at demand: the widths that run or wait ([admission.md](admission.md)). Utilisation cannot tell one long
query, which fills any warehouse, from a queue. Shrinking looks at the time that the workers' threads report with each
batch. That adds up exactly over coordinators, which "was anything running" does not.

## Flapping

The unit tests drive the policy with a fluid model: dashboards of eight tiles arrive at random, each tile a second of one
worker, with a range of 8 to 96. Twelve steady loads from 1 to 70 busy workers each settle for 10 minutes, and then the
steps of one hour are counted. One seed.

| Policy | Loads with over 4 steps | Most steps |
|---|---|---|
| Grow after 5 s above 2 widths; growing within 10 minutes of shrinking doubles the calm needed (a024775) | 8 | 8 |
| Double after 5 s above 16 widths, add half after 20 s above 2; 30 minutes (d291f69) | 2 | 9 |
| And any such regret halves the utilisation that shrinking needs | 1 | 7 |
| Double above 24 widths, and N regrets divide that utilisation by N + 1 (shipped) | 0 | 3 |

The wrong guess was that the band between 30% busy and a queue of 5 s was wide enough. With bursts, a warehouse under 40%
busy has such a queue several times an hour. The second was that waiting longer cures it: the warehouse then returns to the same
wrong size, only later. It has to learn that this load needs more room. The price is idle workers: after a regret the
model runs at 25 to 37% busy. The thresholds were tuned on this model, so it shows that they can settle, not that they
do on every load. While changing the policy, the tests' allowance for idle workers was widened from 4 to 7 times the
load, and a periodic load was given 10 cycles to settle instead of 5.

## On a cluster

The run is in [the figures of 0.1.0](figures-of-0.1.0.md#overload-and-autoscaling). Two things in it were not expected.

- Most of the delay is not the policy's: it asked for workers 8 s after the step, and they needed 15 s more to warm.
- The second doubling was decided on the backlog left from that wait. Four workers might have been enough.

On the two threads at the start, the 90-day tiles counted as long, so they waited up to 10 s instead of being refused.

## With faster queries

The first run stepped from 3 to 30 queries a second: 4 workers were ready at 39 s and 8 at 60 s, after a step at 16 s. One
query of 1,488 failed, and p99 reached 9.7 s. With the fused kernels, two workers served even 100 a second and rightly
did not grow. So the run now starts at a quarter of the measured capacity, on warm caches.

Warming was again most of the delay. It was bound by the handover's rate, of which a source with one thread has little.

| Handover, for each thread | Asked for 4, to 4 ready | The step, to 8 ready | Refused during the step |
|---|---|---|---|
| 32 MB/s, on overloaded cores | 13 s | 31 s | 3,580 of 6,152 |
| 128 MB/s (shipped) | 3 s | 15 s | 2,032 of 7,272 |

The cores differed, so part of the gain may be theirs. The policy's constants were left: it asked 5 s after each step
that it could see. Two doublings still cost 10 s of refusals. A step sized by the share of refused queries would save
one, and warming workers could steal from a standing queue; neither was built.
