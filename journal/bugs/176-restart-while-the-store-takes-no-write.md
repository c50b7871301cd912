# 176. While the store takes no writes, restarted replicas do not serve

- **Found by** a tester of the fixes, a model.
- **Shown:** with the stand-in's disk full, replicas were restarted one at a time, and reads got `57P03` from the second
  on. Release 6ad3da6 went on answering.
- **Cause:** the fix of [bug 2](002-node-with-another-store.md). A starting replica proves its store by writing a
  witness, and others by writing a probe.
- **Fix:** no read tells a store from its copy, but a copy has another URL. While a witness or probe cannot be written,
  nodes with the same endpoint, bucket and prefix presume that they share the store, once their last slot is found in
  it. They try for the proof each second, and a replica proposes nothing without it.
- **Considered:** to let any unproved replica vote on reads is unsafe: on a copy it lacks an acknowledged slot, and with
  one lagging replica that is a majority. Proof by deleting a spare object fails on a read-only store.
- **What remains:** a coordinator that starts needs a lease, and so a write, as in 0.1.0. Nodes with different URLs for
  one store wait. If one URL leads to two stores, and a node's refuses writes, it is believed until a write succeeds.
- **Test:** `test_reads_go_on_when_replicas_restart_on_a_full_store` in tests/integration/store/test_one_store.py, with a full
  and a read-only store.
