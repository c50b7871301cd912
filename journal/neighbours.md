# Keeping one statement from the others

Five faults, each a way for one client to take the warehouse. `python -m bench.runaways` reproduces them on four cores.

## A forgotten join condition

A turn ends between row groups, and one row group of a cross product takes minutes. It held every thread for short scans,
and no dashboard was answered.

| Option | Judgement |
|---|---|
| Count a join's estimated output in a scan's size | Misses costly functions, skew and bad estimates: a list of cases, not a mechanism |
| Suspend the fragment in the middle of a unit | The kernels and DuckDB's pipelines would both need resumable state |
| **Let the thread leave its lane** | Chosen. The heartbeat reads each thread's CPU clock. After 75 ms in one unit it is given a lower priority and replaced; it ends after its turn |

The thread must end, because a process without privileges cannot raise a priority again. CPU time, not wall time, decides,
so a thread that waits for the store or for a shared join is not punished. A scan that has sent 4 MB from one worker is long
too, which takes care of clients that stop reading.

One runaway no longer stops dashboards (`tests/integration/limits/test_neighbours.py`; the test times out on the earlier build).
A stream of two a second was still too much in the first measurement: the median went from 14 ms to 620-710 ms, and 22-31%
were refused. Dozens of threads at niceness 10 add up to several cores' weight, so a turn that began as short now goes to 19
after 225 ms. That was not enough either: see [pacing](pacing.md).

## Floods

A query was refused only after it had been planned, on a thread of its own. Remembering refused texts helped only repeats.
Now a query that names a user's table takes its place before planning, and statements being planned count as waiting, so a
coordinator that is itself the bottleneck refuses too. The user with the most statements is refused first.

My wrong guess was that cheap refusals would keep the threads few. Every readable socket still got a thread whenever the
others were descheduled, and at 1,750 threads the coordinator met its address-space limit. The pool now starts no task while
eight for each CPU are younger than 20 ms.

4,000 connections, distinct queries, 6 s, an idle machine, three alternating runs. Capacity was 166-222 queries a second.

| | 0.1.0 | Now |
|---|---|---|
| Answered at 5 times capacity | 73, 82, 65% | 104, 96, 90% |
| Answered at 20 times (0.1.0 took only 10-13 from the clients) | 54, 67, 56% | 85, 78, 74% |
| Threads at 20 times | 2,064 | 609-701 |

At 20 times, the refusals themselves share the four cores with the workers. To answer 85% there, a refusal may cost 0.8% of a
query, which is 160 µs here. Each step was profiled in one flood of about 3,000 to 4,000 refusals a second:

| | A refusal's CPU |
|---|--:|
| Parsed, given a snapshot's place, and refused by three exceptions | About 300 µs |
| A known shape refused unparsed; settings copied only when they have changed | 130-150 µs |
| On the thread that watches sockets, several at a time | 62 µs there, two fifths of it in `send` |

With the last, the coordinator's total hardly fell at first: a whole batch saw the one free place, and all but one were then
parsed and refused. A query that passes now holds its place. With reuse on, a text that was answered before is never refused
unparsed, since its result may be kept. Only simple queries are: an extended one mostly has a known text, which is not parsed
again, but still costs a thread.

## Writers of one file

All rewrote the file, one won, and the rest started over: 24 writers made 509 PUTs.

| Option | Judgement |
|---|---|
| A lock for each table | A convoy would also hold up writers of other files |
| A lock for each file | The winner replaces the file, so all waiters race for the new one; at 64 writers a fifth would lose 100 times in a row |
| Combine the statements into one rewrite | The most throughput, but each must see the others' changes and fail by itself. Not built |
| **A line that follows the file into its replacements** | Chosen. First come, first served; a turn of over 3 s is passed by |

One writer commits 3.2-5.2 times a second, which is the store's latency. 64 committed 1.7-1.8, and now 4.8-5.5. Lines are per
coordinator; between coordinators the commit's conflict check still decides.

## An idle transaction

Any pin kept the inputs of every later compaction, in case its holder wanted to rewrite a file and had to undo them. Now only a
statement that rewrites asks for that. A transaction that first idles past retention and then changes a compacted file gets
`40001`. The flag is a new field of the hold, so logs of 0.1.0 replay as they did.
