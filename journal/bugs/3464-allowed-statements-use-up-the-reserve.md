# 3464. Statements that a full store allows use up its reserve

- **Found by** the tester of the fixes to nodes, a model, with a real MinIO on a file system of 40 MB.
- **Shown:** once the idle log had used its room, twelve grants and revocations left none of the reserve's small objects in one
  run, and two in another. With none, `DROP TABLE` got `40003` and freed nothing.
- **Cause:** by reading, each such statement has an object released, and idle rounds then take the rest of its room. The fix of
  [3313](3313-idle-slots-take-a-block-each.md) keeps them only from releasing one themselves.
- **Fix:** the second fix of 3313. Once a small object cannot be put back, such statements and reads past the log's end get `53100`.
  The one or two that are on their way by then still commit.
- **Cost:** in that state, no access can be granted until room is freed or added. At first none could be revoked either (3860).
- **Test:** `test_a_drop_frees_a_store_whose_idle_log_has_used_its_room[grants]` in tests/integration/store/test_full_store.py.
- **The test changed.** As an expected failure it asked that twelve grants succeed in a store without room, which is what uses the
  reserve up. It now sends 90 statements, each of which must succeed or get `53100`. The `DROP` and its limit are as before.
  That passed even if all were refused, so the auditor of open bugs, a model, made it stricter. A grant or a read by time may now be
  refused only once a small object has gone, and a revocation of a grant only once over half have. A plain read must be answered.
- **The twelve statements are back,** and pass, since grants now have a share that outlasts the large object (3960). The 90 statements
  are the case `endless grants`. Its first twelve must succeed, as must the revocation of each grant.
  At first the twelve failed in one run of four: each could be followed by a round and a hold. A change to users now brings no round.
