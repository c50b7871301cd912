# 7365: Under a short retention, a summary is built again and again (open)

- **Found by** the developer of [catching up](../catching-up.md), a model.
- **How it showed.** A summary that has missed changes is built anew if their versions have left retention. So with a retention that is shorter
  than its build, and steady corrections, it may never serve. Its queries read rows, and their answers are right.
- **Cause.** A step goes through the versions in between, and nothing keeps them.
- **Tried.** No fix. A pin would keep files beyond the retention that the user chose.
- **Test.** `test_missed_changes_that_have_left_retention_need_no_build` in test_lagging_summaries.py is expected to fail.

A summary that lags in a lasting overload is [7074](7074-summaries-stay-behind-under-load.md).
