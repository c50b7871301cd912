# 276. `pg_terminate_backend` in a subquery or lambda ended connections outside the result

- **Found by** the tester of the answers' fixes, a model. It is the rest of bugs 114 and 204.
- **Shown:** under `LIMIT 1`, all three listed connections ended.
- **Cause:** only calls in the query's own columns were moved above the limit, and lambdas were not searched.
- **Fix:** lambdas are. A call in a subquery's or a branch's columns under a limit is refused. It is ambiguous: the
  inner query asks for all its rows, and the outer for some, and ending a connection cannot be taken back.
- **Checked** by an independent tester, a model: the refusal is sound where the limit cuts rows, and too broad where the
  limit happens to exceed them, which is not known when it is planned.
- **Test:** `test_a_call_that_would_run_before_the_limit_is_refused` in tests/integration/cluster/test_truthful_reports.py.
