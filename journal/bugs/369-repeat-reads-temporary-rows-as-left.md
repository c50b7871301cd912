# 369. A repeat read a temporary table as its first try left it

- **Found by** the tester of the repeats' fixes, a model. It is the rest of bug 261.
- **Shown:** a request counted its staging table and then emptied it. Its repeat in the same session counted 0 for 5.
- **Cause:** a temporary table keeps no past, so neither side had those rows.
- **Fix:** the commit of a request pins the temporary tables that it changes, as it found them. Until the session next
  changes one, a repeat is acted out on those, and leaves the present ones alone. That covers the repeat after a `40003`.
  Of random jobs whose requests were each sent three times, 14 of 52 had other answers before, and 1 of 198 after,
  in a query before the first write, which is meant to see the present.
- **Wrong guess:** that the tables are enough. A replaced table's grants go to its successor, so only an administrator's
  repeat could change the old one.
- **Cost:** the rows that a request removed from temporary tables stay in the store until that next change, or the
  session's end. `sys.pins` lists them.
- **Left by that:** a repeat after a later change, as when a job of several requests is run again in one session. In 9 of 383
  such random jobs a table ends as a stand-in, the same jobs as before. To read right, the session would have to keep
  every request's past, without a bound. To put a table back, a commit would have to clone a version that has left
  retention. Bug 261 is as it was, since the values that chance gave within a request are not in its past either.
- **Also left:** a closed lease ends the pin, and the repeat then reads as before.
- **Closed** with its whole kind: [a repeat is never executed](../repeats.md), so it shows no rows and leaves no table.
- **Test:** `test_a_query_after_a_skipped_write_is_told_of_the_commit` in
  tests/integration/sessions/test_request_ids.py.
