# 7361: Growth under overload takes minutes (open)

- **Found by** the run at [twenty billion lines](../twenty-billion-lines.md#the-runs).
- **How it showed.** Growing from 64 to 96 workers took 226 s, and 21 of the 32 newcomers were ready after 120 s.
- **Cause.** It is not proved. A pull holds back from a busy peer, so the shares of the busiest probably came last.
- **Tried.** [A window for each peer](../pulling-from-busy-peers.md), which made only the start quicker.
- **Test.** None. It showed as a time, with a terabyte of caches on saturated links between hosts. Processes on one host share no such links,
  and a limit on the time would measure the machine.
