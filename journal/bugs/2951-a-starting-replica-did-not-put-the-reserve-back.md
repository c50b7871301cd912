# A starting replica did not put the reserve back

- **Found by** the tester of the fixes to loads and the store, a model.
- **Shown:** after a restart while writes failed, the reserve stayed missing for up to 10 minutes. No release had it.
- **Cause:** since the fix of bug 2701 any replica may release it, but only the proposer restored it.
- **Fix:** the one that released it restores it, once it may write.
- **Test:** in tests/integration/store/test_restarted_replicas.py.
