# 178. Each query found a cut between workers anew

- **Found by** a tester of faults, a model.
- **Shown:** during a one-way cut between two hosts of workers, every small shuffled query took 10 to 29 s. The answers
  were right.
- **Cause:** `StageGraph` avoided one worker at a time, after several timeouts, and only for its own query.
- **Fix:** the coordinator remembers the pair (`schedule::Cuts`), and gives one of the two no stages. While queries run,
  it has the reader call the holder, and forgets the cut once that works. A time limit instead would have made one query
  pay again at each expiry. It prefers to avoid workers of a host that it already avoids, or both sides would be used up.
- **Cost:** a new message to workers. During a cut, shuffled queries run on fewer workers. The first query still waits
  once for each worker that has to be avoided, and each coordinator finds out by itself. If an idle worker repeats
  the stuck work before a read has failed, the cut is not noticed, and each such query takes 0.4 s longer.
- **Test:** tests/integration/failures/test_cut_between_workers.py, which now looks at redone work instead of the time, and heals
  the cut; tests/unit/schedule/cuts_test.cpp.
