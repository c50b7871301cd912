# 1024. With `result_reuse` on, probes failed and queries read rows

- **Shown:** under writes, "a summary cannot be checked just now: internal error: vector::_M_range_check". No answer was wrong.
- **Cause:** a probe used its asker's exchange, which looked the probe's tables up among the asker's to keep partials.
  The random tests hid it, since their `EXPLAIN` then ran the same probe without reuse.
- **Fix:** a probe's fragments are never inspected. Nor do they count as the result, which an `INSERT` would have
  written to its table; no probe was seen to come to that. Tested in tests/integration/derived/test_summaries.py.
