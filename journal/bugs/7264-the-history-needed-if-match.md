# 7264. The reworked query history stopped on a store without `If-Match` on writes

- **Found by** the review of the rework, a model, with the testers' scripts. No release had it.
- **Shown:** on a store that met all that release 0.5.0 asks for, no statement was saved, and each query of the history
  got `57P03`. Seven scripts could not run, since their store ignores that header.
- **Cause:** segments and their index were replaced in place. The design took a new demand on the store for an upgrade
  step, although it broke installations that had followed the manual.
- **Fix:** [each content has a key of its own, and the index is a numbered row of create-only
  objects](../query-history-index.md#without-if-match). No write has `If-Match` any more.
- **Failed on the way:** a sweep first kept its mark across retries, so a mark could recur and let the index name a swept
  object. A key whose plug the store refused first held up all later saves. Both were found by reading. The script of 7039
  moves a segment to another hour's folder, and the sweep took that only copy for a late write. It now spares an object
  with the process, number and revision of a named one.
- **Cost:** a save takes nine requests and writes the index. With a store latency of 27 ms, a small `DELETE` takes 2 s,
  where 0.5.0 took 0.7 s. A late write of a process that is gone lies in the store
  until the next sweep, where `If-Match` refused it.
- **Test:** `test_a_store_that_ignores_if_match_on_writes_keeps_the_history` in
  tests/integration/store/test_query_history_under_faults.py, and tests/unit/coordinator/numbered_object_test.cpp.
