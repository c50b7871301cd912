# 233. Thousands of small statements took a coordinator past its memory flag

- **Found by** a tester, a model, as a lead; reproduced by a developer, a model.
- **Shown:** 3,000 connections that each sent one small `INSERT` took a coordinator of 512 MB to 783 MB, and small
  groupings to 881 MB.
- **Cause:** it started up to 2,048 threads whatever its memory. 1,780 of them had about 570 MB of stacks and partly used
  pages, which belong to no statement, so stopping statements did not help.
- **Fix:** one thread for each MB of the flag, up to 2,048. An eighth stays the reserve for operators.
- **Cost:** on a coordinator of under 2 GB, statements wait for a thread sooner, and long ones meet the reserve's `53000`
  sooner.
- **Test:** `test_thousands_of_small_writes_at_once_stay_within_the_memory_flag` in
  tests/integration/failures/test_troubled_coordinator.py.
