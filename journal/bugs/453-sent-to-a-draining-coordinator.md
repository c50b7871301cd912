# 453. A failed disk sent readers to a coordinator that was stopping

- **Found by** a tester of the last fixes, a model. It came from the fix of bug 420.
- **Shown:** no client could connect for 25 s.
- **Cause:** the roster did not say that a coordinator drains.
- **Fix:** it announces that as it does a failed disk. A paused one still counts until it leaves the roster, after about
  10 s.
- **Test:** that of bug 420.
