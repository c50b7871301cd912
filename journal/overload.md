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
