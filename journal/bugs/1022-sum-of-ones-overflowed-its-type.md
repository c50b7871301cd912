# 1022. `sum(1::decimal(18, 17))` failed where a summary served it

- **Found by** reading, before any release had summaries.
- **Cause:** a sum of ones is read from a cell's count, which was cast to the type of the one.
- **Fix:** only if that type holds any count. Tested in tests/integration/derived/test_summaries.py.
