# 237. An overlapping repeat kept a temporary table with other rows

- **Found by** the tester of transactions and the past, a model.
- **Shown:** a job copied a queue through a temporary table. Its repeat began before the first try had committed, and
  kept a row that was never copied, which the job's next step deleted.
- **Cause:** the fix of bug 191 kept such tables, though that transaction had read its own snapshot. No release had it.
- **Fix:** it gets `40001` unless both tries read one version. The next repeat finds the commit, and reads what the
  first try read.
- **Test:** `test_an_overlapping_repeat_keeps_no_rows_that_its_first_try_lacked` in
  tests/integration/sessions/test_request_ids.py.
- **Cost:** one more try, also when the versions between changed nothing that it read.
- **The finder's script** stops at that error. Its note allows it: the table has the first try's rows, or the repeat is
  told to run again.
