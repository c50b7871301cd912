# 291. On default sizes, making another warehouse stalled `main` for 30 s

- **Found by** the tester of nodes, a model. It came with the fix of bug 161.
- **Shown:** after `CREATE WAREHOUSE`, a dashboard on `main` waited 30 s, if a grouping ran on its only worker.
- **Cause:** that worker is restarted with a smaller share. It waited for others to take its shuffled rows, though there
  were none, and its successor starts only once it has ended. Any SIGTERM of a last worker did the same.
- **Fix:** a worker without heirs waits only the 3 s that it gives to short scans. The dashboard waited 3.6 s.
- **Not chosen:** never restarting a last worker, which would overcommit the host again.
- **Cost:** work that would have ended between 3 and 30 s is done again by the successor.
- **Checked** later for `40000`: none in 45 writes, cursors and slow reads over shuffles, through five stops of the only
  worker.
- **Test:** the last in tests/integration/limits/test_default_sizes.py.
