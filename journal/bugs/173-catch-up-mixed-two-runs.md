# 173. Catching up committed a mix of several runs of the source

- **Found by** a tester of the fixes, a model.
- **Shown:** `UPDATE t SET v = s.x FROM (SELECT arg_max(x, tie) FROM o) s(x)` beside inserts gave one commit up to eight
  values.
- **Cause:** a list named the operators whose rows may vary, and lacked aggregates, `ASOF` joins and system tables.
- **Fix:** only operators that are known to give the same rows allow catching up, by the rule that workers already use.
  Otherwise the statement starts over, which [47](047-starving-write.md) lets it finish.
- **Test:** `test_a_source_that_may_vary_gives_one_value_to_a_commit` in tests/integration/writes/test_writes_beside_loads.py.
- **Cost:** more statements start over after a conflict, such as those with a scalar subquery.
