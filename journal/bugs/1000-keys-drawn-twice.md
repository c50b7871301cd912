# 1000. A change by a join was pruned by other keys than it then joined

- **Found by** a model that read the pruning of changes, before its release.
- **Shown:** `MERGE INTO t USING unnest([floor(random() * 1000)::INTEGER]) s(k) ON id = k WHEN NOT MATCHED THEN INSERT ...`
  inserted a key that `t` had. So did `clock_timestamp()` there, a volatile `AT (VERSION => ...)`, and a view of such a call.
- **Cause:** the statement is bound twice, first for its keys. Whether both give the same rows was judged by the plan, which does
  not show the calls that the binder evaluates.
- **Fix:** any volatile function that the binder looks up rules the pruning out.
- **Of the same kind:** a transaction binds its queries again to learn what they read. After `query('... id = ' || random())`
  it missed the conflict. Such a query now counts as reading every row.
- **Tests:** tests/integration/writes/test_changes_by_keys.py.
