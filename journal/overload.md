# Overload: a fair queue for threads, and a short one at the warehouse

## The problem

At twice its capacity, one worker's timely answers fell from 1,740 a second to 60, and stayed there for 15 s after the surge. One user's 3,000
connections made another's tile take 2 s, past its timeout, and nothing was refused. There were four causes.

1. Statements waited for a coordinator's thread in order of arrival. That queue had no bound, knew no users and had no clock. When the coordinator
   was the bottleneck, the warehouse's queue was empty, so nothing was ever refused.
2. A refusal took the admission's lock, under which each arrival and departure passed over up to 512 entries, and then the query log's lock, which
   a sweep held while it waited for the first. The extended protocol was never refused early.
3. Sixteen light statements ran for each thread. They queued at the workers, which know no users.
4. Every waiting statement held a thread and one of 512 places. So a cold cache refused queries within a second, however soon it would have been warm.

## The design

Queries wait where it is free: before they have a thread (`pgwire::WaitingRoom`). The warehouse's queue stays, for what only planning can tell: size,
width and runaways. It publishes three states in an atomic *gate*, and holds about 32 waiting statements in place of 512, so its passes are short.

Options that were reasoned about and not built:

- **One queue only, before the threads, with a limit that follows latency.** A write waits 0.3 s for the store, so a limit that suits tiles would have
  cut inserts from about 1,000 a second to a quarter. That queue also cannot know a scan's size.
- **The trial's fixed 96 places, with a flag for "full".** It knows no users, and refuses a cold start at once.
- **The user with the fewest running goes next,** as at the warehouse. Among thousands of modest users, one with a `COPY` of an hour would never get
  a second thread. Turns starve nobody.
- **A lane passes the gate if any other runs more.** One analyst with two queries would then have let a whole crowd through. An equal share does not.

Refusing is not strictly free of locks. It takes four that are held for well under a microsecond: the room's, the gates', the shapes' and that of
the list of new runs. It takes none that is held during a pass over a queue. Each refusal is still recorded in `sys.queries`.

Wrong at first: a full gate refused only from the longest lane, so a tie with a modest user's lane left a query waiting. And compaction was to go on
for 3 s of every 10 by the clock, which its visits, 5 s apart, could have missed for ever. It now counts from its last start.

## Figures

`python -m bench crowds --cores 3 --seconds 16`: eight workers and a coordinator on three cores, 4,000 connections, and every answer checked. Other
work gave the host a load average of 80 to 170, so capacity, measured just before each surge, is uncertain by a fifth. The runs alternated.
"Settled" is from 5 s on, after the 3 s in which any burst is taken. Answers are timely within 1 s, and are given as a part of capacity.

| Three runs each | Capacity | Timely, whole surge | Timely, settled | From 2 s after it | The other user's median; p99 |
|---|---|---|---|---|---|
| Before, twice capacity | 1,484, 1,524, 1,660 | 11%, 9%, 12% | None | All late, by 15 to 18 s | 1.1, 2.5, 1.5 s; 3.2, 2.8, 3.0 s |
| After, twice | 1,372, 1,507, 1,339 | 86%, 86%, 111% | 95%, 97%, 124% | None late or refused; p99 91, 65, 45 ms | 27, 21 ms; 64, 53 ms |
| After, four times | 1,196, 1,494, 1,543 | 77%, 74%, 96% | 99%, 95%, 116% | The same; p99 65, 67, 35 ms | 40, 24 ms; 404, 380 ms |

The other user's third run was lost to an edit of the script. Two earlier runs of 12 s, of the first commit, settled at only 77% (twice) and 85%
(four times). One run in the extended protocol settled at 86%, at twice capacity.

**Two targets are missed.** The first 3 s of a surge are mostly late, which is the price of taking bursts. And at four times capacity the other user's
p99 is 0.4 s. Presumably that is the moment of the cut, when the clients' backlog of thousands reaches the one thread that reads sockets, in order of arrival.
That thread takes about 25 µs for a request, and 15% of a core at 6,000 a second.

Below capacity nothing changed. In five alternating closed loops, the old program gave 1,341 to 1,488 a second, and the new one 1,445 to 1,535, with
0.9 to 1.0 ms of the coordinator's CPU for a query in both.

Each rule by itself, switched off in a trial build. One run each of 10 s, at twice capacity over 2,000 connections:

| | Timely, settled | The other user's median; p99 |
|---|---|---|
| All rules | 129% | 18; 73 ms |
| Without cutting the line for threads | None, and no recovery | 34; 77 ms |
| Without turns by user | 121% | 535 ms; refused |
| Without the gate | 89% | 26; 140 ms |
| Without the limit on light statements | 104% | 23; 75 ms |

The coordinator is the bottleneck there, so the last two differences are within the noise. With tiles of eight times the rows, one run
each gave 134% and 24; 64 ms with the limit on light statements, and 87% and 32; 200 ms without. That hints at a gain, and does not prove one.

**The retail portal** (5 million lines, reuse on, no writes; one run each of 15 s at twice capacity) gains less. In its three stretches of 5 s,
timely answers were 15%, 14% and 60% of capacity before, and 33%, 68% and 90% after. The coordinator's CPU for an answer was higher than in the closed loop.
Its plans were still being learned, and refusals may break up the pages whose tiles share results. Neither was confirmed.

**Empty caches.** The benchmark's table warms too quickly to tell: neither program refused anything. With a new worker and a store that was paused for 5 s,
the old one refused some of 700 queries, and the new one answered all (`test_overload.py`). Pausing long queries and compaction was not measured.

This replaced `Expect`, `RefusalFor`, `IsRefusing` and `RefuseAtOnce`. In `src`, 189 lines went and 857 came.
