# 142. A thread that could not start ended a node, or hung its statements

- **Found by** the testers of known issues and of the record, a model.
- **Shown:** with 4 MB of addresses to spare a coordinator aborted; with 20 MB its clients waited for ever. An export
  outlived its timeout and a cancel.
- **Cause:** pools shrank to no thread, and `ThreadPool::Submit` then threw with the task still queued.
- **Fix:** a pool starts one thread when it is made and keeps it. So only its constructor can fail (`53000`), and
  `Submit` is `noexcept`. One thread for the process asks again for refused threads every 20 ms, since a pool's own may
  be waiting for its queue. `InParallel`, which uploads in parts now use, goes on with the threads that it gets.
  `OrderedTasks` drops tasks that have not begun.
- **Test:** tests/integration/limits/test_threads.py, and test_passing_limits.py, which limits threads, descriptors and file
  sizes for every role under load.
- **Also found** by that test: a write past `ulimit -f` ended any node with SIGXFSZ. The signal is ignored now.
- **Cost:** an idle thread for each pool. A pool's first thread has the priority of whoever makes it, so the loader now
  opens only its DuckDB at low priority.
