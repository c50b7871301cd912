# 250. In a repeat, `sys.history` showed the present

- **Found by** the tester of transactions and the past, a model.
- **Shown:** a watermark of `max(version)` covered a load that the request had never copied.
- **Cause:** only the tables were rewound.
- **Fix:** the history ends at the first try's snapshot. `varve.version` gives that version too.
- **Test:** `test_a_repeat_reads_the_history_that_its_first_try_read` in tests/integration/sessions/test_request_ids.py.
