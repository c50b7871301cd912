# 2152. Idle unnamed statements filled a coordinator

- **Found** by a reader of the journal, a model: 351 idle connections that had each run a query with 4,000 numbers made
  others get `53200`.
- **Cause:** an unnamed statement kept its tree uncounted. Inside a transaction its finished portal held on to it too.
- **Fix:** large unnamed trees have a bound of their own, past which they are dropped at the Sync and parsed again. A large
  text or portal that has run is closed if there is no room for it. Refusing them when they come would refuse large
  statements on an idle node.
- **Test:** `test_idle_unnamed_statements_leave_room` in tests/integration/limits/test_prepared_memory.py.
- **Cost:** a client that binds such a closed statement again gets `26000`. What had not run yet was bug 3201.
