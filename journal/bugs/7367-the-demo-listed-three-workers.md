# 7367: The demo listed three of its four workers (open, not reproduced)

- **Found by** a developer, a model, on the work that [followed 0.5.0](../what-followed-0.5.0.md). Its output was not kept.
- **Tried.** One run of the demo on 0.6.0, on four crowded cores, listed all four as `ready`.
- **Cause.** Unknown. The demo waits until both coordinators list four ready workers, and asks again 2 s later. So a worker would have had to
  drop out of `sys.workers` in between.
- **Test.** None, since no way is known to bring it about.
