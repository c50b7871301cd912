# 2704. With `SUSPEND_AFTER`, a query waited twice for lost workers

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** with all workers lost, `57P03` came after 120 s in place of 60.
- **Cause:** such a warehouse looks as if it were resuming. Its queue held the query for 60 s, and then the scheduler began
  its own wait.
- **Fix:** a statement that leaves the queue while workers are still awaited takes its wait along to its scan.
- **Not done:** refusing in the queue, which counts only ready workers. The scheduler knows which others can serve.
- **Cost:** a resumption's workers now have 60 s to start, too.
- **Test:** `test_lost_workers_are_awaited_for_only_a_minute` in tests/integration/cluster/test_suspension.py.
